# Trying the new features

Releases, change feeds, requests' policies, traces, requests in bulk, identity providers and the Python client were tried
by a model that had written none of them. It worked from the manual's pages and `--help`, on local clusters of one and
three nodes that shared three busy cores, through the command, HTTP, the npm package, the test kit, Python and the console
in Chromium. It read code only to mend something. Times are of single runs.

## What was found

| Feature | Find | Outcome |
|---|---|---|
| Python | Processes that were forked after a client's first call shared its connections, as under a server that loads the application and then forks. Their requests and answers got mixed. | Each process has its own connections. |
| | A second `asyncio.run` with one `AsyncClient` failed with "Event loop is closed". | It gets an error that names the cause, before anything is sent. |
| | `put(7, …)` wrote the id `"7"`, which `get(7)` refused. `token=None` was a bare `AssertionError`. | These and their like are a `TypeError`. |
| In bulk | `POST S/failures/dismiss` ignored its body, so filters that were put there were lost and all was dismissed. | A body gets 400. |
| | A file with a wrong stream in line 2,501 stopped with `events[500]`. The mended file then got `key_reused` under the same key, and would have posted 2,000 events twice under another. | The error names the line, and the `--from-line` with which to go on. |
| | "No event is accepted" was followed by "its first copy may have taken effect". Joined files failed at their second byte-order mark. | Mended. |
| Providers | `tidewell_tenant: null` got 401. The manual advises that claim for reused names only, so a provider that writes `null` for the rest locked those out. | `null` and `""` count as missing. |
| Releases | A rollback to the release in force left a space's hotfix in place, and reported that all spaces ran the release. | It gives the release anew. |
| | A release replaced a customer's own program of the same name, and the rollback then removed it. | The space refuses the release, and the dry run says so. |
| | A whole restore without the old secret did not notice that it could not open prefixes' secrets. | It refuses. |
| | The prefix `''` could be released to, but not listed, ended or given a secret. | A query may give an empty prefix. |
| | `--percent NaN` meant all spaces. | It is refused. |
| | The dry run overlooked a renamed `streamTo`. | It names those requests. |
| | Reading a derived value begins a space, which the manual did not say. | It does now. |
| Requests | A stream went on after its program had lost the right to the request. For a paused or renamed handler it listed ten failures a second, and then replied 200. | The next part ends the request with an error, and closes the connection. |
| | Streamed bytes that were not text became U+FFFD, with a reply of 200. | They end the request with an error. |
| Traces | A request that was to be retried showed as `failed`, a fired timer as `due`, and a stream's parts used up the 1,000 hops. | It is `pending`, the timer gives way to its send, and parts beyond ten are only counted. |
| Feeds | The manual promised a `user` for a change that a send from another space had made. | The manual is corrected. |
| | An empty cursor began again with the state and no reset. | The clients refuse it. Over HTTP it still counts as none. |

Few of these were in the engine. Most lay where two features meet, or on the way back from an error, which an author's own tests had no reason to take.

## What held

- **Feeds.** Six consumers (with small pages, two parts, a late start, and one that slept far beyond `--keep 2s`) followed 30 spaces for a minute, through 7 killed nodes, 12 deleted names, restores and 7 rollouts. Each ended equal to the exports, and saw no seq go back. Cursors that were cut, quoted, or of another feed or part were refused.
- **Rights.** Over 30 routes were called with a space's strongest token, another space's and a feed's, and 12 with a provider's that claimed to be the admin. None gave more than the manual says. A deleted name's next tenant got no trace of the last, and its keys were new.
- **Secrets.** One that was dripped in pieces of three bytes stayed hidden, plain, escaped, in Base64 and hexadecimal, and in UTF-16, and so did one in gzip. No secret, secret URL, payload, query or user was in the OTLP export, and no prefix's secret in a backup or data folder.
- **A full disk,** a tmpfs of 400 MiB. Rollbacks, feeds, and retrying and dismissing worked. Releases and batches were refused, and a release worked once there was room.
- **Bad input.** 22 odd options of requests, and files in UTF-16, Latin-1, gzip and with CRLF, each gave the clean result or named the cause.

| Size | Time |
|---|---|
| 2,000 new spaces under a release, each with a batch | 1.8 s |
| A release, trial or rollback of those | 1.1 to 1.3 s |
| A feed's state of 202,000 documents, by the command, npm and Python | 0.9, 0.9 and 1.3 s (`export` took 0.7 s) |
| `post --events` with 200,000 keyed lines, and again | 4.1 and 1.7 s |
| A streamed answer of 30 MiB, with a secret | 2.0 s |
| 300 requests at `perSecond: 100`, and 1,000 at 1,000 | 3.0 and 1.0 s |
| 300 requests with `atOnce: 1` | 3.8 s, before a wait between them was removed |
| 300 requests a second apart, in the test kit | 0.9 s |

## Mended afterwards

| Find | Outcome |
|---|---|
| An empty `after=` over HTTP began again without a reset. | It gets 400. The command, the npm package and the lab all sent it for their first page, so each had hidden it. |
| A space with a hotfix counted as having its release. | Its record names the programs that it has replaced or removed, and it is counted as `patched`. To compare the programs at each count (*reasoned*) would read 90,000 rows five times a second during a rollout. |
| A rollback set the bad release's failures to 0. | A space keeps a small row with the range of numbers and the count of each earlier release's failures. The old figure was an estimate from two numbers, which was also wrong once new failures were dismissed beside old ones. The counts are not in the release's record, since a step of 250 retries would write its configs 250 times. |
| Failures were retried space by space. | `failures retry --all --prefix` takes 16 spaces at a time. The console's count leads to the spaces. |
| A trace in the test kit mixed two clocks. | Stamping its notes with the test's time was not enough: that moves on before a commit ends, and a timer's run then took a day. A step there now ends when it is judged. |
| `advance` did not wait for a rollout. | It does, but not for a space that has refused. |
| A request that was given up had no error in its trace, and listed ones had no key or limit. | They have. |
| `changes` during an interrupted restore, and a dry run on a full disk, spoke of a write that may have taken effect. | No `GET` does. A dry run has no key, and gives its reason after 5 s. |
| A restore's error named `.releases`. The console's history had codes. | Both have words. The node now makes the history's sentences, for the command too. |
| A change of settings that is repeated without a key can undo a later one. | Nothing was changed: the command and the npm package give each a key, and Python and the console make none. Over plain HTTP the key is the caller's, as for any write. |
| Giving up the library's shard was untested. | It did what the manual says: events fail with `load_failed` until the project is deployed again. |

## What is left

- A request that is given up has its last status in the error's message and in its trace, but in no field of the reply.

Not tried: splits under a feed, a real collector or hosted provider, upgrades, and any load near the targets.
