# Keys and conditions on every write, and ids in URLs

## The problem

Only posts and writes of documents read `Idempotency-Key`, and only a single document's requests read `If-Match`. All other
routes accepted the headers and ignored them. Against the released binary, a deploy that was repeated after a newer one got a new
seq and put the old code back, and `If-Match: "999"` on a commit got 200. The command line knew, and so never repeated a deploy:
one lost answer ended it with "may or may not have taken effect".

## One wrapper

| Option | |
|---|---|
| Refuse the headers | Not built for keys. Clients that put a key on every request would break, and a deploy could still not be retried. |
| A user, key and condition in each of six requests | Not built. It is the same three steps six times, and the seventh write would forget them. |
| `Request::Guarded(write, guard)` | Chosen. One rule looks up the key, checks the condition, makes the write and keeps the answer. |

Conditions go the other way round: a route refuses them unless it is listed as taking them, so a new route is safe by default.

A key's row held a seq or a mismatch. That is too little for a deploy, whose answer names a code that the request need not, and
for a retry, which gives an undeliverable effect a new id. The answer became an enum whose first two variants are encoded as
`Ok` and `Err` were, so old rows read as they are.

The gateway makes these fingerprints, not the store, for two reasons. The store sees compiled code, which another version of the
compiler may give differently. And a plain hash of a secret, kept for a day, would let whoever has the disk test guesses at it. So the
hash is keyed from the cluster's secret. Leaving the value out of it was the first idea, and would have answered 200 to another
value under the same key without storing it.

A program's version is a seq, like a document's. A hash of its content needs no stored field, but cannot tell a rollback from no
change, and is not what the deploy's answer already gives. A program of format 1 starts with the seq of its first deploy.
Secrets got no version, since nothing reads them; `*` covers "only if it is new".

Requests under `/v1/cluster` keep no key: a retired name stays retired, so a repeat finds nothing to do. Injected faults keep none either.

## Dot segments

`docs/a/../b` becomes `docs/b` in curl and in every `fetch`, before a node sees it. No server can undo that. Encoding the slashes
mends all ids but `.` and `..`, since the URL standard reads `%2E%2E` as `..` too. `docs/..` became the space's own path, so
reading that document gave the space's status.

| Option | |
|---|---|
| Forbid such ids | Not built. It breaks programs that use paths or URLs as ids, and stored documents, and a `PUT` of `docs/a/../b` would still replace `b`. |
| Forbid a plain `/` in the path | Not built. It would catch the mistake at once, by breaking nearly every client. |
| The id in the query | Chosen, as `doc?id=`. Nothing resolves a query. A path that arrives with a dot segment is refused, and the space's path with a last slash is no route. |

A client that puts untrusted ids into a path unencoded is still wrong, and only its author can mend it. The npm package never
did: its ids travel in bodies.
