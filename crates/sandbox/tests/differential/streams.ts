// Seeded uses of streams. They note what happens and in which order, but not after how many microtasks.

import type { Random } from "./random.js";

export function streamProbes(random: Random): Record<string, () => Promise<unknown>> {
  const settled = (promise: Promise<unknown>) => promise.catch((error) => `failed: ${error?.name ?? error}`);
  const rest = () => new Promise((resolve) => setTimeout(resolve));
  const strategy = () => ({ highWaterMark: 1 + random.below(3) });
  function counter(notes: unknown[], end: number, fails = false) {
    let next = 0;
    return new ReadableStream<number>(
      {
        pull(controller) {
          if (next < end) controller.enqueue(next++);
          else if (fails) throw "source";
          else controller.close();
        },
        cancel: (reason) => void notes.push(["cancelled", reason]),
      },
      strategy(),
    );
  }
  async function all(stream: unknown) {
    const chunks = [];
    for await (const chunk of stream as AsyncIterable<unknown>) chunks.push(chunk);
    return chunks;
  }
  return {
    async "a source is asked only as far as it is read"() {
      const [sizes, reads] = [[] as unknown[], random.below(4)];
      const pull = (it: ReadableStreamDefaultController) => it.enqueue(sizes.push(it.desiredSize));
      const reader = new ReadableStream({ pull }, { highWaterMark: random.below(3) }).getReader();
      await rest();
      for (let n = 0; n < reads; n++) await Promise.all([reader.read(), rest()]);
      return sizes;
    },
    async "a pipe's end"() {
      const [source, sink, aborter] = [[] as unknown[], [] as unknown[], new AbortController()];
      const culprit = random.pick([
        "none",
        "source",
        "transform",
        "flush",
        "terminate",
        "sink",
        "close",
        "signal",
      ]);
      const fail = (place: string, when = true) =>
        culprit === place && when ? Promise.reject(place) : undefined;
      const doubled = new TransformStream<number, number>({
        transform(chunk, controller) {
          controller.enqueue(2 * chunk);
          if (culprit === "terminate" && chunk === 3) controller.terminate();
          return fail("transform", chunk === 3);
        },
        flush: (controller) => fail("flush") ?? controller.enqueue(-1),
      });
      const target = new WritableStream<number>(
        {
          write(chunk) {
            if (/none|terminate|sink|close/.test(culprit)) sink.push(chunk);
            if (culprit === "signal" && chunk === 4) aborter.abort("signal");
            return fail("sink", chunk === 4);
          },
          close: () => fail("close") ?? void sink.push("closed"),
          abort: (reason) => void sink.push(["aborted", reason]),
        },
        strategy(),
      );
      const options = {
        signal: aborter.signal,
        [random.pick(["preventClose", "preventAbort", "preventCancel", "none"])]: true,
      };
      const ending = await settled(
        counter(source, 30, culprit === "source")
          .pipeThrough(doubled)
          .pipeTo(target, options),
      );
      await rest();
      return [
        culprit,
        Object.keys(options),
        ending,
        source.length,
        sink,
        target.locked,
        doubled.readable.locked,
      ];
    },
    async tee() {
      const notes: unknown[] = [];
      const branches = counter(notes, random.pick([0, 9]), random.below(3) === 0).tee();
      await rest();
      return [
        await Promise.all(branches.map((it, n) => settled(random.below(3) ? all(it) : it.cancel(n)))),
        notes,
      ];
    },
    async "a reader's lock"() {
      const stream = new ReadableStream();
      const reader = stream.getReader();
      const waiting = [stream.cancel(), reader.read(), reader.closed].map(settled);
      reader.releaseLock();
      return Promise.all([...waiting, settled(reader.read()), stream.cancel(), stream.getReader().read()]);
    },
    async "a loop that ends early"() {
      const notes: unknown[] = [];
      const stream = counter(notes, 9);
      for await (const chunk of stream as unknown as AsyncIterable<number>) if (chunk === 2) break;
      return [notes, stream.locked];
    },
    async "a writer"() {
      const notes: unknown[] = [];
      const write = async (chunk: number) => void notes.push(chunk, await rest());
      const writer = new WritableStream(
        { write, abort: (why) => void notes.push(why) },
        strategy(),
      ).getWriter();
      await rest();
      const writes = [1, 2, 3].flatMap((chunk) => [settled(writer.write(chunk)), writer.desiredSize]);
      const ends = [writer.ready, random.below(2) ? writer.close() : writer.abort("stop"), writer.closed].map(
        settled,
      );
      return [await Promise.all([...writes, ...ends]), writer.desiredSize, notes];
    },
    async "text in pieces"() {
      const { readable, writable } = new TextEncoderStream();
      const writer = writable.getWriter();
      for (const unit of random.several(6, () => random.pick(["a", "é", "\ud83d", "\ude00", ""])))
        writer.write(unit);
      writer.close();
      return (await all(readable.pipeThrough(new TextDecoderStream()))).join("");
    },
  };
}
