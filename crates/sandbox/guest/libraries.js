// Puts what the files in library/ export into place.

/** As `host`, for a call that can throw a `RangeError`. */
function rangeHost(call) {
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

/** Takes the name that `intl.js` exports for each method. */
function defineByLocale(prototype, methods) {
  for (const [name, exportedAs] of Object.entries(methods)) {
    define(prototype, {
      // A default keeps optional parameters out of a function's `length`.
      [name](locales = undefined, given = undefined) {
        return intlLibrary[exportedAs](this, locales, given);
      },
    });
  }
}

define(globalThis, {
  ...urlLibrary,
  Intl: intlLibrary.Intl,
  TextEncoder: bytesLibrary.TextEncoder,
  TextDecoder: bytesLibrary.TextDecoder,
});

// A sort calls this many times, so the plain case goes straight to the host.
const comparePlainly = host(Call.Compare);
define(String.prototype, {
  localeCompare(other, locales = undefined, given = undefined) {
    return locales === undefined &&
      given === undefined &&
      typeof this === "string" &&
      typeof other === "string"
      ? comparePlainly(this.toWellFormed(), other.toWellFormed())
      : intlLibrary.localeCompare(this, other, locales, given);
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
defineByLocale(Object.getPrototypeOf(Uint8Array.prototype), { toLocaleString: "typedList" });
