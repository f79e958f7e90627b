import { DecodeUTF8 } from "fflate";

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
