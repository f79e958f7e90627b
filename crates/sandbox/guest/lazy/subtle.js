// The digests and HMAC of `crypto.subtle`. The host does the hashing.

const hashChunk = host(Call.Hash);

/** The size of each one's block, which is that of a new key. */
const HASHES = { __proto__: null, "SHA-1": 512, "SHA-256": 512, "SHA-384": 1024, "SHA-512": 1024 };
const INTERNAL = Symbol();

function refuse(message, name) {
  throw new DOMException(message, name);
}

const unsupported = (what) =>
  refuse(
    `crypto.subtle has only ${Object.keys(HASHES).join(", ")} and HMAC, not ${what}`,
    "NotSupportedError",
  );

function nameOf(algorithm) {
  const name = typeof algorithm === "string" ? algorithm : algorithm?.name;
  if (name === undefined) throw new TypeError("an algorithm or its hash is not named");
  return `${name}`.toUpperCase();
}

const hashOf = (algorithm) =>
  nameOf(algorithm) in HASHES ? nameOf(algorithm) : unsupported(nameOf(algorithm));
const checkHmac = (algorithm) => nameOf(algorithm) === "HMAC" || unsupported(nameOf(algorithm));
const jwkName = (hash) => hash.replace("SHA-", "HS");

function hashed(hash, secret, data) {
  let result;
  eachChunk(data, (chunk, goesOn) => {
    result = hashChunk(hash, secret?.toBase64(), chunk, goesOn);
  });
  return Uint8Array.fromBase64(result);
}

let stateOf;

class CryptoKey {
  #state;

  static {
    stateOf = (key) => key.#state;
    expose(CryptoKey, "type extractable algorithm usages", stateOf);
  }

  constructor(key, hash, secret, extractable, [...usages] = []) {
    if (key !== INTERNAL) throw new TypeError("a key comes from crypto.subtle");
    if (usages.length === 0 || usages.some((usage) => usage !== "sign" && usage !== "verify"))
      refuse('the usages of an HMAC key are "sign" and "verify"', "SyntaxError");
    if (secret.length === 0) refuse("the key is empty", "DataError");
    const algorithm = { name: "HMAC", hash: { name: hash }, length: 8 * secret.length };
    this.#state = {
      type: "secret",
      extractable: !!extractable,
      algorithm,
      usages: [...new Set(usages)],
      hash,
      secret,
    };
  }
}

function signed(algorithm, key, data, usage) {
  checkHmac(algorithm);
  if (!(key instanceof CryptoKey)) throw new TypeError("the key must come from importKey or generateKey");
  const { hash, secret, usages } = stateOf(key);
  if (!usages.includes(usage)) refuse(`the key's usages lack "${usage}"`, "InvalidAccessError");
  return hashed(hash, secret, data);
}

function secretOfJwk({ kty, k, alg, ext, use = "sig", key_ops: allowed }, hash, extractable, usages) {
  if (kty !== "oct" || typeof k !== "string" || (alg !== undefined && alg !== jwkName(hash)))
    refuse(`the JWK is no key for ${jwkName(hash)}`, "DataError");
  if (
    use !== "sig" ||
    (extractable && ext === false) ||
    [...usages].some((it) => allowed?.includes(it) === false)
  )
    refuse("the JWK does not allow this use", "DataError");
  return Uint8Array.fromBase64(k, { alphabet: "base64url" });
}

const isRaw = (format) =>
  format === "raw" || (format !== "jwk" && unsupported(`keys in the format ${format}`));

class SubtleCrypto {
  async digest(algorithm, data) {
    return hashed(hashOf(algorithm), undefined, data).buffer;
  }
  async sign(algorithm, key, data) {
    return signed(algorithm, key, data, "sign").buffer;
  }
  async verify(algorithm, key, signature, data) {
    const [right, given] = [signed(algorithm, key, data, "verify"), bytesOf(signature)];
    // It takes as long wherever they differ.
    return right.reduce((wrong, byte, at) => wrong | (byte ^ given[at]), right.length ^ given.length) === 0;
  }
  async importKey(format, data, algorithm, extractable, usages) {
    checkHmac(algorithm);
    const hash = hashOf(algorithm.hash);
    const secret = isRaw(format) ? bytesOf(data).slice() : secretOfJwk(data, hash, extractable, usages);
    if ((algorithm.length ?? 8 * secret.length) !== 8 * secret.length)
      refuse("the key has another length", "DataError");
    return new CryptoKey(INTERNAL, hash, secret, extractable, usages);
  }
  async generateKey(algorithm, extractable, usages) {
    checkHmac(algorithm);
    const hash = hashOf(algorithm.hash);
    const bits = algorithm.length ?? HASHES[hash];
    if (bits % 8 !== 0) unsupported("keys with a part of a byte");
    return new CryptoKey(
      INTERNAL,
      hash,
      crypto.getRandomValues(new Uint8Array(bits / 8)),
      extractable,
      usages,
    );
  }
  async exportKey(format, key) {
    const { hash, secret, extractable, usages } = stateOf(key);
    if (!extractable) refuse("the key is not extractable", "InvalidAccessError");
    if (isRaw(format)) return secret.slice().buffer;
    const k = secret.toBase64({ alphabet: "base64url", omitPadding: true });
    return { key_ops: [...usages], ext: true, kty: "oct", k, alg: jwkName(hash) };
  }
}

for (const method of ["encrypt", "decrypt", "deriveBits", "deriveKey", "wrapKey", "unwrapKey"])
  define(SubtleCrypto.prototype, { [method]: async () => unsupported(method) });

const exported = { subtle: new SubtleCrypto(), ...tagged({ SubtleCrypto, CryptoKey }) };
