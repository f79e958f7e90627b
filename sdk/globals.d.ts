// The globals of a program beyond the language's own. Use it with `"lib": ["es2021"]`, and without "dom"
// or Node's types, so that `fetch`, `process` and the like are errors.

// ES2022, less the parts of `Intl` that programs lack.
/// <reference lib="es2022.array" />
/// <reference lib="es2022.error" />
/// <reference lib="es2022.object" />
/// <reference lib="es2022.regexp" />
/// <reference lib="es2022.string" />
/// <reference lib="es2023.intl" />

declare namespace Intl {
  /** `Intl.DisplayNames` cannot be left out of the language's types, so this makes any use of it an error. */
  interface DisplayNamesOptions {
    notAvailableInPrograms: never;
  }
}

declare const console: Record<
  | "log"
  | "debug"
  | "info"
  | "warn"
  | "error"
  | "trace"
  | "dir"
  | "dirxml"
  | "table"
  | "group"
  | "groupCollapsed",
  (...values: unknown[]) => void
> &
  Record<
    "count" | "countReset" | "time" | "timeEnd" | "timeStamp" | "profile" | "profileEnd",
    (label?: string) => void
  > & {
    assert(holds: unknown, ...values: unknown[]): void;
    timeLog(label?: string, ...values: unknown[]): void;
    groupEnd(): void;
    clear(): void;
  };

declare const self: typeof globalThis;
declare const global: typeof globalThis;
declare const navigator: { readonly userAgent: string; readonly language: string };
/** Time stands still in a run, so `now` is always 0. */
declare const performance: { now(): number; readonly timeOrigin: number };

/** A run cannot wait, so these take no delay. To do something later, use `ctx.send` with `delayMs`. */
declare function setTimeout<Values extends unknown[]>(
  task: (...values: Values) => void,
  delay?: 0,
  ...values: Partial<Values>
): number;
declare const setInterval: typeof setTimeout;
declare function setImmediate<Values extends unknown[]>(
  task: (...values: Values) => void,
  ...values: Partial<Values>
): number;
declare function clearTimeout(id: number | undefined): void;
declare const clearInterval: typeof clearTimeout;
declare const clearImmediate: typeof clearTimeout;

type BufferSource = ArrayBuffer | ArrayBufferView;

/** What is random is seeded from the event, so a retry draws the same. In a derived value it fails the run. */
declare const crypto: {
  randomUUID(): `${string}-${string}-${string}-${string}-${string}`;
  getRandomValues<Integers extends ArrayBufferView>(array: Integers): Integers;
  readonly subtle: SubtleCrypto;
};

declare namespace SubtleCrypto {
  type Named<Name> = Name | { name: Name };
  type Hash = Named<"SHA-1" | "SHA-256" | "SHA-384" | "SHA-512">;
  type Hmac = { name: "HMAC"; hash: Hash; length?: number };
  type Usages = readonly ("sign" | "verify")[];
  type Jwk = { kty?: string; k?: string; alg?: string; use?: string; ext?: boolean; key_ops?: string[] };
}

declare abstract class SubtleCrypto {
  digest(hash: SubtleCrypto.Hash, data: BufferSource): Promise<ArrayBuffer>;
  sign(algorithm: SubtleCrypto.Named<"HMAC">, key: CryptoKey, data: BufferSource): Promise<ArrayBuffer>;
  verify(
    algorithm: SubtleCrypto.Named<"HMAC">,
    key: CryptoKey,
    signature: BufferSource,
    data: BufferSource,
  ): Promise<boolean>;
  importKey<Format extends "raw" | "jwk">(
    format: Format,
    key: Format extends "raw" ? BufferSource : SubtleCrypto.Jwk,
    algorithm: SubtleCrypto.Hmac,
    extractable: boolean,
    usages: SubtleCrypto.Usages,
  ): Promise<CryptoKey>;
  generateKey(
    algorithm: SubtleCrypto.Hmac,
    extractable: boolean,
    usages: SubtleCrypto.Usages,
  ): Promise<CryptoKey>;
  exportKey(format: "raw", key: CryptoKey): Promise<ArrayBuffer>;
  exportKey(format: "jwk", key: CryptoKey): Promise<SubtleCrypto.Jwk>;
}

declare abstract class CryptoKey {
  readonly type: "secret";
  readonly extractable: boolean;
  readonly algorithm: { name: "HMAC"; hash: { name: string }; length: number };
  readonly usages: SubtleCrypto.Usages;
}

/** Fails the run. */
declare function reportError(error: unknown): void;
declare function atob(base64: string): string;
declare function btoa(bytes: string): string;
declare function queueMicrotask(task: () => void): void;
declare function structuredClone<Value>(value: Value, options?: { transfer?: ArrayBuffer[] }): Value;

