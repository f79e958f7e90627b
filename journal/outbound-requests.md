# Programs' HTTP requests: answers, and hosts that hang

## Answers that were lost or never ended

Each row has a test against real processes, which failed before the change.

| Was | Cause | Now |
|---|---|---|
| A 401, 404 or 308 left no trace | Any status but 429 and 5xx counted as an answer, also with nobody to give it to. | Without `replyTo`, all but 2xx is listed, with the body's start. That is redacted before it is cut, since half a secret is not found. |
| `José` in a header was never sent | `http` 1.6 takes only ASCII from a string, but any bytes. | UTF-8, as curl sends it. `fetch` sends Latin-1, which cannot spell most names. |
| A 200 with 110 headers was sent for an hour | hyper stops at 100, and we took every error for the network's. | 1,000, and browsers' leniency. A head that still cannot be parsed is final, since the server has had the request. |
| gzip arrived as garbage | Nothing decompressed it. | reqwest does, and the size limit counts what comes out. zstd would add a C library, and is not asked for. |
| A large 200 failed a request that had no `replyTo` | The node judged the body before the rules saw the status. | The node only reports. All judging is in `rules/effects/responses.rs`. |

reqwest gives the same kind of error for a body that breaks off and one that is corrupt. The first must be retried and the second not,
so we look for hyper's error among the causes.

**`Retry-After`** clashed with a guard against wrong clocks, which took any wait beyond the longest backoff for a mistake. Raising that
bound to an hour would have let a clock that was ten minutes ahead delay new requests by as much. So each row keeps its own wait.

**A removed program's requests** could be dropped, as its delayed sends are. But they are committed effects, so they are listed.
They are found when their attempt would start, so a removal costs nothing however many there are.

## A slow host

A space had one queue with 16 attempts in flight, a shard 256 and a node 1,024, whatever the host.

| Option | |
|---|---|
| Raise the bounds, or shorten the timeout | Not built. It only moves the cliff. |
| Skip a full host's rows in each scan | Not built. Every start would cost as much as the backlog. |
| Put the host in the stored key | Not built. Every row would need moving, and a secret URL's host changes under it. |
| Lanes in the leader's memory | Built. A cursor reads each due row once, and its key joins the lane of its space and host. A new leader reads them again. |

Places are shared by dynamic thresholds: a host may take one while it holds fewer than are free. That needs no guess at how many
hosts will hang. On paper it fails for a while, though: hosts that hang one after another take 256, 128, 64… and ten of them leave nothing until
the first timeout. So a host's first place is granted beyond the bound. The bounds were doubled, so that a lone host gets what it did.

`tidewell-lab bench hot --rate 20 --fault hosts`, p99 from a post until its request reaches a host that answers. These are single runs on a machine that
other work kept overloaded, with a release build of 37e8533 and a development build of the lanes, so only the orders of magnitude count.

| | Hanging requests | Before they hang | In their spaces | In other spaces |
|---|---|---|---|---|
| 37e8533, `--scale 0.02` | 512 | 71 ms | 153 s | 28 ms |
| Lanes, `--scale 0.02` | 512 | 31 ms | 22 ms | 23 ms |
| Lanes | 25,600 | 39 ms | 28 ms | 30 ms |

Left as it is: a request changes its lane only at its turn, so after a secret URL is mended, those already waiting need up to one timeout.

## A slow name

reqwest calls `getaddrinfo` in tokio's blocking pool, once for each connection, and the call outlives its request's timeout.
Compiles and writes of the map use the same 512 threads.

| Option | |
|---|---|
| hickory-dns | Not built. It is asynchronous, but bypasses the system's name service, so a name could resolve differently than for other programs. |
| One look-up for each name, in the pool | Not built. Some hundreds of allowed hosts would still fill it when DNS is down. |
| One look-up for each name, on a thread of its own | Built. The allowed hosts bound the threads. |

With a preloaded `getaddrinfo` that takes 40 s for one name, and 200 spaces making 16 requests each to it, a store had 535 threads and
a deploy took 36 s. Now it has 25, and a deploy takes 8 ms. The benchmark has no such case, since it cannot replace the system's resolver;
a unit test has one with a mock.

