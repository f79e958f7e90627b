# Traces without a byte on disk

**Problem.** A trial had an event take 4.9 s across three spaces, and could not find the slow hop. Outcomes have no times, and [causes](causes.md) lead only backwards. Programs' logs could be shipped only by polling each space, which dropped lines.

**Decision.** A leader's rules append a short note for each run, send, timer and request. The notes wait at the output gate with the answers, and then go into a ring in the node's memory. `tidewell trace` searches all nodes' rings, and the exporter follows its own node's.

## Where the times live

| Option | |
|---|---|
| Times, program and children in each outcome | Not built. An estimated 10 B more on each copy for a day, where [78 B are already twice the aim](what-an-event-leaves.md). |
| Walking forwards through the stored causes | Not built. It needs no bytes, but a scan of a day's outcomes for each hop, and gives no times. |
| Rows only for posts with a `traceparent` | Not built. Nobody knows beforehand which event will be slow. |
| A second ring for slow hops | Not built. A slow delivery shows only in two notes on two nodes, and a slow hop is of little use without its neighbours. |
| **A ring in memory** | Chosen. A post of the main job leaves 108 B with its effects, so 32 MiB hold 310,000: half a minute of a node at 10,000 a second, and 50 minutes at 100. |

The price is that a restart forgets. Outcomes fill the gaps: a hop without a note is looked up, which gives its status and its parent, so the later part of a chain stays attached.

A search and a lookup see different moments. A hop that finished between them was once shown as done and forgotten, though its node had just noted it. So the nodes are searched once more if a lookup finds a finished hop without a note: a leader keeps its notes before it answers.

Each note begins with 32 bits of its chain's first event, which every cause already has. So one question to all nodes finds a whole chain, however its spaces have moved or split since, and no index is kept.
The question travels through the relays that the console's traffic uses. A trace of one hop took 3 to 9 ms with empty rings, and 7 to 8 ms with a full one. One of 10,101 hops, cut to 1,000, took 23 to 29 ms.
Since every node reads its whole ring, users' traces take turns, 20 a second at each node.

## Only what has committed

Spans made in the executor would have been the obvious way, with its exact start and end. But it runs ahead of the commit, and a conflict or a failover throws runs away. So the note is made by the rule that takes the outcome, and released with its commit.
The executor's CPU time and its wait for loads ride along in the wave within a process, but not between nodes, where they would cost each event bytes. The simulator checks that no run is noted twice.

A note is lost if its leader is replaced while the entry commits. That was preferred to any note that might be false.

Ids of spans are hashes of events' ids, so no node needs to be told another's, and a sample by the trace's id keeps whole chains. A repeated post gets its span again, under the same id.

## The exporter

It uses OpenTelemetry's generated protocol types, and not its SDK. The SDK's tracer wants spans that are begun and ended in one process, and these are finished records with given ids.
The ring is its queue, so a commit only ever copies bytes. Tests decode with the same official types. No real collector was run: conda-forge and Debian have none that takes OTLP.

## Cost

Three nodes shared three cores of a busy machine, at 3,000 to 4,000 events a second. An event's CPU time in µs, over three runs in turn, was too noisy to show any of it:

| | Runs |
|---|---|
| `--trace-memory 0` | 485, 561, 488 |
| Default | 557, 558, 496 |
| `--otlp`, a sample of 1% | 574, 532, 514 |
| `--otlp`, all | 523, 527, 495 |

So these were measured directly:

| What | Cost |
|---|---|
| Default: samples in the functions that note and keep | 390 of 205,000, or 0.2%, without the copying and allocation that they call |
| Default: the rules' instructions for a post, by `event_cost` | 2,590 on top of 54,600. With postcard's own writer it was 3,560. |
| Exporting all: the exporter's thread | 13 to 14 µs an event, or 2.5%, and 900 B to the collector |

At one instruction a cycle, those 2,590 are under 1 µs, which is about half a percent of an event on a quiet machine at its peak.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Traces and logs**

The same is `GET /v1/spaces/{space}/events/{id}/trace`, `admin.trace(id)` in the [npm package](../docs/sdk.md), and the [console](../docs/console.md)'s Causes view. A chain follows [causes](../docs/usage.md#causes) through sends, timers, triggers, replies and HTTP requests.

| Part of a hop | The time |
|---|---|
| `arrival` | From the post, or the sender's commit, until the event was accepted. It grows with overload and elections. A post that took under 50 ms may lack it. |

- A timer is shown as `set` until it has become a send, and also if it was cancelled. A request is `pending` until it gets no further attempt, and each attempt is shown once it has ended.
- A trace shows up to 1,000 hops. For more, trace a later hop. Beyond ten to one stream, replies that have led to nothing, such as the parts of a streamed answer, are only counted.
- Times are kept only in the memory of the node that led the space, so they add nothing to the disk. `--trace-memory` is a 32nd of `--memory` by default, and 32 MiB hold the node's last 300,000 posts or so. A restart forgets them.
- A forgotten hop is shown with its outcome but no times, and what it led to may be missing. The command then says so.

**Traces and logs: export**

| Option | |
|---|---|
| `--otlp URL` | The collector, which as a rule listens on port 4318. The node adds `/v1/traces` and `/v1/logs`. |
| `--otlp-header NAME=VALUE` | A header, such as a key. To keep it out of the list of processes, set `OTEL_EXPORTER_OTLP_HEADERS`. |
| `--trace-sample SHARE` | The share of chains to export, which is 1 by default. A chain is exported whole or not at all. If its post has a `traceparent`, that header's flag decides. All log lines are exported. |

| Span | Lasts | Has |
|---|---|---|
| `post PROGRAM/STREAM` | From an accepted post's arrival at a node until its leader's first answer | `tidewell.event.id` |
| `run PROGRAM/STREAM` | From the event's acceptance until its commit | The same, `tidewell.wait.queue_ms`, `.load_ms` and `.commit_ms`, `tidewell.cpu_ms`, and a failure's code and message |
| `request METHOD HOST` | For one attempt | `tidewell.attempt`, `tidewell.wait.queue_ms` and `http.response.status_code` |

A post's `traceparent` puts the chain into the client's trace. The chain's requests pass that header on with the attempt's span in it.

**Only what has committed is exported.** A run that is repeated after a conflict or a failover leaves no span and no line. A node that crashes loses its last half second of them, and so may a leader that is replaced during a commit.

A slow collector delays no commit. Up to half of `--trace-memory` waits for it, for five minutes at most, and the rest is dropped. Alert on `tidewell_otlp_items_total{result="dropped"}` and `tidewell_otlp_missed_notes_total`. The node's log gives the cause.