interface JSON {
  /** Stands for a number, or another value without members, that is to be written as exactly this text. */
  rawJSON(text: string): { readonly rawJSON: string };
  isRawJSON(value: unknown): value is { readonly rawJSON: string };
}

declare class DOMException extends Error {
  constructor(message?: string, name?: string);
  readonly code: number;
}

declare class TextEncoder {
  readonly encoding: "utf-8";
  encode(text?: string): Uint8Array<ArrayBuffer>;
  encodeInto(text: string, target: Uint8Array): { read: number; written: number };
}

declare class TextDecoder {
  constructor(label?: string, options?: { fatal?: boolean; ignoreBOM?: boolean });
  readonly encoding: string;
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;
  decode(bytes?: ArrayBufferLike | ArrayBufferView, options?: { stream?: boolean }): string;
}

declare class URL {
  static canParse(url: string | URL, base?: string | URL): boolean;
  static parse(url: string | URL, base?: string | URL): URL | null;
  constructor(url: string | URL, base?: string | URL);
  href: string;
  readonly origin: string;
  protocol: string;
  username: string;
  password: string;
  host: string;
  hostname: string;
  port: string;
  pathname: string;
  search: string;
  readonly searchParams: URLSearchParams;
  hash: string;
  toJSON(): string;
}

declare class URLSearchParams {
  constructor(query?: string | Iterable<readonly string[]> | Record<string, string>);
  readonly size: number;
  append(name: string, value: string): void;
  delete(name: string, value?: string): void;
  get(name: string): string | null;
  getAll(name: string): string[];
  has(name: string, value?: string): boolean;
  set(name: string, value: string): void;
  sort(): void;
  forEach(visit: (value: string, name: string, params: URLSearchParams) => void, self?: unknown): void;
  entries(): IterableIterator<[string, string]>;
  keys(): IterableIterator<string>;
  values(): IterableIterator<string>;
  [Symbol.iterator](): IterableIterator<[string, string]>;
}

declare class Event {
  constructor(type: string, options?: EventInit);
  readonly type: string;
  readonly target: EventTarget | null;
  readonly currentTarget: EventTarget | null;
  readonly cancelable: boolean;
  readonly defaultPrevented: boolean;
  preventDefault(): void;
  stopPropagation(): void;
  stopImmediatePropagation(): void;
}

interface EventInit {
  cancelable?: boolean;
}

declare class CustomEvent<Detail = unknown> extends Event {
  constructor(type: string, options?: EventInit & { detail?: Detail });
  readonly detail: Detail;
}

declare class ErrorEvent extends Event {
  constructor(type: string, options?: EventInit & { message?: string; error?: unknown });
  readonly message: string;
  readonly error: unknown;
}

declare class MessageEvent<Data = unknown> extends Event {
  constructor(type: string, options?: EventInit & { data?: Data });
  readonly data: Data;
}

type EventListenerOrEventListenerObject = ((event: Event) => void) | { handleEvent(event: Event): void };

declare class EventTarget {
  addEventListener(
    type: string,
    listener: EventListenerOrEventListenerObject,
    options?: { once?: boolean; signal?: AbortSignal },
  ): void;
  removeEventListener(type: string, listener: EventListenerOrEventListenerObject): void;
  dispatchEvent(event: Event): boolean;
}

declare abstract class AbortSignal extends EventTarget {
  static abort(reason?: unknown): AbortSignal;
  static any(signals: Iterable<AbortSignal>): AbortSignal;
  /** No time passes in a run, so only a delay of 0 ever ends. */
  static timeout(delay: number): AbortSignal;
  readonly aborted: boolean;
  readonly reason: unknown;
  onabort: ((event: Event) => void) | null;
  throwIfAborted(): void;
}

declare class AbortController {
  readonly signal: AbortSignal;
  abort(reason?: unknown): void;
}

declare abstract class MessagePort extends EventTarget {
  onmessage: ((event: MessageEvent) => void) | null;
  postMessage(message: unknown, transfer?: ArrayBuffer[]): void;
  start(): void;
  close(): void;
}

declare class MessageChannel {
  readonly port1: MessagePort;
  readonly port2: MessagePort;
}

type BufferEncoding =
  | "utf8"
  | "utf-8"
  | "utf16le"
  | "utf-16le"
  | "ucs2"
  | "ucs-2"
  | "latin1"
  | "binary"
  | "ascii"
  | "hex"
  | "base64"
  | "base64url";

declare namespace Buffer {
  type Order = "LE" | "BE";
  type Whole = "Int" | "Uint" | "UInt";
  type Access<Name extends string, Value, Place extends unknown[]> = Record<
    `read${Name}`,
    (...place: Place) => Value
  > &
    Record<`write${Name}`, (value: Value, ...place: Place) => number>;
  type Numbers = Access<
    `${Whole}8` | `${`${Whole}${16 | 32}` | "Float" | "Double"}${Order}`,
    number,
    [offset?: number]
  > &
    Access<`Big${Whole}64${Order}`, bigint, [offset?: number]> &
    Access<`${Whole}${Order}`, number, [offset: number, bytes: number]>;
  type Content = string | number | Uint8Array;
}

