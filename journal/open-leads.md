# Open leads

Testers and developers left these, and none has been shown twice. [Others are settled](settled-leads.md).

- A store that is still starved gets a shard back within 20 s, and sheds it again. One never shed, on a busy host.
- A repeat from Slack is known by its body. Whether that always stays the same cannot be tried without Slack.
- `cluster resume` once had to be run twice, although it had succeeded. In 100 simulated losses of power during moves, one run was always enough.
- Once, `cluster recover` found nothing to do 13 s after two deaths during a move, and a reboot of all then waited for `cluster resume`. None of 100 simulated runs did that.
  One needed a second `recover`, as the manual allows: a takeover applied a split that only its log had, and the new half had the lost members.
- The npm package takes a keyed write's `load_failed` as final unless an attempt of its own is open, which a proxy's hidden copy could belie. It also counts a full space's refusal of its bar on an aborted call as success. Both are from reading.
- In a bundle, a function that one `case` declares and another calls throws a `ReferenceError`. That is esbuild's doing, as in 0.4.0.
- Once, deleting a sender whose effects had been set aside dropped them with no `_lost` at their target. After a give-up, a timer's greeting was reported as a lost effect.
- On a host with six runnable threads for each core, writes once stopped for 18 s after a store was killed.
- `restore --space` prints a deferred change's whole payload in its "Not run" line, over 1 MB in one run.
- Beside about twenty busy loops on each core, `a_join_and_a_rolling_restart_…` failed in two runs of two: a restarted node was not ready for two minutes, while leaders changed and copies kept moving.
- A listing showed a confined derived value at version 132 while it was refused for room, and at 6 once it had its old value again. The owner's values that read it showed `limit_exceeded` too, even if they caught that.
- Sound confined programs easily fall behind steady writes, and their readers then get 503: a value of 130 ms did, and so did 21 trivial indexes at 7,000 documents a second.
- With one control follower dead and the other syncing in 600 to 800 ms, up to a fifth of `GET /v1/cluster` failed during moves.
- Three tests of `stays_away` failed at once on a host with ten runnable threads for each core, while their nodes logged nothing for 15 s and more.
- A continuous backup that starts while one clock is 40 s ahead and another store is down dates its points up to 39 s ahead, as its page allows. A recorder flagged that in two runs. If it is killed before it has dated them anew, they stay so.
- Beside a full test run, only half of 10,000 waiters for one result were answered within 40 s. Two runs under a lighter load answered all.
- Three one-core nodes at 4,000 events a second used 46 to 52% of their cores with 24 shards, and 37 to 43% at a35585d0, in one run each. The rise was spread over lanes, Raft and sockets.
- Slow founders with 25 groups kept electing while 27 nodes joined. One-core founders now begin with six shards, which avoids it in the simulator. Why the elections did not end is not known, and slow founders with more cores may still meet it.
- The simulator's judge excuses a withheld answer by any later leap of its space's seq, even one after the answer.

## From the testers of 0.7.0's limits

Each was seen once or only read, and none has been tried.

- A removed program's queued events did not fail while one of them waited for a load, and a deploy of that name got 503 meanwhile.
- After the library's shard is given up, a new release sweeps the old code from the spare copy, which a space that refuses the release still needs.
- One run reset a whole feed amid splits and losses of power. It may be the known issue, and three tries did not repeat it.
- `structuredClone` would strip an `ExactNumber` of its class.
- Behind one URL, a shared socket stays with a node that answers 429, since only a 503 retires it.
- One space's 200 large readers delayed another's read of 20 MB by 3.2 s. Under a heavy overload, some large events waited for 77 s, until it ended.
- No metric shows the budget of memory, so a slow leak of its grants would go unnoticed.
- A store that is named as lost twice gets the grace of an outage again.
- Among 500 machines, one leader stepped down because too few machines told their time, after a tenth had been lost.
