# An old import silenced later deploys

**Found by** a model's reading of [the barrier](../imports.md), before its release, and then on real processes. Eight seconds after an import of one unrelated document, a deploy changed a value and added a trigger on it. The trigger heard nothing. Another deploy added a followed value with a load of 6 s, and all writes waited 6 s. 0.3.0 told the change, and held no write.

**Cause.** Two rules that were each harmless alone. Any deploy that added a trigger counted as behind an import until *all* values had been current at once. And a value that nobody reads takes no turn, so under steady writes it stays stale for ever.

**Fix.** Such a deploy counts only if a skipping commit is unconsumed, or a value that it first follows is marked stale, or reads or lists one that is. The stored graph is exact about that, since each new holder resumes from it. 0.3.0 had a like walk, which missed listings. Having writers give way to every value once after each import would have ended the state too, but would let an unread value hold them up.

**A second case.** A mark does not say which commit caused it. So a newly followed value that was stale from ordinary writes still counted as behind, and the deploy's own change of it was silent. So was that change if the value really was behind, as in 0.3.0. The scheduler's oracle excused both.

| Option | Verdict |
|---|---|
| Date each mark | Not built: a reader of a stale value is marked only later, though it is as far behind. |
| Date the value | Built. One that was stored since a wave saw the last import is not behind, and is told as usual. A value that came out unchanged keeps its old version, so this cannot clear all. |
| List the rest as gaps | Built, if the deploy's old or new code derives anything. Other code computes no value, so its deploy stays silent. |

The price is a needless gap where such a deploy left the value alone. The oracle now demands the deploy's own change.

**Tests.** `a_value_that_is_behind_an_import_does_not_silence_the_deploy_that_first_follows_another`, and the five after it.
