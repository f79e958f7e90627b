// Events, abort signals and message channels, after the DOM and HTML standards. No target has a parent.

/** An error that nothing can catch fails the run. */
function reportError(error) {
  queueMicrotask(() => {
    throw error;
  });
}

let stateOf;

class Event {
  static NONE = 0;
  static CAPTURING_PHASE = 1;
  static AT_TARGET = 2;
  static BUBBLING_PHASE = 3;
  #state;

  static {
    stateOf = (event) => event.#state;
    expose(Event, "type bubbles cancelable composed defaultPrevented target currentTarget", stateOf);
    expose(Event, "eventPhase timeStamp isTrusted cancelBubble", stateOf);
  }

  constructor(type, given = {}) {
    if (type === undefined) throw new TypeError("an event needs a type");
    this.#state = {
      type: `${type}`,
      bubbles: !!given?.bubbles,
      cancelable: !!given?.cancelable,
      composed: !!given?.composed,
      defaultPrevented: false,
      target: null,
      currentTarget: null,
      eventPhase: Event.NONE,
      timeStamp: 0,
      isTrusted: false,
      cancelBubble: false,
      isStopped: false,
      isPassive: false,
    };
  }
  composedPath() {
    return this.currentTarget ? [this.currentTarget] : [];
  }
  preventDefault() {
    this.#state.defaultPrevented ||= this.cancelable && !this.#state.isPassive;
  }
  stopPropagation() {
    this.#state.cancelBubble = true;
  }
  stopImmediatePropagation() {
    this.#state.cancelBubble = this.#state.isStopped = true;
  }
}

function eventWith(name, defaults) {
  const kind = class extends Event {
    constructor(type, given = {}) {
      super(type, given);
      for (const key in defaults) stateOf(this)[key] = given?.[key] ?? defaults[key];
    }
  };
  expose(kind, Object.keys(defaults).join(" "), stateOf);
  return Object.defineProperty(kind, "name", { value: name });
}

const CustomEvent = eventWith("CustomEvent", { detail: null });
const ErrorEvent = eventWith("ErrorEvent", {
  message: "",
  filename: "",
  lineno: 0,
  colno: 0,
  error: undefined,
});
const MessageEvent = eventWith("MessageEvent", {
  data: null,
  origin: "",
  lastEventId: "",
  source: null,
  ports: Object.freeze([]),
});

const captures = (given) => !!(typeof given === "object" ? given?.capture : given);

class EventTarget {
  #listeners = new Set();

