# What has led to an event

**Problem.** A failure three sends away from a post could not be traced to it, and a trace ended at the cluster's door.

**Decision.** The store makes the cause as it commits a run, and it travels wherever the count of hops does: in outbox rows, timers, requests and failures. It is kept with the outcome, so a
chain can be walked for as long as outcomes last. The executor adds only which run wrote each document.

| Question | Choice |
|---|---|
| Bytes | The main job has 0.4 effects for each post, and each one's cause crosses the network nearly five times. As a whole id that came to about 50 of an event's 1,600 bytes. An effect's id already has its parent's space and leadership, so rows store only the seq where that is all. A plain post stores one byte. [The measurements](usage.md#cost) include both. |
| Triggers on derived values | They begin a new chain. A value may follow from many writes of many waves, and naming one would blame the wrong user. |
| Confined programs | They get no user or trace but their own posters', and no id that names another space. The right to read a document is not the right to know who wrote it. Ids seed random numbers, which looked like a worse leak, but the seed is keyed with the cluster's secret. |
| `user` on the way back | A reply from another space has none. Keeping it at the sender would need a row for each open call. |
| A `traceparent` that is not valid | Ignored, as the W3C asks. Proxies add that header, and posts that worked must go on working. The command refuses one, since a person typed it. |
| `cause` in each look-up | Tried first. Three tests showed that a look-up had been promised to equal the post's own answer. So a post without a trace is shown without one. |

**Left out.** An outcome does not have its program and stream, so the console's chain shows ids and results only. They would add some 20 bytes to the 51 that an event keeps.
