# What a confined value holds when it has no room

**Problem.** Such a value was stuck, as on a failed load: it stored nothing, and ended every job that waited for it. So a customer's value [failed the owner's runs](bugs/a-confined-value-without-room-failed-the-owners-runs.md), whatever they caught.

Only the last option was built. The others were ruled out by reading the code.

| Option | Verdict |
|---|---|
| Hand each reader the error privately, as listings did | That serves handlers and queries. The owner's derived values stay stuck, since a clean value reads only clean ones, and the error has no version. |
| Store the error, with a pseudo-input that changes when there is room | The store would take all values for current, and a holder of 0.6.0 would never compute this one again. |
| Store the error, and keep the value's stale mark | Chosen. An error of under 256 bytes counts as no growth, and every holder computes a stale value. No message or row changes. |

The value is clean in memory, so its readers are ordinary ones. It is computed again when an input changes, when one of its program's indexes catches up, when the holder asks for room again after 60 s, and by each new holder.

It can change with no write to its inputs. If room came from an import, its trigger would hear of the error and never of the value. So a followed one is also marked as stuck, and that change is a gap.

**Cost.** The old value is gone, so any new one of over 256 bytes counts as growth, even if it is smaller than the old. Triggers hear of an absence where they heard nothing. Each new holder stores the error again, under a higher version: the first test expected the same one, and saw 17 after 13.
