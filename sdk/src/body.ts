/** An answer's text. `onBytes` hears of each piece, so that a slow link is not taken for a silent node. */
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
