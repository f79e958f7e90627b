// Signs of life while a body is on its way, so that a slow link is not taken for a silent node.
import { DecodeUTF8 } from "fflate";
import { after } from "./timing.js";

const PROBE_MS = 3000;
/** What the slowest link carries between two probes. */
const CHARACTERS_PER_PROBE = 7 * PROBE_MS;

/** The large bodies under way, of all clients. They share the link. */
const uploads = new Set<object>();

/**
 * `fetch` does not tell how far an upload has got. So for as long as the slowest link would need, the node is
 * asked whether it lives. Returns a function that ends that.
 *
 * Its connection may be dead all the same. So a body that has only a share of the link is waited for only
 * until half of the time to `deadline` is over, which leaves time for a repeat.
 */
export function probeDuringUpload(
  body: string | undefined,
  probe: () => Promise<Response>,
  onLife: () => void,
  deadline = Infinity,
): () => void {
  if (!body || body.length < CHARACTERS_PER_PROBE) return () => {};
  const left = { alone: body.length, sharing: body.length };
  const halfway = (Date.now() + deadline) / 2;
  const mayBeUnderWay = () =>
    uploads.has(left) && (left.alone >= 0 || (left.sharing >= 0 && Date.now() < halfway));
  let cancel: (() => void) | undefined;
  const ask = async () => {
    left.alone -= CHARACTERS_PER_PROBE;
    left.sharing -= CHARACTERS_PER_PROBE / uploads.size;
    if (!mayBeUnderWay()) return;
    const response = await probe();
    await response.text();
    // A proxy answers for a node that is gone.
    if (mayBeUnderWay() && response.status < 500) onLife();
  };
  const plan = (): void => {
    if (mayBeUnderWay()) cancel = after(PROBE_MS, () => void ask().then(plan, plan));
  };
  uploads.add(left);
  plan();
  return () => {
    uploads.delete(left);
    cancel?.();
  };
}

/** Hands over an answer's text piece by piece. If `take` throws, the rest is not fetched. */
export async function readText(response: Response, take: (piece: string) => void): Promise<void> {
  // A `fetch` of the user's own may have no web streams.
  const reader = response.body?.getReader?.();
  if (!reader) return take(await response.text());
  const decoder = new DecodeUTF8(take);
  try {
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) decoder.push(piece.value);
  } catch (error) {
    reader.cancel().catch(() => {});
    throw error;
  }
}
