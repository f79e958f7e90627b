// Checked by tsc alone: each marked line must be a type error, and no other.
import type { Client } from "tidewell";
import { signToken } from "tidewell/server";
import type Sample from "./sample.js";

/** Compiles only if the two types are the same, and neither is `any` unless both are. */
declare function same<Expected>(): <Actual>(
  value: Actual,
  ...proof: (<T>() => T extends Actual ? 1 : 2) extends <T>() => T extends Expected ? 1 : 2 ? [] : [never]
) => void;
declare const client: Client;

const sample = client.program<typeof Sample>("sample");

same<number>()(await sample.call("add", { by: 1 }));
same<number>()(await (await sample.post("add", { by: 1 }, { key: "k" })).result());
same<null>()(await sample.call("nothing"));
same<{ at: string }>()(await sample.call("now"));
same<bigint | number>()(await sample.call("next", { after: 1n }));
same<string>()(await sample.call("greet"));
same<number>()(await sample.get("double"));
same<string | null>()(await sample.get("missing"));
sample.watch("double", (value) => same<number>()(value));
client.watch({ ids: [sample.id("double")] }, (snapshot) => same<number>()(sample.from(snapshot, "double")));
same<{ a: 1 } | undefined>()(await client.get<{ a: 1 }>("doc"));

// @ts-expect-error: the check itself can fail
same<string>()(await sample.call("echo", 1));
// @ts-expect-error: no such stream
sample.call("subtract", { by: 1 });
// @ts-expect-error: a stream for effects only
sample.call("_internal");
// @ts-expect-error: the payload is missing
sample.call("add");
// @ts-expect-error: a payload of another type
sample.post("add", { by: "1" });
// @ts-expect-error: this handler takes no payload
sample.call("nothing", { by: 1 });
// @ts-expect-error: no such derived value
sample.get("triple");
// @ts-expect-error: no such right
signToken({ signingKey: "", space: "s", user: "u", can: ["operate:x"] });

// Without a type, anything goes.
const untyped = client.program("other");
(await untyped.call("anything", { a: 1 })).b.c;
(await untyped.get("anything")).b.c;
