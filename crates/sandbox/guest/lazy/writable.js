// Writable and transform streams, and pipes, after the Streams standard.

const { ReadableStream, sourceOf, strategyOf, quietPromise, unlocked, released } = load(Library.Readable);

function rejected(error) {
  const waiter = quietPromise();
  waiter.reject(error);
  return waiter;
}

/** What a stream, its controller and its writer share. */
class Sink {
  state = "writable";
  error;
  queuedSize = 0;
  isLocked = false;
  closed = quietPromise();
  ready = quietPromise();
  #hasRoom = false;
  #aborter;
  /** While the underlying sink is busy: settles when it has done all that it was asked so far. */
  #tail;

  constructor(underlying, strategy) {
    this.underlying = underlying;
    this.strategy = strategyOf(strategy, 1);
    const aborter = () => (this.#aborter ??= new AbortController());
    this.abortSignal = (reason) => aborter().abort(reason);
    this.controller = {
      error: (error) => this.fail(error),
      get signal() {
        return aborter().signal;
      },
    };
    this.#add(0);
    const started = Promise.withResolvers();
    this.#inTurn(() => started.promise);
    started.resolve(underlying.start?.(this.controller));
  }
  get desiredSize() {
    if (this.state === "errored") return null;
    return this.state === "closed" ? 0 : this.strategy.highWaterMark - this.queuedSize;
  }
  #add(size) {
    this.queuedSize += size;
    if (this.state !== "writable" || this.#hasRoom === this.desiredSize > 0) return;
    this.#hasRoom = !this.#hasRoom;
    if (this.#hasRoom) this.ready.resolve();
    else this.ready = quietPromise();
  }
  #inTurn(step) {
    const [earlier, done] = [this.#tail, Promise.withResolvers()];
    const tail = done.promise
      .catch((error) => this.fail(error))
      .then(() => {
        if (this.#tail === tail) this.#tail = undefined;
      });
    this.#tail = tail;
    const run = async () => {
      if (earlier) await earlier;
      if (this.state === "errored") throw this.error;
      await step();
    };
    run().then(done.resolve, done.reject);
    return done.promise;
  }
  #checkOpen() {
    if (this.state === "errored") throw this.error;
    if (this.state !== "writable") throw new TypeError("the stream is closed");
  }
  fail(error) {
    if (this.state === "closed" || this.state === "errored") return;
    this.ready.reject(error);
    this.closed.reject(error);
    Object.assign(this, { state: "errored", error, ready: rejected(error) });
  }
  async write(chunk) {
    this.#checkOpen();
    try {
      const size = this.strategy.sizeOf(chunk);
      this.#add(size);
      await this.#inTurn(() => this.underlying.write?.(chunk, this.controller));
      this.#add(-size);
    } catch (error) {
      this.fail(error);
      throw error;
    }
  }
  async close() {
    this.#checkOpen();
    this.state = "closing";
    this.ready.resolve();
    await this.#inTurn(() => this.underlying.close?.());
    this.state = "closed";
    this.closed.resolve();
  }
  async abort(reason) {
    if (this.state === "closed" || this.state === "errored") return;
    this.abortSignal(reason);
    this.fail(reason);
    await this.#tail;
    if (this.state !== "closed") await this.underlying.abort?.(reason);
  }
}

let sinkOf;

class WritableStream {
  #sink;

  static {
    sinkOf = (stream) => stream.#sink;
  }

  constructor(underlying = {}, strategy = {}) {
    this.#sink = new Sink(underlying, strategy);
  }
  get locked() {
    return this.#sink.isLocked;
  }
  async abort(reason = undefined) {
    await unlocked(this).#sink.abort(reason);
  }
  async close() {
    await unlocked(this).#sink.close();
  }
  getWriter() {
    return new WritableStreamDefaultWriter(this);
  }
}

class WritableStreamDefaultWriter {
  #sink;

  constructor(stream) {
    this.#sink = sinkOf(unlocked(stream));
    this.#sink.isLocked = true;
  }
  get #held() {
    if (!this.#sink) throw released();
    return this.#sink;
  }
  get closed() {
    return (this.#sink?.closed ?? rejected(released())).promise;
  }
  get ready() {
    return (this.#sink?.ready ?? rejected(released())).promise;
  }
  get desiredSize() {
    return this.#held.desiredSize;
  }
  async write(chunk = undefined) {
    await this.#held.write(chunk);
  }
  async close() {
    await this.#held.close();
  }
  async abort(reason = undefined) {
    await this.#held.abort(reason);
  }
  releaseLock() {
    if (this.#sink) this.#sink.isLocked = false;
    this.#sink = undefined;
  }
}

async function pipe(from, to, { preventClose, preventAbort, preventCancel, signal }) {
  const [source, sink] = [sourceOf(unlocked(from)), sinkOf(unlocked(to))];
  const [reader, writer, ended] = [from.getReader(), to.getWriter(), Promise.withResolvers()];
  let [written, hasStopped] = [undefined, false];
  function stop(error) {
    hasStopped = true;
    ended.reject(error);
  }
  async function copy() {
    while (!hasStopped) {
      const { done, value } = await reader.read();
      if (done) return;
      written = writer.write(value).catch(stop);
      if (source.state === "readable") await writer.ready;
    }
  }
  if (signal?.aborted) stop(signal.reason);
  signal?.addEventListener("abort", () => stop(signal.reason));
  reader.closed.catch(stop);
  writer.closed.then(() => stop(new TypeError("the target is closed")), stop);
  (source.state === "closed" ? Promise.resolve() : writer.ready).then(copy).then(ended.resolve, stop);
  try {
    await ended.promise;
    await (preventClose ? written : writer.close());
    if (sink.state === "errored") throw sink.error;
  } catch (error) {
    await written;
    const cancels = !preventCancel && source.state === "readable";
    await Promise.all([preventAbort || writer.abort(error), cancels && reader.cancel(error)]);
    throw error;
  } finally {
    reader.releaseLock();
    writer.releaseLock();
  }
}

class TransformStream {
  #ends;

  static {
    expose(TransformStream, "readable writable", (stream) => stream.#ends);
  }

  constructor(transformer = {}, writableStrategy = {}, { highWaterMark = 0, size } = {}) {
    const started = Promise.withResolvers();
    /** While the readable side wants nothing. */
    let held = Promise.withResolvers();
    function release() {
      held?.resolve();
      held = undefined;
    }
    function error(reason) {
      source.fail(reason);
      stopWrites(reason);
    }
    function stopWrites(reason) {
      sinkOf(writable).fail(reason);
      release();
    }
    async function attempt(step) {
      try {
        if (source.state !== "errored") await step();
      } catch (reason) {
        error(reason);
        throw reason;
      }
      if (source.state === "errored") throw source.error;
    }
    const controller = {
      error,
      get desiredSize() {
        return source.desiredSize;
      },
      enqueue(chunk) {
        source.controller.enqueue(chunk);
        if (source.reads.length === 0 && source.desiredSize <= 0) held ??= Promise.withResolvers();
      },
      terminate() {
        source.close();
        stopWrites(new TypeError("the stream has been terminated"));
      },
    };
    const start = () => started.promise;
    const sink = {
      start,
      async write(chunk) {
        await held?.promise;
        if (sinkOf(writable).state === "errored") throw sinkOf(writable).error;
        await attempt(() =>
          transformer.transform ? transformer.transform(chunk, controller) : controller.enqueue(chunk),
        );
      },
      async close() {
        await attempt(() => transformer.flush?.(controller));
        source.close();
      },
      abort(reason) {
        source.fail(reason);
        return transformer.cancel?.(reason);
      },
    };
    function cancel(reason) {
      stopWrites(reason);
      return transformer.cancel?.(reason);
    }
    const writable = new WritableStream(sink, writableStrategy);
    const readable = new ReadableStream({ start, pull: release, cancel }, { highWaterMark, size });
    const source = sourceOf(readable);
    this.#ends = { readable, writable };
    started.resolve(transformer.start?.(controller));
  }
}

/** A transformer that passes on what `convert` gives, unless that is empty. The last call has no chunk. */
function converter(convert) {
  const pass = (output, controller) => output.length > 0 && controller.enqueue(output);
  return {
    transform: (chunk, controller) => pass(convert(chunk, true), controller),
    flush: (controller) => pass(convert(undefined, false), controller),
  };
}

class TextEncoderStream extends TransformStream {
  constructor() {
    // The first half of a pair of surrogates waits for the second.
    let half = "";
    super(
      converter((chunk, goesOn) => {
        const text = goesOn ? `${half}${chunk}` : half;
        half = goesOn && /[\ud800-\udbff]/.test(text.slice(-1)) ? text.slice(-1) : "";
        return utf8(text.slice(0, text.length - half.length).toWellFormed());
      }),
    );
  }
  get encoding() {
    return "utf-8";
  }
}

class TextDecoderStream extends TransformStream {
  #decoder;

  static {
    expose(TextDecoderStream, "encoding fatal ignoreBOM", (stream) => stream.#decoder);
  }

  constructor(label = undefined, given = undefined) {
    const decoder = new TextDecoder(label, given);
    super(converter((chunk, stream) => decoder.decode(chunk, { stream })));
    this.#decoder = decoder;
  }
}

const exported = {
  pipe,
  ...tagged({
    WritableStream,
    WritableStreamDefaultWriter,
    TransformStream,
    TextEncoderStream,
    TextDecoderStream,
  }),
};
