# Events stood still under strain

**Found by** the simulator. In about one strained seed of 200, a program's oldest event stood still for 10 s, or a backlog drained at under ten runs a second.

| Cause | Fix |
|---|---|
| The graph and the queue alone exceeded the budget, so eviction emptied the cache at every tick and gained nothing. | After a sweep that ends above the budget, the cache may add an eighth to what was left, for a second and while work waits. |
| Code was loaded again while another run held it. | The table keeps a weak reference. |
| A job kept what it had loaded, but the derived values that it waited for did not, and nor did a withdrawn run. Each attempt was as slow as the first, and lost again. | A job that has lost inherits those documents, up to a run's limit. A withdrawn run keeps its own. |
| A derived value's loads went by the age of its own job, which is younger than all that wait for it. | They go by the oldest of those. |
| Hundreds of older reads took all the room for loads. | Events and reads take turns. |
| A handler's shield lapsed in the midst of a row of loads. | It is renewed if any load of its chain has ended meanwhile, [up to a bound](one-handlers-slow-loads-stopped-its-space.md). |
| The limit on a wave's runs grew back with every wave, and runs that were dropped for a wave's size asked for a turn. | It grows only with a wave that reaches it, and such a loss asks for no turn. |

**Not taken.** Letting a handler that has lost five times put off every other handler. Its slow loads would then hold up programs that have nothing to do with it.

**What failed.** At first that eighth counted towards a shortage of memory, and every waiting run was started again. On a busy machine, `bench --fault loads` then made other spaces wait 4 to 9 s. Neither is so now, but the machine was quieter when that was measured.

**Seeds.** Before, 1 of 117 new strained seeds failed. Afterwards 250 passed. That is too few to show that none can fail.

**Cost.** The cache can stay an eighth above what cannot be evicted.

**Tests.** Those of `crates/lab/tests/scheduler/strained.rs`, one or more for each row.
