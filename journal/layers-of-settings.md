# Layers of settings

Testers of 0.6.0 showed twelve ways in which a release or `restore --space` freed a confined program, brought a right back, or dropped timers and events. A review of the design found one cause.
Only the values in force were stored. Whose each was had to be guessed from a hash in the annotation, which users may overwrite, and five functions merged them, each in its own way. A restore also passed through the backup's programs with real removals.

## The rule

Each program's name has a `base` layer and the space's `own`. Releases and projects write the first, other deploys the second, and `Layers::program` gives what is in force. The row outlives the program.

| Step | What it writes |
|---|---|
| A deploy | `own`, but for the values that a project's marks name. `null` lifts a bound in both layers. |
| A release | `base`. A bound that it leaves out stays if a project set it, or if the inherited one is not narrower. But a space that has skipped a release which named the bound catches up. |
| A rollback | `base`, as a release does, but it may widen what the same prefix's releases have set. |
| A restore | The backup's `own`, narrowed by what is in force. For a program outside the release in force also its code and `base`, narrowed likewise. |

A prefix has a `Lineage` beside its rollout, since the released layout of a release cannot grow. It says which bounds its releases left out, what the programs had that are no longer in force for all, and when the prefix was last ended.

## Options

Those marked *reasoned* were not built.

| Question | Options |
|---|---|
| How a project names its layer | A new field in the deploy (*reasoned*) would let the command drop its read. But 0.6.0's nodes refuse unknown fields, so the command would need both ways. **The marks stay** as the request's words. The store writes them from the layers, and the command asks for `own`. |
| Who inherits a bound that is left out | The space alone (*reasoned*) leaves new spaces free, and one that has missed a narrowing release wide. The gateway alone cannot see a project's bound in one space. **Both do.** |
| What a rollback leaves out | At first nothing, which freed programs. Guessing from a missing value (*reasoned*) cannot tell a named bound from an inherited one. A list for each release (*reasoned*) could fill the settings. **The last 16 changes of that list are kept,** and older releases get the guess. |
| What a trial hands down | At first all. What both releases allow (*reasoned*) leaves no rights if the trial exchanged them. **Only a narrower bound.** |
| After `--end` | An ended prefix that hides all shorter ones (*reasoned*) would silently stop the releases of spaces that 0.6.0 has already moved, with no way back. **Its spaces skip the releases in force at the end,** and take the next. |
| A first release over a program of that name | It replaced any. Now only a project's, or one with its source. That costs those who deployed by a loop one more deploy. |
| A webhook for an unused name | A 503 (*reasoned*) would be retried until the provider gave up. **A genuine one begins the space.** Whoever has a copy of a delivery can so begin spaces, as they could already send it to all that exist. |
| Before `finalize` | The same rules run, and `format/old/layers.rs` reads and writes the layers as marks. An annotation or a removal still loses whose a setting is. |

## What the generated test found

`store/tests/shard/layers.rs` mixes deploys, removals, timers, releases, trials, rollbacks, ends and restores. While the rule was built it ran thousands of seeds, and four of them showed wrong guesses:

- A program that came back in a release took the bound that the release had inherited, though the space had missed the release that named it.
- Leaving a trial for a shorter prefix was taken for a rollback, and so lifted a bound. It now keeps it, which may leave old code with the trial's rights until a release names them.
- Before `finalize`, the settings that waited for a rollback hid those of a later program of that name.
- An empty config counted as the space's own under a release whose config is no object.

It let every rollback widen, and every release after a trial for other spaces, so a tester found both faults by hand. Now it allows neither.

`tidewell-lab sim --put-back` restores single spaces under faults and splits, beside releases, spaces' own confinement, timers and a feed. It takes the command's steps itself, since the command blocks on HTTP. It has no trials, rollbacks or ends.

## Cost

One more row for each program of a release or project in each space, with a copy of its settings. One more read for `GET` of a program, and one more of the library's list for a release. Nothing on the path of an event. None of this was timed.

The notes of a removed program stay, since they also tell its pending work that it has no rights. So do the three keys of a restore without plans, until no cluster runs version 6.