  #of(type) {
    return [...this.#listeners].filter((listener) => listener.type === `${type}`);
  }
  #find(type, callback, given) {
    return this.#of(type).find((it) => it.callback === callback && it.capture === captures(given));
  }
  addEventListener(type, callback, given = {}) {
    const { once, passive, signal } = given ?? {};
    if (!callback || signal?.aborted || this.#find(type, callback, given)) return;
    const listener = { type: `${type}`, callback, capture: captures(given), once, passive };
    this.#listeners.add(listener);
    signal?.addEventListener("abort", () => this.#listeners.delete(listener));
  }
  removeEventListener(type, callback, given = {}) {
    this.#listeners.delete(this.#find(type, callback, given));
  }
  dispatchEvent(event) {
    const state = stateOf(event);
    if (state.currentTarget) throw new DOMException("the event is being dispatched", "InvalidStateError");
    Object.assign(state, { target: this, currentTarget: this, eventPhase: Event.AT_TARGET });
    for (const listener of this.#of(state.type)) {
      if (state.isStopped || !this.#listeners.has(listener)) continue;
      if (listener.once) this.#listeners.delete(listener);
      state.isPassive = listener.passive;
      try {
        if (typeof listener.callback === "function") listener.callback.call(this, event);
        else listener.callback.handleEvent(event);
      } catch (error) {
        reportError(error);
      }
    }
    Object.assign(state, { currentTarget: null, eventPhase: Event.NONE });
    state.cancelBubble = state.isStopped = state.isPassive = false;
    return !state.defaultPrevented;
  }
}

/** Adds a property such as `onabort`. Its listener takes its place in the order when it is first set. */
function defineHandler(kind, type, onSet) {
  const handlers = new WeakMap();
  Object.defineProperty(kind.prototype, `on${type}`, {
    configurable: true,
    get() {
      return handlers.get(this) ?? null;
    },
    set(handler) {
      if (!handlers.has(this)) this.addEventListener(type, (event) => handlers.get(this)?.call(this, event));
      handlers.set(this, typeof handler === "function" ? handler : null);
      onSet?.(this);
    },
  });
}

const INTERNAL = Symbol();
let abort;

class AbortSignal extends EventTarget {
  #reason;
  #followers = [];

  static {
    defineHandler(AbortSignal, "abort");
    abort = (first, reason = new DOMException("This operation was aborted", "AbortError")) => {
      const signals = new Set([first]);
      for (const signal of signals) {
        if (signal.aborted) signals.delete(signal);
        else signal.#reason = reason;
        for (const follower of signal.#followers.splice(0)) signals.add(follower);
      }
      for (const signal of signals) signal.dispatchEvent(new Event("abort"));
      return first;
    };
  }

  constructor(key = undefined) {
    if (key !== INTERNAL) throw new TypeError("a signal comes from an AbortController");
    super();
  }
  static abort(reason = undefined) {
    return abort(new AbortSignal(INTERNAL), reason);
  }
  /** No time passes in a run, so even 1 ms is a delay. */
  static timeout(delay) {
    const signal = new AbortSignal(INTERNAL);
    const expire = () => abort(signal, new DOMException("The operation timed out", "TimeoutError"));
    setTimeout(expire, delay < 1 ? 0 : Math.max(delay, 2));
    return signal;
  }
  static any([...sources]) {
    const signal = new AbortSignal(INTERNAL);
    for (const source of sources) {
      if (source.aborted) return abort(signal, source.reason);
      source.#followers.push(signal);
    }
    return signal;
  }
  get aborted() {
    return this.#reason !== undefined;
  }
  get reason() {
    return this.#reason;
  }
  throwIfAborted() {
    if (this.aborted) throw this.#reason;
  }
}

class AbortController {
  #signal = new AbortSignal(INTERNAL);

  get signal() {
    return this.#signal;
  }
  abort(reason = undefined) {
    abort(this.#signal, reason);
  }
}

class MessagePort extends EventTarget {
  #other;
  /** Messages that came before `start`. `undefined` after it. */
  #early = [];

  static {
    defineHandler(MessagePort, "message", (port) => port.start());
  }

  constructor(key = undefined, other = undefined) {
    if (key !== INTERNAL) throw new TypeError("a port comes from a MessageChannel");
    super();
    if (other) [this.#other, other.#other] = [other, this];
  }
  #receive(data) {
    if (this.#early) this.#early.push(data);
    else setTimeout(() => this.dispatchEvent(new MessageEvent("message", { data })));
  }
  postMessage(message, given = undefined) {
    const data = structuredClone(message, Array.isArray(given) ? { transfer: given } : given);
    this.#other?.#receive(data);
  }
  start() {
    const early = this.#early ?? [];
    this.#early = undefined;
    for (const data of early) this.#receive(data);
  }
  close() {
    if (this.#other) this.#other = this.#other.#other = undefined;
  }
}

class MessageChannel {
  port1 = new MessagePort(INTERNAL);
  port2 = new MessagePort(INTERNAL, this.port1);
}

/** Stands for `self`, which gets only the events that the program dispatches. */
const scope = new EventTarget();

const exported = {
  reportError,
  addEventListener: scope.addEventListener.bind(scope),
  removeEventListener: scope.removeEventListener.bind(scope),
  dispatchEvent: scope.dispatchEvent.bind(scope),
  ...tagged({ Event, CustomEvent, ErrorEvent, MessageEvent, EventTarget }),
  ...tagged({ AbortSignal, AbortController, MessagePort, MessageChannel }),
};
