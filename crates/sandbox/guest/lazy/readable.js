// Readable streams, after the Streams standard. A stream of bytes is an ordinary one, so no reader brings its own buffer.

const INTERNAL = Symbol();

/** What a stream, its controller and its reader share. */
class Source {
  state = "readable";
  error;
  /** `[chunk, size]`, from `head` on. */
  queue = [];
  head = 0;
  queuedSize = 0;
  reads = [];
  /** The reader's `closed`, while there is a reader. */
  lock;
  isClosing = false;
  isBusy = true;
  isWanted = true;
  isDisturbed = false;

  constructor(underlying, strategy) {
    const isBytes = underlying.type === "bytes";
    if (underlying.type !== undefined && !isBytes)
      throw new TypeError(`a stream has no type "${underlying.type}"`);
    this.strategy = strategyOf(
      isBytes ? { highWaterMark: strategy?.highWaterMark, size: byteLength } : strategy,
      isBytes ? 0 : 1,
    );
    this.underlying = underlying;
    this.controller = new ReadableStreamDefaultController(INTERNAL, this);
    this.#after(underlying.start?.(this.controller));
  }
  get isOpen() {
    return this.state === "readable" && !this.isClosing;
  }
  get desiredSize() {
    if (this.state === "readable") return this.strategy.highWaterMark - this.queuedSize;
    return this.state === "closed" ? 0 : null;
  }
  async #after(work) {
    try {
      await work;
    } catch (error) {
      this.fail(error);
    }
    const { isWanted } = this;
    this.isBusy = this.isWanted = false;
    if (isWanted) this.pull();
  }
  pull() {
    if (!this.isOpen || !(this.reads.length > 0 || this.desiredSize > 0)) return;
    if (this.isBusy) this.isWanted = true;
    else {
      this.isBusy = true;
      this.#after(Promise.try(() => this.underlying.pull?.(this.controller)));
    }
  }
  enqueue(chunk) {
    if (this.reads.length > 0) this.reads.shift().resolve({ value: chunk, done: false });
    else {
      try {
        const size = this.strategy.sizeOf(chunk);
        this.queue.push([chunk, size]);
        this.queuedSize += size;
      } catch (error) {
        this.fail(error);
        throw error;
      }
    }
    this.pull();
  }
  close() {
    this.isClosing = true;
    if (this.head === this.queue.length) this.#end("closed");
  }
  fail(error) {
    this.#end("errored", error);
  }
  #end(state, error) {
    if (this.state !== "readable") return;
    Object.assign(this, { state, error, queue: [], head: 0 });
    this.tell(this.lock);
    for (const read of this.reads.splice(0)) this.tell(read, { value: undefined, done: true });
  }
  /** Settles a promise as the stream has ended, if it has. */
  tell(waiter, value) {
    if (this.state === "closed") waiter?.resolve(value);
    if (this.state === "errored") waiter?.reject(this.error);
  }
  read() {
    this.isDisturbed = true;
    const read = Promise.withResolvers();
    if (this.head < this.queue.length) {
      const [value, size] = this.queue[this.head++];
      if (2 * this.head >= this.queue.length) [this.queue, this.head] = [this.queue.slice(this.head), 0];
      this.queuedSize = Math.max(0, this.queuedSize - size);
      if (this.isClosing) this.close();
      read.resolve({ value, done: false });
    } else if (this.state === "readable") this.reads.push(read);
    else this.tell(read, { value: undefined, done: true });
    this.pull();
    return read.promise;
  }
  async cancel(reason) {
    this.isDisturbed = true;
    if (this.state === "errored") throw this.error;
    if (this.state === "closed") return;
    this.#end("closed");
    await this.underlying.cancel?.(reason);
  }
}

function strategyOf(given, usualMark) {
  const { highWaterMark = usualMark, size = one } = given ?? {};
  if (!(highWaterMark >= 0)) throw new RangeError("highWaterMark must be 0 or more");
  function sizeOf(chunk) {
    const amount = Number(size(chunk));
    if (!(amount >= 0 && amount < Infinity))
      throw new RangeError("a chunk's size must be 0 or more, and finite");
    return amount;
  }
  return { highWaterMark: Number(highWaterMark), sizeOf };
}

/** As `Promise.withResolvers`, for a promise whose rejection nobody need heed. */
function quietPromise() {
  const waiter = Promise.withResolvers();
  waiter.promise.catch(() => {});
  return waiter;
}

class ReadableStreamDefaultController {
  #source;

  constructor(key, source) {
    if (key !== INTERNAL) throw new TypeError("a controller comes from its stream");
    this.#source = source;
  }
  get #open() {
    if (!this.#source.isOpen) throw new TypeError("the stream is closed");
    return this.#source;
  }
  get desiredSize() {
    return this.#source.desiredSize;
  }
  enqueue(chunk = undefined) {
    this.#open.enqueue(chunk);
  }
  close() {
    this.#open.close();
  }
  error(error = undefined) {
    this.#source.fail(error);
  }
}