## Bytes

A label of 2,048 bytes arrived with status 200 and half of it as U+FFFD. A reply now has `bodyBase64` whenever its bytes do not decode.
That rule alone was not enough: a small PDF can be pure ASCII, and some servers add `charset=ISO-8859-1` to an image, in which any bytes decode.
A program that reads `bodyBase64` would then have failed on some files only. So a binary type always gives it.

| Hiding secrets in bytes | |
|---|---|
| Redact the Base64 as text | Not built. The mask would make it undecodable, and secrets under 6 bytes are not looked for there. |
| Read the bytes as Latin-1, redact, and write them back | Not built. It misses a secret in UTF-16 or Shift_JIS that `body` hides, so one bad byte in such an answer would show it. |
| Read them as UTF-8 with Latin-1 for the rest, and in their own charset, each with the origin of every character | Built. The search is that of texts, and only the matched bytes change. |

## A timeout for each request

An API that worked for 40 s was cut off at 30 and called again for an hour. The timer belonged to the connection, which a pool hands from one request to the next.

| Option | |
|---|---|
| A pool for each timeout | Not built. Programs choose the timeouts, so the pools would have no bound. |
| The request sets its connection's timer | Not built. A connection can be back in the pool before its request has seen the answer, so one request could set another's timeout. |
| The connection notes its last byte, and the request watches that | Built. A request only reads, until it gives up. |

Connecting keeps its 30 s, since a host that is down is not at work on an answer.

Shares of places do not depend on how long attempts take, with one exception. A host stayed quick until a slow attempt *ended*, and so could
draw on the reserve for quick hosts for ten minutes. In a unit test, ten such hosts at one request a second empty it. Now attempts that are overdue count while they run.
A burst within the first 2 s can still take half of what is free there.

## The places for attempts, in full

| Attempts in flight | Limit |
|---|---|
| From one space to one host and port | 16 |
| From one shard | 512 common places, 256 for quick hosts, and 1,024 single places |
| From one store | Four times as many of each |

Other requests wait their turn. An attempt may take a place while both its host and its space hold fewer of that kind than are free. So each gets half at most, and those that hang leave room for the rest. Each port counts as a host.

Once the common places are taken, a host gets one single place. A quarter more of those are kept for spaces that hold none. A host that answers within 2 s is quick, until an attempt takes longer.
So slow hosts leave a quick one its 16 attempts. A host that is not known to be quick waits for a place only once its space's other hosts hold 512 single places, or fewer if other spaces hold many too. An attempt keeps its place until it ends, which can take ten minutes. So a host gets no more of a shard's places for quick hosts while 8 of its attempts there are over 2 s old.

## The rules in full

A removed program's requests go on, unless an operator cancels them. A reply to one is listed as a failure, and only a retry of that gives it to a new program of the same name. If such a request is given up, its failure can be retried.

The reply's `body` is text, in the charset that the response names or else UTF-8. `bodyBase64` has all its bytes.

| The response's type | Its bytes decode | They do not |
|---|---|---|
| A binary one: an image other than SVG, audio, video, a font, PDF, an archive, an office file, Protobuf, CBOR, MessagePack, Wasm or `octet-stream` | Both | `bodyBase64` |
| Any other, or none | `body` | Both, and `body` has U+FFFD for the bad bytes |

`gzip`, `deflate` and `br` are asked for and decompressed, and only white space or NULs may follow the compressed bytes. A body with neither a length nor chunks ends with its connection, also under TLS, so a cut in it shows only if it is compressed. Headers' values are sent as UTF-8, and read as that or else as Latin-1.

A URL's user and password become an `Authorization: Basic` header, unless the program gives that header. HTTPS needs TLS 1.2 or 1.3 with AES-GCM or ChaCha20, and keys of RSA, P-256, P-384 or Ed25519. A server that offers only CBC ciphers or P-521 gives an error of the network.

Each attempt carries a secret's present value, and a request whose secret has been deleted gets an `error`. The reply's headers, body and bytes, and a listed failure, have `[secret]` in place of every value that **any attempt at that request** carried, also if it has since been replaced or deleted, or nodes have failed. A request fails rather than carry more than 128 values, or 128 KiB of them. When a request with a secret fails again after a retry of its failure, the body is not shown at all.

