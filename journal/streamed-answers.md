# Streamed answers

A language model's answer of 1,100 tokens showed nothing while it came, and was then discarded for passing 256 KiB.

## Parts are events

Each part is an event of its program, and so is the reply. The one queue gives their order, and exactly-once handling, for nothing.

| Back-pressure | |
|---|---|
| None: queue parts as they come | Not built. A fast server and a slow handler would fill the space, and delay the program's other events by the whole answer. |
| A window of bytes | Not built. The leader would have to follow each part's end, for a gain only where the handler is faster than a commit. |
| One part at a time | Built. The leader takes a part once the last has left the queue and there is room, and the node sends the next once that has committed. The rest waits in TCP. |

So a stream has one part in the queue, one at the leader and one being read. A part over 32 KiB takes one of the node's 128 permits, and a stream that gets none goes on with small parts.
The places for large answers did not fit: they are 32 for a host, and an answer that is slow loses its own, which is what a model's does.

Only the leadership that has started an attempt takes its parts or its end. Another could not tell whether it had missed one, so the answer starts over.

At first a stream went on whatever became of its program. A tester paused one, and got ten failures a second, and then a reply of 200 although no part had been handled. Taking its rights away did not stop it either.
Now each part looks at its program's version, and after a change the request is judged again. Bytes that are not text gave U+FFFD in silence, and now give an error.

## Secrets across parts

Nearly every request to a model has a secret, so holding text back must be rare.

| Option | |
|---|---|
| Hold back the longest spelling of a secret | Not built. Under three layers of escapes that is tens of KiB, so nothing would stream. |
| Cut only at line breaks | Not built. Base64 has them within a secret, and plain text may have none. |
| Hold back only what more text could make a secret of | Built. In each reading of the text, that is the longest end with which a form begins, an unfinished escape, and the last digits of what may be Base64. |

An event of JSON ends in `}` and is never held. Plain words lose their last few letters to the next part, since any letter may be a digit of Base64.
A test cuts 24 spellings at every character, and demands the same result as for the whole text.

## Compression

A stream asks for none. gzip is undone all the same, 32 KiB at a time. Brotli's writer has no bound on what one call gives, so it is refused with its name.

## Figures

Three nodes of two threads on one shared machine, in a release build without LTO, against a mock in Node.js. Each request has a secret unless the row says otherwise.

| | Runs | |
|---|---|---|
| 200 streams of one space, 50 tokens a second each, for 10 s | 2 | 20,000 parts, at 0.54 ms of all nodes' CPU each. A part's oldest token is accepted after 97 ms, and 111 at the 99th percentile. |
| One stream of 20 MB, without a secret | 3 | 0.50 to 0.69 s, in 77 parts |
| The same with one | 3 | 2.2 to 2.5 s |
| 200 streams of 2 MB at once, without a secret | 1 | 6.5 s, and the leader grew by 200 MiB. Other spaces' writes took 5 ms, 35 at the 99th percentile, and 419 at most. |

The first row began at 300 ms and half as many parts. We suspected the search for secrets, but that took 0.17 ms for a part. One space's host has one thread for it, and passing that turn from task to task
took about a millisecond. A turn now goes on with its line's other work for 5 ms.

A large stream is bound by one commit for each 256 KiB, about 7 ms here. With a secret it is bound by the search, at 9 MB a second, which reads each part in up to four layers of escapes and as Base64.

A handler that threw at each part of an endless answer filled a space of 64 MiB with its failures, and the stream then waited. As a confined program it stopped at its account, and the owner went on writing.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Retries, limits and streamed answers: `streamTo`**

The body of an answer with a status of 2xx goes to that stream in parts, as `{ context, attempt, text }`. They come in order, about every 100 ms, and before the reply, which then has no `body`. Any other answer is an ordinary reply. `streamTo` needs `replyTo`.

- A part has at most 256 KiB. The answer may have any size, but an attempt ends after 10 minutes. A part may end within a line, but not within a character.
- An answer that breaks off is asked for again, and so is one whose space changes its leader. A higher `attempt` then means that the text starts over. Parts count only if their `attempt` is the reply's `attempts`.
- The next part waits until the last has been handled, and while the space or a disk is full. The server is then not read, so a slow handler gets fewer and larger parts. A part whose handler fails is listed as a failure, and the others go on.
- [Secrets stay hidden](../docs/requests.md#secrets-in-answers) across parts. So if the request has one, a part's last characters wait for the next while they could begin it. If such a request has waited through a restore, its reply is [`withheld`](../docs/requests.md#secrets-in-answers), and it may get no parts.
- The body is read as text, in its charset or as UTF-8, and bytes that are not text end the request with an error. Compression is not asked for, and only gzip is understood.

Requests with `limit` or `streamTo` do not count among the [16 at once](../docs/limits.md#programs-http-requests) to one host.
