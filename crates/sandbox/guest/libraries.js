// The globals and methods that evaluate a file of library/ on their first use.

/** As `host`, but an error that names its class becomes one of it. */
function libraryHost(call) {
  const ask = host(call);
  // No call has more arguments, and spreading them is slow.
  return (a, b, c, d, e, f) => {
    try {
      return ask(a, b, c, d, e, f);
    } catch (error) {
      throw error.code === "RangeError" ? new RangeError(error.message) : error;
    }
  };
}

const libraries = [];
const FOR_LIBRARIES = { host: libraryHost, Call, define, defineLazily, Library, utf8 };
const library = (number) => (libraries[number] ??= readLibrary(number)(FOR_LIBRARIES));

function defineLazily(target, number, names) {
  for (const name of names) {
    const set = (value) => Reflect.defineProperty(target, name, { value, writable: true });
    const get = () => library(number)[name];
    Object.defineProperty(target, name, { get, set, configurable: true });
  }
}

/** Takes the name that `intl.js` exports for each method. */
function defineByLocale(prototype, methods) {
  for (const [name, exportedAs] of Object.entries(methods)) {
    define(prototype, {
      [name](locales, given) {
        return library(Library.intl)[exportedAs](this, locales, given);
      },
    });
  }
}

defineLazily(globalThis, Library.bytes, ["TextEncoder", "TextDecoder"]);
defineLazily(globalThis, Library.intl, ["Intl"]);
defineLazily(globalThis, Library.url, ["URL", "URLSearchParams"]);
crypto.getRandomValues = (array) => library(Library.bytes).getRandomValues(array);

// A sort calls this many times, so the plain case goes straight to the host.
const comparePlainly = host(Call.Compare);
define(String.prototype, {
  localeCompare(other, locales, given) {
    return locales === undefined &&
      given === undefined &&
      typeof this === "string" &&
      typeof other === "string"
      ? comparePlainly(this.toWellFormed(), other.toWellFormed())
      : library(Library.intl).localeCompare(this, other, locales, given);
  },
});
defineByLocale(String.prototype, {
  toLocaleUpperCase: "upperCase",
  toLocaleLowerCase: "lowerCase",
});
defineByLocale(Date.prototype, {
  toLocaleString: "dateAndTime",
  toLocaleDateString: "date",
  toLocaleTimeString: "time",
});
defineByLocale(Number.prototype, { toLocaleString: "number" });
defineByLocale(BigInt.prototype, { toLocaleString: "bigInt" });
defineByLocale(Array.prototype, { toLocaleString: "list" });
defineByLocale(Object.getPrototypeOf(Uint8Array.prototype), { toLocaleString: "list" });
