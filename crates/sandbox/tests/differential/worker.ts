// A program that puts seeded inputs through the globals of guest/lazy/.

import { bufferProbes } from "./buffers.js";
import { outcome } from "./outcome.js";
import { Random } from "./random.js";
import { streamProbes } from "./streams.js";

function probes(random: Random): Record<string, () => unknown> {
  const text = () => random.several(3, () => random.pick(["a", "B", " ", "é", "€", '"', "\n", "&"])).join("");
  const bytes = (size: number) => new Uint8Array(size).fill(random.below(256), random.below(size));
  const pairs = (fields: unknown) => [...(fields as Iterable<[string, string | File]>)];
  const hash = random.pick(["SHA-1", "sha-256", "SHA-384", "SHA-512", "SHA-256", "MD5"]);
  // Around the size of the chunks that the host gets.
  const data = bytes(random.pick([0, 3, 64, 49_152, 49_153, 120_000]));
  const { subtle } = crypto;
  return {
    digest: async () => Buffer.from(await subtle.digest({ name: hash }, data.subarray(1))).toString("hex"),
    async hmac() {
      const [algorithm, secret] = [{ name: "HMAC", hash }, bytes(random.pick([1, 32, 200]))];
      const key = await subtle.importKey("raw", secret, algorithm, true, ["sign", "verify"]);
      secret.fill(1);
      const [signature, jwk] = [await subtle.sign("hmac", key, data), await subtle.exportKey("jwk", key)];
      const copy = await subtle.importKey("jwk", jwk, algorithm, false, ["verify"]);
      const offers = [
        signature,
        signature.slice(0, -1),
        new ArrayBuffer(signature.byteLength),
        new ArrayBuffer(0),
      ];
      const refused = [
        subtle.sign("HMAC", copy, data),
        subtle.exportKey("raw", copy),
        subtle.digest(hash, "a" as never),
      ];
      return [
        // Node.js 20 misnames one.
        await Promise.all(refused.map((it) => it.catch((error) => error.name.replace("Exception", "Error")))),
        await Promise.all(offers.map((offer) => subtle.verify("HMAC", copy, offer, data))),
        [signature, jwk.k, jwk.alg, copy.type, copy.usages, copy instanceof CryptoKey],
        Reflect.get(
          ((await subtle.generateKey(algorithm, false, ["sign"])) as CryptoKey).algorithm,
          "length",
        ),
      ];
    },
    events() {
      const [target, notes, aborter] = [new EventTarget(), [] as unknown[], new AbortController()];
      const listeners = [0, 1, 2, 3].map((n) => (event: Event) => {
        notes.push(n, (event as CustomEvent).detail, event.target === target);
        if (n === 1) event.preventDefault();
        if (n === 2) event.stopImmediatePropagation();
      });
      for (let n = 0; n < 12; n++) {
        if (random.below(4) === 0) target.removeEventListener("a", random.pick(listeners));
        else target.addEventListener(random.pick(["a", "b"]), random.pick(listeners), { once: n % 2 === 0 });
        notes.push(target.dispatchEvent(new CustomEvent("a", { detail: n, cancelable: n % 3 > 0 })));
      }
      target.addEventListener(
        "c",
        { handleEvent: () => aborter.abort(notes.push("c")) },
        { signal: aborter.signal },
      );
      return [notes, target.dispatchEvent(new Event("c")), target.dispatchEvent(new Event("c"))];
    },
    aborting() {
      const [aborter, notes] = [new AbortController(), [] as unknown[]];
      const follower = AbortSignal.any([aborter.signal, AbortSignal.timeout(9999)]);
      for (const signal of [follower, aborter.signal])
        signal.onabort = (event) => notes.push(event.type, signal.reason);
      aborter.abort(random.pick([undefined, "why", 0]));
      aborter.abort("again");
      return [
        notes,
        `${follower}`,
        outcome(() => follower.throwIfAborted()),
        outcome(() => new AbortSignal()),
      ];
    },
    async tasks() {
      const notes: unknown[] = [];
      const note = (what: unknown) => void notes.push(what);
      const first = setTimeout(note, 0, "cleared");
      setTimeout(() => queueMicrotask(() => note("its microtask")));
      setTimeout(note, 1, "second");
      clearTimeout(first);
      clearInterval(setInterval(note, 50));
      queueMicrotask(() => note("microtask"));
      await new Promise((resolve) => setTimeout(resolve));
      const { port1, port2 } = new MessageChannel();
      port1.postMessage(new Map([[text(), notes]]));
      note("not sent");
      const message = await new Promise<MessageEvent>((resolve) => {
        port2.onmessage = resolve;
      });
      port1.close();
      return message.data;
    },
    async blobs() {
      const file = new File([text(), bytes(3), new Blob([text()])], "a.txt", {
        type: "Text/Plain",
        lastModified: 5,
      });
      const part = file.slice(random.below(9) - 4, random.below(9));
      const streamed = await new Response(file.stream()).arrayBuffer();
      return [file.size, file.type, file.name, file.lastModified, part.type, await part.text(), streamed];
    },
    headers() {
      const headers = new Headers({ B: "1", "Set-Cookie": "a" });
      for (let n = 0; n < 3; n++) {
        const name = random.pick(["a", "A", "b", "set-cookie", "b", text()]);
        headers[random.pick(["append", "append", "set", "delete"] as const)](
          name,
          random.pick([" x ", "y", text()]),
        );
      }
      return [pairs(new Headers(headers)), headers.get("A"), headers.has("b")];
    },
    async bodies() {
      const body = random.pick([
        text(),
        bytes(4),
        new URLSearchParams({ a: text() }),
        new Blob(["b"], { type: "a/b" }),
        null,
      ]);
      const response = new Response(body, { status: random.pick([200, 204, 404, 99]) });
      const request = new Request("https://a.example/b/../c", {
        method: random.pick(["post", "PUT", "GET"]),
        body,
      });
      const texts = [
        await response.clone().text(),
        await new Request(request.clone()).text(),
        await response.text(),
      ];
      const again = await response.text().catch((error) => error.name);
      const parsed = await Response.json({ a: text() }).json();
      return [
        texts,
        again,
        parsed,
        response.ok,
        response.bodyUsed,
        request.bodyUsed,
        request.method,
        request.url,
        pairs(request.headers),
      ];
    },
    async forms() {
      const form = new FormData();
      for (const name of ["a", "b", "a", 'é"']) form.append(name, text());
      form.set(random.pick(["a", "c"]), new Blob([bytes(5)], { type: "a/b" }), "é.bin");
      const fields = pairs(await new Response(form).formData());
      return Promise.all(
        fields.map(async ([name, it]) =>
          typeof it === "string" ? [name, it] : [name, it.name, it.type, await it.arrayBuffer()],
        ),
      );
    },
  };
}

export default {
  on: {
    async go(_ctx: unknown, seed: number) {
      const [random, outcomes] = [new Random(seed), [] as [string, string][]];
      const buffers = [1, 2, 3].flatMap(() => bufferProbes(random));
      for (const [name, probe] of [
        ...buffers,
        ...Object.entries({ ...probes(random), ...streamProbes(random) }),
      ]) {
        const value = await (async () => probe())().catch((error) => ["throws", error.name]);
        outcomes.push([name, outcome(() => value)]);
      }
      return outcomes;
    },
  },
};
