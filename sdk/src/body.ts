// Signs of life while a body is on its way, so that a slow link is not taken for a silent node.
import { after } from "./timing.js";

const PROBE_MS = 3000;
const SLOWEST_CHARACTERS_PER_MS = 7;

/**
 * `fetch` does not tell how far an upload has got. So for as long as the slowest link would need, the node is
 * asked whether it lives. Returns a function that ends that.
 */
export function probeDuringUpload(
  body: string | undefined,
  probe: () => Promise<Response>,
  onLife: () => void,
): () => void {
  let left = (body ?? "").length / SLOWEST_CHARACTERS_PER_MS / PROBE_MS;
  let cancel: (() => void) | undefined;
  const ask = async () => {
    const response = await probe();
    await response.text();
    // A proxy answers for a node that is gone.
    if (left >= 0 && response.status < 500) onLife();
  };
  const plan = (): void => {
    if (--left >= 0) cancel = after(PROBE_MS, () => void ask().then(plan, plan));
  };
  plan();
  return () => {
    left = -1;
    cancel?.();
  };
}

/** An answer's text. `onBytes` hears of each piece. */
export async function textOf(response: Response, onBytes: () => void): Promise<string> {
  // A `fetch` of the user's own may have no web streams.
  const reader = response.body?.getReader?.();
  if (!reader) return response.text();
  const decoder = new TextDecoder();
  for (let text = ""; ; ) {
    const { done, value } = await reader.read();
    text += decoder.decode(value, { stream: !done });
    if (done) return text;
    onBytes();
  }
}
