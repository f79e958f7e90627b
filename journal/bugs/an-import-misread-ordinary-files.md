# An import misread ordinary files

**Found by** a tester of plain use. Each of these succeeded without a word.

| File | Stored | Cause |
|---|---|---|
| A stock of `1.250` beside a price of `1.234,50`, with tabs | 1.25 | Each column chose its own decimal mark. |
| `192.168.178.101`, after the advised `--decimal comma` | A number | Only the first doubtful column was named. |
| A column of only `NULL` | The string, which is truthy | A column without values was text. |
| The title `Invoice` above a column of that name | Whole lines as ids | The first row that named the id won. |
| `,name` above `ID,Idaho` | Idaho as the header | A nameless first column made the header look narrower. |

**Fix.** A file has one mark: the given one, or that on which all columns agree which prove one. The delimiter alone settles nothing. All doubtful columns are named together, and every type is printed.
A lone cell yields to a wider row that names the id, and a row's first cell always counts towards its width.

**Twins.** Under `--decimal comma`, one `2.5` made fractions of its column. `None` among booleans, `.5` and `2.5E10` made text. An id such as `NA` became `null` within its document. A plain `{ id, value, version }` is still read as a listing, but the import now says so.

**What failed.** A second tester saw a one-column file lose the records above a late `x|id`. The import now stops if rows lie between the two candidates.

**Cost.** A file whose only fractions all look like `1.234` now needs `--decimal point`. One that mixes both marks needs `--text` for one kind.

**Not done.** Settling the width from the body was considered, but a column of lists makes the wrong delimiter look wider. A column of only `NA` stays text, with a note, since that is also Namibia.
[Databases' dumps](a-dump-was-read-as-csv.md) and [rows of totals](a-row-of-sums-became-a-document.md) were mended later.

**Tests.** `ordinary_files_are_not_misread`, `the_types_are_printed_…`, and seven cases of `a_file_that_is_wrong_or_ambiguous_…`.