| Hidden | Not hidden |
|---|---|
| The whole value, and the `Authorization: Basic` header that a URL's user and password become | Any other part of it, such as its last four characters or a URL's host |
| From 8 bytes on: a URL's user, password, path and query, both as written and as sent, and what follows another value's first space, as in `Bearer TOKEN` | A secret that only other requests carried |
| Any of those escaped as in JSON, a URL, a form or HTML, up to three times over, or read as Latin-1 | Other encodings, such as hexadecimal digits or the compression inside a ZIP or PDF file, and sometimes the backslashes at a value's end |
| From 8 bytes on: a stretch of ASCII between other characters in the first two rows | A shorter stretch, in any other misreading of the charset |
| From 6 bytes on: the Base64 of any of the above, in UTF-8 or Latin-1 and in either alphabet, also within longer Base64. So is that of a value of 4 or 5 bytes, if it stands alone with its padding. | Base64 of Base64, of compressed bytes or of UTF-16 |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Limits: programs' HTTP requests**

A space has at most 16 attempts under way to one host and port, and the others wait. Those with [`limit` or `streamTo`](../docs/requests.md) are not counted there, and can be up to 256 at once. A slow host delays only its own requests, unless hundreds of hosts hang at once. Even then, hosts that have been answering within 2 s keep their share.

A node gives one host or one space at most 1,024 attempts, or an eightieth of its limit on open files if that is less. Waiting for a place is no attempt. A connection is not used again after NTLM, Negotiate or Kerberos. An answer over 32 KiB needs one of 256 places, which hosts and spaces share in the same way. Without one it is left unread, which counts as no silence. When a host can get none, it takes one from an answer that has needed over 5 s for 16 KiB. That attempt ends as after a timeout, and for a minute its host takes no other's place. A space's first 32 large answers keep theirs. Answers are decompressed and redacted on four threads of low priority, of which one space or host gets two at most. Plain ones of up to 8 KiB have four of their own.

**Programs: HTTP requests**

Unless its options say otherwise, a request is sent at least once, always with the same `Idempotency-Key`, and only to a host that the nodes' `--allow-host` names. One that ends in an error may still have arrived.

| Option | |
|---|---|
| `body` | At most 256 KiB. A string is sent as it is, and other values as JSON. Bytes throw a `TypeError`. For a form, give `String(params)` and its `Content-Type`. |
| `retry`, `key`, `limit`, `streamTo` | [When to give up, cancelling, rate limits and streamed answers](../docs/requests.md). |

| An attempt gets | With `replyTo` | Without |
|---|---|---|
| A body that is over 256 KiB once decompressed, or is corrupt | Given up | The status decides |
| Something other than HTTP, or over 1,000 headers | Given up | Given up |

The wait between attempts doubles from 250 ms to 8 s, and is never shorter than `Retry-After`. Over nine minutes it grows to 64 s, if the host answers 429 or fails all the space's requests. Without `retry`, a request is given up, with an error, after an hour and at least ten attempts, or if the server asks to wait over an hour. A removed program's requests go on, and their replies are listed as failures.

A reply's `body` is decompressed, and decoded by its charset or as UTF-8. If the response has a binary type, as are all of `application` but JSON, XML and a few other texts, or does not decode, `bodyBase64` has its bytes, and if both hold, there is no `body`. A URL's user and password become `Authorization: Basic`. HTTPS needs TLS 1.2 or 1.3, and supports neither CBC ciphers nor P-521 keys.

**Programs: secrets in answers**

| From this many bytes | Hidden too |
|---|---|
| 1 | The value escaped as in JSON, a URL, a form or HTML, up to three times over, or read as Latin-1. The `Authorization: Basic` of a URL's user and password. |
| 4 | Its hexadecimal digits, and its Base64 if that stands alone with its padding |
| 6 | Its Base64 anywhere |

This guards against servers that quote what they got. Whoever may `deploy` can still send a secret to any allowed host.
