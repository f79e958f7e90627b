# Watched queries harmed each other at their bounds

**Found by** a model's review of [subscriptions](../subscriptions.md), before their release. Each was suspected by reading, and then shown by a test.

| What happened | Cause | Fix |
|---|---|---|
| A client stopped reading 260 results of 900 KB. Another user's tiny watch then ended with 429, and new ones were refused. | At the gateway's bound, the next result ended its own watch. | The result that has waited the longest is dropped, and asked for again when its watcher reads on. |
| One space's watches made an executor refuse those of all other spaces. | The room had no share for a space. | A space's own bytes count a quarter more against it. |
| With a full room, a new subscription lost all 54 of its 54 watches. | Their lingering topics filled the room against them. | A watch that needs no new topic may go a fifth further. |
| Behind costly queries, 48 of 150 watches had neither a result nor an error after a minute. | The 30 s counted from a run's start, and only eight start at once. | A topic that has been due for 30 s ends its watches with 429. |
| `reach: 2` and then `reach: 1` never gave an update at 2. | The second replaced the first. | The higher one stays. |

Ending the slowest watch would have been simpler than dropping its result, but a client that is merely behind would then lose watches.
A fixed share of the executor's room would waste most of it where one space has nearly all watches.

**Not found.** On real processes, three users watched 34 queries through 459 rounds of writes, deploys and changes of config, 148 of them in a
cluster whose nodes were killed and paused. Watches were compared with plain calls. None stayed stale, and none had another user's result or error.

**Left.** At the gateway, the watches of one result divide its size among them, so one that is left alone with it counts too little.
