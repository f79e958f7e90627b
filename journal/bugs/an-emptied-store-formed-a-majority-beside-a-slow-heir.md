# An emptied store formed a majority beside a slow heir

**Found by** a reading of the code, and then shown in both simulators.

**How it showed.** After a loss of power, two survivors waited for a third store, which the operator named to `cluster recover` and started empty just after the survey.
It was refilled, and acknowledged writes with the other survivor while the heir was still at work. The heir's new members then replaced both copies, and those writes were gone.

**Cause.** A takeover stopped only the heir. It [checked once](a-recovery-took-over-a-healthy-shard.md) that the others were no majority, and nothing kept them so.
The fence did not help, since an empty store passes it.

**Fix.** Once it has decided, the heir asks again, and each copy halts before it answers. The heir copies the best of those logs. A halt is a rumour of the
generation just below the heir's first: no recovery ends below a rumoured generation, and every answer passes the rumour on. So it needs no release, and a
survey already takes such copies for stranded. Before it decides, the heir also waits for any voter that it has just heard, and of equal copies a voter is now the heir.

| Option | Verdict, by reasoning |
|---|---|
| The heir answers no newcomer | The newcomer may have had its answer before the order came, and needs none from a learner. |
| The order is void if a named store has started since the survey | The heir may never hear that start. |
| Halt the others at the first question | A late order would stop a healthy group, and could not be called off. |

**Cost.** One more round trip for a takeover. If the heir restarts between the halt and its takeover, the group waits for another run of the command, even if the lost store returns.

**A halt is stored.** At first it was not, since a copy that restarts gets it back from the voters that it must ask. But nobody asks an heir that has no vote.
`a_takeover_loses_nothing_whoever_restarts_and_whenever` restarts each part of the survivors at each step, and broke the history. A halt now goes into the log with the tickets, which every answer already waited for.
Choosing only voters as heirs would not do: a learner may have the newest members.

**Tests.** Without the fix, `a_takeover_loses_nothing_to_a_refilled_store_…` loses a write, and so do 2 of 300 seeds of `run_troubled_recovery`. A first test only slowed
the heir's disk, and passed without the fix.
