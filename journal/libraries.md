# What we assume of our libraries

Each part holds the code against a library's source. hyper's server and the WebSocket library are with
[the gateway](gateway.md#what-we-assumed-of-tokio-websockets-and-hyper).

## raft-rs, raft-engine and RocksDB

Stores twice failed to start on a kept folder, and the message was lost. So the code's assumptions were held against the
sources of raft-rs 0.7.0, raft-engine 0.4.2 and RocksDB 11.8.1.

### The lost panic

The guess had been a full disk. When it happened again, it was "memtable 0 has a hole". raft-engine moves an idle group's entries
to a second queue, and does not move the cuts that follow. Once the file with a cut is deleted, the entries come back at the next start,
and the next append does not follow on from them. We had handled revived entries beyond the last one appended, but not those
before it. Both are now dropped on opening, and the core also starts a log afresh if it ends before its own start.

### Mismatches

| We assumed | The source | Now |
|---|---|---|
| Damage in the log is cut off or reported as corruption. | raft-engine tries to cut a damaged last record off *any* file, and has opened the older ones read-only. Every start then failed with an I/O error. | Corruption: the store starts empty. |
| The same. | A file that ends early, between two records, leaves a gap, and the replay panics at every start. | The same. |
| The same. | If no gap results, nothing notices. Entries that the lost record had replaced then return in the middle of the log. | Every record repeats where its groups' entries were replaced, and a start checks those places. |
| A panic is a fit end for a failed sync. | It panics in `sync`, and again when the files are closed. Its other I/O errors print the call without the cause. | An error that names the cause. The files are never touched again. |
| All waiting batches fit in one record. | One of 2 GiB is refused. A few dozen groups behind a stuck disk could gather that. | A record ends after 64 MiB. Each is synced, because a start verifies the entries of a file's last record only. |
| raft-rs reads no entry that we have applied. | Before it campaigns, it reads all after *its* applied index, which may not pass the synced one, and panics if they are cut. This came with applying before the sync. | The log is not cut beyond that index. |
| A purge copies only idle groups' few entries. | The tenth in a row that finds a long log in the oldest files copies that too. | [Such purges are spaced out.](repair-under-load.md#the-log-copied-itself) |
| A read from a file that has become too short is an error. | It panics. | An error: those entries count as unreadable. |

The first four and the last two have tests. The other two failures were only read, not brought about.

### What held

| Library | Checked |
|---|---|
| raft-rs | The leader counts itself only for what it has synced. A sync that is reported for entries since replaced is ignored. A candidate's log must be synced when it wins, and `may_campaign` sees to it. A compacted entry leads to a request for a snapshot, which our storage declines without harm. The panics on a commit beyond the log, and on a conflict below the commit, are both guarded in `on_raft`. |
| raft-engine | A write is synced before its entries can be read. A full file is synced before the next begins, and so is the folder. Moved entries are synced before their old file is deleted, and a cleared group's tombstone moves before its new entries. |
| RocksDB | A finished file is synced, and ingestion syncs its link and the folder. A file may hold range deletions alone. A failed compaction counts as a background error, which ends our wait for it. |

### Left as it is

RocksDB's count of background errors never falls. If it recovers from one by itself, we no longer hold files back for
compaction until the next start. That costs time only.

## wasmtime

Read in 48.0.12, with no failure to go on.

### Bytes that outlived their run

The [barrier](clean-state.md) follows a bulk write with a `memory.fill` of its marks. We took the two for one step, as
they would be if the epoch were checked only at function entries and loop headers. It is also checked before every bulk
operation whose length is not a small constant. A tick that falls in a long copy is therefore noticed exactly between the copy and its marks. If that run was
then dropped, as when its time ran out, the reset missed the copy, and the machine went on to other spaces' runs.

A first test, with the real ticker, passed. One that copies more, ticks all the time and varies the slice failed at once. We know of no
way for JavaScript to read those bytes, which lay in free heap, but the argument must hold against a subverted engine.

| Option | |
|---|---|
| Mark before writing | Not built. The range is unchecked then, so the marks could land outside the table, and a write could erase its own mark. |
| Mark with plain stores | Not built. That takes a loop, whose header checks the epoch too. |
| Throw the machine away | Built, for a run that is dropped after a yield. It has had a whole slice by then, and a machine costs about ten small runs. |

### Other mismatches

| We assumed | The source | Now |
|---|---|---|
| A lack of memory shows when a machine is made. | The fiber's stack is mapped at the first call, and a refused `memory.grow` is only logged. Both became the event's outcome, `handler_threw`. | The node stops, and another runs the event. Tested under `RLIMIT_DATA`. |
| Only memory bounds the number of machines. | Each takes 4 GiB of address space, and we counted 693 mappings for a hundred. Linux's 65,530 would have run out with a `--memory` of about 16 GiB. | About 4,096 at most. A test reaches that, and counts the mappings. |
| A store that traps has written nothing. | On some processors one that straddles the memory's end writes a part first, which has no mark. | That trap also costs the machine. The test forces the trap, and writes the stray byte itself. |

### What held

Dropping a suspended call resumes its fiber with an error and unwinds it, so the store can be used again. An error from
the limiter is a trap, which the guest cannot catch. A bulk operation is not interrupted within, and its length is bounded by
the memory. The only bytes that are deserialised are the build's own.

### Left as it is

A store keeps its fiber's stack, with the pages that deep recursion touched: at most 7 MiB, which the 640 KiB that a paused
or idle machine counts for do not cover.

## reqwest, ureq and rustls

Read in reqwest 0.13.6, hyper 1.13.1, ureq 3.6.1 and rustls-pki-types 1.16.0. Each row has a test.

| We assumed | The source | Now |
|---|---|---|
| A `POST` without a body has a length of 0. | hyper sends no length, and a program may not set one. Some servers answer 411. | We set it. |
| A response's bytes are UTF-8. | Only `text()` heeds the charset and drops a byte-order mark, and it has no bound. We read chunks, so Latin-1 came out as U+FFFD. | We decode by the charset. |
| A body over the limit is final. | Our own slip: that also ended the retries after a 503 with a large error page. | The status decides. |
| A header's value may end with a line break. | It is an error of the builder, so a secret that was pasted from a file failed every request. | A secret is trimmed when it is set. |
| Any editor's PEM file will do. | A section must start its line, and other lines are skipped. A byte-order mark hid the first certificate. | Files are decoded first. |
| Building the client fails always or never. | It loads the system's certificates, and we kept that error until a restart. | The next request tries again. |

These held: reqwest follows no redirect and uses no proxy as we configure it, and by itself repeats only requests that the
protocol says were not processed. ureq's limit of 10 MB does not apply to the reader that the command uses.

## Defaults that only had a note

| Was | Now | Not chosen |
|---|---|---|
| `export` warned on standard error if its pages were of different seqs, and exited with 0. | It prints one state or fails. | Reading twice and comparing versions would serve more busy spaces, but misses a document that comes and goes between the passes. A snapshot held on the store pins its files for as long as a client likes. Neither was built. |
| A store's files, with their secrets, took the usual umask. | For the owner alone. | Changing the folder's mode fails on a volume that the node does not own. |
| `cluster up` went back to 24 hours of `--retention` unless told again. | It keeps the last. | Keeping `--allow-host` and its like too: a forgotten permission is the unsafe side there. |
| A node served plain HTTP on any address. The manual's own example did, with an admin token. | Beyond loopback it needs a certificate or `--plain-http`. | Exempting private addresses: `0.0.0.0` says nothing of its network, nor a private address of who else is on it. A certificate derived from the secret: browsers would not trust it. |
| `--machine` was the host name. Three containers on one machine held all three copies, and three clones founded a cluster with one. | It must be given, unless `--listen` is on loopback. | The kernel's boot id is right for both, but changes at each boot and tells virtual machines on one host apart. `/etc/machine-id` is cloned too. |
| An empty token, as a failed `$(tidewell token …)` leaves, meant the local admin's. An empty URL meant the local cluster. | Both are errors. | |
| `cluster remove` fell back on the nodes' own URLs, which are plain behind a proxy that ends TLS. | Only on those that are encrypted, or as plain as the one given. | |

The manual says never to start a store again that `cluster recover` was told is lost. We did so twice with both lost stores, while
the survivor was paused. They answered no read, and took the survivor's state once it was back.
