# Going back to a program's previous version

**Problem.** Code was deleted with its last program, so undoing a bad deploy needed the old source and each space's old config from somewhere else.
A customer with `deploy:PREFIX` cannot even read them.

**Decision.** One more row for each program names the code, config and annotation before its last change of source or config, and counts as a use of that code.
The config is left out while it is the present one. So an `upgrade` of thousands of programs still writes no config, which is what lets it fit one commit.

| Question | Options | Choice |
|---|---|---|
| What does a second `previous` do? | Refuse; go further back; or swap again. | Swap. It is a deploy like any other, a mistaken one can be undone, and the rows are bounded. |
| Then how is a rollback of many spaces repeated after an interruption? | A key derived from the arguments would expire, and would block tomorrow's rollback. | `--prefix` needs `--from CODE`, and each write has `If-Match`. A program that has gone back no longer matches. |
| Does a change of rights or a pause count as the last deploy? | | No. Pausing a bad program is the first thing an operator does, and must not use the way back up. |
| Does the annotation go back? | `tidewell deploy` keeps hashes of the project's config there. | Yes. Otherwise the old config would pass for the space's own, and the mended deploy would leave it. |

**A leak that the first sketch had.** A customer could go back to the config that a program had before it was confined, and then deploy a source that returns `ctx.config`.
The row now says whether that version had `can`.

**Cost.** A space stores up to twice as many sources.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Usage, causes and going back: going back**

That gives a program the source, config and annotation that it had before the last change of its source or config. So does a deploy of `{ "code": "previous" }`. If the last change was only to the config, the code stays, and the command says so.

- A second rollback undoes the first, but one with `--from` is safe to repeat. That one refuses a program whose config has changed since it got that code, so deploy the old source there.