interface Buffer
  extends Uint8Array<ArrayBuffer>,
    Buffer.Numbers,
    Record<`swap${16 | 32 | 64}`, () => Buffer> {
  toString(encoding?: BufferEncoding, start?: number, end?: number): string;
  toJSON(): { type: "Buffer"; data: number[] };
  /** Shares the bytes, as `subarray` does. */
  slice(start?: number, end?: number): Buffer;
  subarray(start?: number, end?: number): Buffer;
  equals(other: Uint8Array): boolean;
  compare(other: Uint8Array, otherStart?: number, otherEnd?: number, start?: number, end?: number): number;
  copy(target: Uint8Array, targetStart?: number, start?: number, end?: number): number;
  write(text: string, ...offsetAndLength: number[] | [...number[], BufferEncoding]): number;
  fill(value: Buffer.Content, start?: number, end?: number, encoding?: BufferEncoding): this;
  indexOf(value: Buffer.Content, offset?: number, encoding?: BufferEncoding): number;
  lastIndexOf(value: Buffer.Content, offset?: number, encoding?: BufferEncoding): number;
  includes(value: Buffer.Content, offset?: number, encoding?: BufferEncoding): boolean;
}

declare const Buffer: (abstract new () => Buffer) & {
  from(text: string, encoding?: BufferEncoding): Buffer;
  from(bytes: ArrayBufferLike | ArrayLike<number>, offset?: number, length?: number): Buffer;
  alloc(size: number, fill?: Buffer.Content, encoding?: BufferEncoding): Buffer;
  allocUnsafe(size: number): Buffer;
  concat(parts: readonly Uint8Array[], length?: number): Buffer;
  compare(a: Uint8Array, b: Uint8Array): number;
  byteLength(value: string | BufferSource, encoding?: BufferEncoding): number;
  isBuffer(value: unknown): value is Buffer;
  isEncoding(name: string): name is BufferEncoding;
};

declare class Blob {
  constructor(parts?: readonly (string | BufferSource | Blob)[], options?: { type?: string });
  readonly size: number;
  readonly type: string;
  slice(start?: number, end?: number, type?: string): Blob;
  stream(): ReadableStream<Uint8Array<ArrayBuffer>>;
  bytes(): Promise<Uint8Array<ArrayBuffer>>;
  arrayBuffer(): Promise<ArrayBuffer>;
  text(): Promise<string>;
}

declare class File extends Blob {
  constructor(
    parts: readonly (string | BufferSource | Blob)[],
    name: string,
    options?: { type?: string; lastModified?: number },
  );
  readonly name: string;
  readonly lastModified: number;
}

declare namespace Headers {
  interface Fields<Value> extends Iterable<[string, Value]> {
    get(name: string): Value | null;
    has(name: string): boolean;
    delete(name: string): void;
    forEach(visit: (value: Value, name: string, fields: this) => void): void;
    entries(): IterableIterator<[string, Value]>;
    keys(): IterableIterator<string>;
    values(): IterableIterator<Value>;
  }
}

interface Headers extends Headers.Fields<string> {
  append(name: string, value: string): void;
  set(name: string, value: string): void;
  getSetCookie(): string[];
}
type HeadersInit = Iterable<readonly [string, string]> | Record<string, string>;
declare const Headers: new (headers?: HeadersInit) => Headers;

interface FormData extends Headers.Fields<string | File> {
  append(name: string, value: string | Blob, filename?: string): void;
  set(name: string, value: string | Blob, filename?: string): void;
  getAll(name: string): (string | File)[];
}
declare const FormData: new () => FormData;

type BodyInit = string | BufferSource | Blob | FormData | URLSearchParams | ReadableStream<Uint8Array>;

interface Body extends Pick<Blob, "bytes" | "arrayBuffer" | "text"> {
  readonly headers: Headers;
  readonly body: ReadableStream<Uint8Array<ArrayBuffer>> | null;
  readonly bodyUsed: boolean;
  blob(): Promise<Blob>;
  json(): Promise<unknown>;
  formData(): Promise<FormData>;
  clone(): this;
}

/** Only a value. `ctx.request` is what sends one. */
interface Request extends Body {
  readonly url: string;
  readonly method: string;
  readonly signal: AbortSignal;
}
interface RequestInit {
  method?: string;
  headers?: HeadersInit;
  body?: BodyInit | null;
  signal?: AbortSignal | null;
}
declare const Request: new (url: string | URL | Request, options?: RequestInit) => Request;