let sourceOf;

function unlocked(stream) {
  if (stream.locked) throw new TypeError("the stream is locked");
  return stream;
}

class ReadableStreamDefaultReader {
  #source;
  #closed = quietPromise();

  constructor(stream) {
    this.#source = sourceOf(unlocked(stream));
    this.#source.lock = this.#closed;
    this.#source.tell(this.#closed);
  }
  get closed() {
    return this.#closed.promise;
  }
  read() {
    return this.#source?.read() ?? Promise.reject(released());
  }
  cancel(reason = undefined) {
    return this.#source?.cancel(reason) ?? Promise.reject(released());
  }
  releaseLock() {
    if (!this.#source) return;
    if (this.#source.state !== "readable") this.#closed = quietPromise();
    for (const waiter of [this.#closed, ...this.#source.reads.splice(0)]) waiter.reject(released());
    this.#source = this.#source.lock = undefined;
  }
}

const released = () => new TypeError("the lock has been released");

class ReadableStream {
  #source;

  static {
    sourceOf = (stream) => stream.#source;
  }

  constructor(underlying = {}, strategy = {}) {
    this.#source = new Source(underlying, strategy);
  }
  static from(iterable) {
    const items = (iterable[Symbol.asyncIterator] ?? iterable[Symbol.iterator]).call(iterable);
    async function pull(controller) {
      const { done, value } = await items.next();
      if (done) controller.close();
      else controller.enqueue(await value);
    }
    return new ReadableStream({ pull, cancel: (reason) => items.return?.(reason) }, { highWaterMark: 0 });
  }
  get locked() {
    return this.#source.lock !== undefined;
  }
  async cancel(reason = undefined) {
    await unlocked(this).#source.cancel(reason);
  }
  getReader(given = {}) {
    if (given?.mode !== undefined)
      throw new TypeError(`a reader in the mode "${given.mode}" is not supported`);
    return new ReadableStreamDefaultReader(this);
  }
  values({ preventCancel } = {}) {
    const reader = this.getReader();
    let hasEnded = false;
    async function end(value, cancels) {
      const cancelled = cancels && !hasEnded && reader.cancel(value);
      hasEnded = true;
      reader.releaseLock();
      await cancelled;
      return { value, done: true };
    }
    return {
      async next() {
        let result;
        try {
          result = hasEnded ? { value: undefined, done: true } : await reader.read();
          return result;
        } finally {
          if (result?.done !== false) end();
        }
      },
      return: (value) => end(value, !preventCancel),
      [Symbol.asyncIterator]() {
        return this;
      },
    };
  }
  [Symbol.asyncIterator](given = {}) {
    return this.values(given);
  }
  tee() {
    const [reader, reasons, cancelled] = [this.getReader(), [], Promise.withResolvers()];
    const open = () => branches.map(sourceOf).filter((source) => source.isOpen);
    let isReading = false;
    async function pull() {
      if (isReading) return;
      isReading = true;
      const { done, value } = await reader.read();
      for (const source of open()) done ? source.close() : source.enqueue(value);
      if (done) cancelled.resolve();
      isReading = false;
      for (const source of open()) source.pull();
    }
    const branches = [0, 1].map((side) => {
      function cancel(reason) {
        reasons[side] = reason;
        if (1 - side in reasons) cancelled.resolve(reader.cancel(reasons));
        return cancelled.promise;
      }
      return new ReadableStream({ pull, cancel });
    });
    reader.closed.catch((error) => {
      for (const source of open()) source.fail(error);
      cancelled.resolve();
    });
    return branches;
  }
  pipeThrough({ readable, writable }, given = {}) {
    unlocked(this)
      .pipeTo(unlocked(writable), given)
      .catch(() => {});
    return readable;
  }
  pipeTo(target, given = {}) {
    return load(Library.Writable).pipe(this, target, given ?? {});
  }
}

const one = () => 1;
const byteLength = (chunk) => chunk.byteLength;

function strategyBy(name, size) {
  const kind = class {
    constructor({ highWaterMark }) {
      define(this, { highWaterMark: Number(highWaterMark), size });
    }
  };
  return Object.defineProperty(kind, "name", { value: name });
}

const exported = {
  ...{ sourceOf, strategyOf, quietPromise, unlocked, released },
  ...tagged({
    ReadableStream,
    ReadableStreamDefaultReader,
    ReadableStreamDefaultController,
    CountQueuingStrategy: strategyBy("CountQueuingStrategy", one),
    ByteLengthQueuingStrategy: strategyBy("ByteLengthQueuingStrategy", byteLength),
  }),
};
