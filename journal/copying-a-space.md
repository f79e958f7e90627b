# Copying a space

An export, imported into a new space with the same programs, went wrong in two ways. With the template, three old tasks and three
new ones left four: ids came from `event.seq`, which starts anew. And the import fired `onChange`, so a total that the file already
held was added up again.

## Ids

| Option | |
|---|---|
| A UUID, with or without the time before it | Loses the order of arrival. Effects that are delivered together have the same time. |
| A counter document | An export of one prefix leaves it behind, and in a space that has old ids it starts below them. |
| One more than the last id | Gives a deleted id out again. |
| That number, then a UUID | Chosen. It is in order, follows old ids, and is safe when two spaces are merged. It costs a listing of one. |

## Triggers

Neither default is safe: an export wants them skipped, and new data wants them run. So the import asks, but only if it must, and
before it writes anything.

Finding out from the list of programs needs `deploy`, which an importer may lack. A dry run of each commit sends the file twice,
and lets a token that may only write test guesses at a value. `POST triggers` takes only ids, and the command compares the values
of those that match, with its own right to read.

Skipping needs `deploy`, or any writer could hide from a program that audits or enforces something.

Triggers on derived values fire later, in a wave, which does not say what caused a change. Carrying a mark through the executor's
graph and its stored stale marks would be exact, and was not built. Muting until the values are current again would swallow the
changes of real writes. The header has one bit instead: nothing but skipping commits has happened since derived values were last
current. Any other write clears it, so a real change always fires, at worst together with the import's. A skipping commit waits, by
a 503, for the wave that follows a deploy; otherwise a deploy and an import straight after it would race.

For the same lack of causes, any changed document counts as able to fire a trigger on a derived value. That asks too often, never too seldom.

The size of a commit's events depends on the documents that it replaces and on the number of triggers, and the command sees
neither: 20 one-byte values over documents of 500 KB under four triggers make 40 MB. So it does not estimate. It halves a batch that is refused.

## A space's own config

A project's deploy sent its config to every space, `{}` if the file had none. Never replacing a config would stop the file's changes
from arriving, and keeping only a config that the file leaves out would not help the template, which has one. So it is a three-way
merge, on whole values: the program's `annotation` holds hashes of what the project last sent, and what differs from that is the
space's. The command reads, decides, and writes under `If-Match`, so the store knows nothing of projects. Merging by key would let a
new key reach such a space, but a config is any JSON, and half of each may suit neither; the command says what it kept instead.

## What export and import do

`tidewell export [--prefix P]` prints a space's documents as JSON Lines of `{ "id", "value" }`, and fails for a space that was never written or, given the admin's token, is deleted. They are one state of the space: it reads a [snapshot](../docs/http-api.md#documents) into a temporary file, and then prints that. It starts again if the store that keeps the snapshot fails, and after three attempts prints nothing. `--no-snapshot` needs no file, and prints pages from different moments.

`tidewell import FILE` takes that, a JSON array of the same, or [other tools' records](../docs/cli.md#plain-records-and-csv), in UTF-8 or, with a byte-order mark, UTF-16. Line ends and blank lines do not matter. It holds the file in memory and checks all of it first: a bad record or a repeated id is named by its line, and nothing is written. It then commits in batches, replacing documents that have the same ids. A batch whose `onChange` events would be too large is halved. An import that is interrupted can be run again.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Command line: import and export**

`export` prints one state of a space's documents as JSON Lines of `{ "id", "value" }`, by way of a temporary file. If it fails, as for a space that does not exist, it prints none. It holds no programs, secrets or pending work: for those, make a [backup](../docs/backups.md). A copy's seqs and versions start anew, so do not build ids from `ctx.event.seq`.

`import` checks the whole file in memory first, and writes nothing if a record is bad or an id is repeated, but names the line. It then commits in batches, which it halves if they are too large, replacing documents with the same ids. If it stops, its error gives a `--resume`, with which it goes on and writes nothing twice. Once the nodes' `--retention` has passed since its first stop, it offers one that writes all from its place. That is refused if the records before its place have changed. If the space is restored meanwhile, or its stores recover from a loss of power, it goes on only if it can read its documents back unchanged. Otherwise it offers one `--resume` that writes again from the first that differs, and one that does not. If it finds documents from before the stop deleted, it imports the rest and then fails. Starting over replaces later edits, and fires triggers for them. If the file would fire an `onChange`, you must choose `--triggers skip`, as for an export, or `--triggers run`.