interface Response extends Body {
  readonly status: number;
  readonly statusText: string;
  readonly ok: boolean;
}
interface ResponseInit {
  status?: number;
  statusText?: string;
  headers?: HeadersInit;
}
declare const Response: {
  new (body?: BodyInit | null, options?: ResponseInit): Response;
  json(value: unknown, options?: ResponseInit): Response;
  redirect(url: string | URL, status?: number): Response;
  error(): Response;
};

interface QueuingStrategy<Chunk = unknown> {
  highWaterMark?: number;
  size?(chunk: Chunk): number;
}
declare const CountQueuingStrategy: new (options: { highWaterMark: number }) => QueuingStrategy;
declare const ByteLengthQueuingStrategy: new (options: {
  highWaterMark: number;
}) => QueuingStrategy<ArrayBufferView>;

declare class ReadableStream<Chunk = unknown> {
  static from<Chunk>(chunks: Iterable<Chunk> | AsyncIterable<Chunk>): ReadableStream<Awaited<Chunk>>;
  constructor(
    source?: {
      start?(controller: ReadableStreamDefaultController<Chunk>): unknown;
      pull?(controller: ReadableStreamDefaultController<Chunk>): unknown;
      cancel?(reason: unknown): unknown;
    },
    strategy?: QueuingStrategy<Chunk>,
  );
  readonly locked: boolean;
  cancel(reason?: unknown): Promise<void>;
  getReader(): ReadableStreamDefaultReader<Chunk>;
  tee(): [ReadableStream<Chunk>, ReadableStream<Chunk>];
  pipeThrough<Output>(
    pair: TransformStream<Chunk, Output>,
    options?: StreamPipeOptions,
  ): ReadableStream<Output>;
  pipeTo(target: WritableStream<Chunk>, options?: StreamPipeOptions): Promise<void>;
  values(options?: { preventCancel?: boolean }): AsyncIterableIterator<Chunk>;
  [Symbol.asyncIterator](): AsyncIterableIterator<Chunk>;
}

interface StreamPipeOptions {
  preventClose?: boolean;
  preventAbort?: boolean;
  preventCancel?: boolean;
  signal?: AbortSignal;
}

declare abstract class ReadableStreamDefaultController<Chunk = unknown> {
  readonly desiredSize: number | null;
  enqueue(chunk: Chunk): void;
  close(): void;
  error(reason?: unknown): void;
}

declare class ReadableStreamDefaultReader<Chunk = unknown> {
  constructor(stream: ReadableStream<Chunk>);
  readonly closed: Promise<void>;
  read(): Promise<{ done: false; value: Chunk } | { done: true; value: undefined }>;
  cancel(reason?: unknown): Promise<void>;
  releaseLock(): void;
}

declare class WritableStream<Chunk = unknown> {
  constructor(
    sink?: {
      start?(controller: WritableStreamDefaultController): unknown;
      write?(chunk: Chunk, controller: WritableStreamDefaultController): unknown;
      close?(): unknown;
      abort?(reason: unknown): unknown;
    },
    strategy?: QueuingStrategy<Chunk>,
  );
  readonly locked: boolean;
  abort(reason?: unknown): Promise<void>;
  close(): Promise<void>;
  getWriter(): WritableStreamDefaultWriter<Chunk>;
}

interface WritableStreamDefaultController {
  readonly signal: AbortSignal;
  error(reason?: unknown): void;
}

declare class WritableStreamDefaultWriter<Chunk = unknown> {
  constructor(stream: WritableStream<Chunk>);
  readonly closed: Promise<void>;
  readonly ready: Promise<void>;
  readonly desiredSize: number | null;
  write(chunk: Chunk): Promise<void>;
  abort(reason?: unknown): Promise<void>;
  close(): Promise<void>;
  releaseLock(): void;
}

interface TransformStreamDefaultController<Chunk = unknown>
  extends Omit<ReadableStreamDefaultController<Chunk>, "close"> {
  terminate(): void;
}

declare class TransformStream<Input = unknown, Output = Input> {
  constructor(
    transformer?: {
      start?(controller: TransformStreamDefaultController<Output>): unknown;
      transform?(chunk: Input, controller: TransformStreamDefaultController<Output>): unknown;
      flush?(controller: TransformStreamDefaultController<Output>): unknown;
      cancel?(reason: unknown): unknown;
    },
    writableStrategy?: QueuingStrategy<Input>,
    readableStrategy?: QueuingStrategy<Output>,
  );
  readonly readable: ReadableStream<Output>;
  readonly writable: WritableStream<Input>;
}

declare class TextEncoderStream extends TransformStream<string, Uint8Array<ArrayBuffer>> {
  constructor();
}

declare class TextDecoderStream extends TransformStream<BufferSource, string> {
  constructor(label?: string, options?: { fatal?: boolean; ignoreBOM?: boolean });
}
