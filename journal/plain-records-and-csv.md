# Importing other tools' files

`tidewell import` took only `{ id, value }`, which no other tool writes.

## Telling an export from plain records

`{"id": "a", "value": 1}` is either. It stays an export, as released, unless `--id` is given. Judging by the first record would have taken a whole export
for plain records after one slip such as `valeu`. So any record with `value` decides, and the others must then fit.

## Types in CSV

| Option | |
|---|---|
| All strings | Kept as `--text '*'`. As the default, a handler's `+` would join amounts. |
| Each cell by itself | Not built. Postcodes would be `"01234"` in one document and `98765` in the next. |
| Each column, from all its cells | Built. It reads the file twice. A number is checked and copied as text, so no digit is lost. |

Two files can still give one column different types, if only one has a leading zero. `--text` settles that.

A small table was saved again in 74 ways. Four results changed the design: a Unicode minus and no-break spaces between thousands made text of a column, `1,234.50` was
refused though it has one reading, and one `#DIV/0!` made text of a column without a word. Dates, currencies, `(7.25)` and a row of totals are left as they are written.

A second model's review found three files that were imported wrongly without an error. `1, "Ann"` kept its quotes. The second header of two joined files became a document.
And pandas' `0,Ann,ID` was taken for the header, as it was wider than `,name,state` and seemed to name the id. It also suspected long integers, but programs read those as `BigInt`s.

## The library

The `csv` crate and its parser, `csv-core`, accept any quotes. One stray quote in the last column swallows all later rows, and the row still has the right width.
So each quoted cell is compared with its source, which is simpler with `csv-core`, since that gives a cell at a time.

## Time

500,000 records of six fields, read and checked by an optimised build of only this code, on a loaded machine, in one run each:

| | Size | Time |
|---|---|---|
| CSV | 54 MB | 1.7 s |
| Plain JSON Lines | 83 MB | 1.7 s |
| An export | 100 MB | 1.4 s |

Committing them to three local nodes of a development build took about 4 s more. A file of four rows takes 18 ms in all.

## The rules in full

`tidewell import users.csv --id email --prefix users/` makes each record a whole document. A file is JSON Lines or a JSON array if its name ends in `.json`, `.jsonl` or `.ndjson`, and CSV if in `.csv` or `.tsv`. Any other is JSON if it starts with `{` or `[`.

`--id` names the field or column with the ids, which stays in the document: `id` or `_id` by default, in any case. It holds a string, a number or MongoDB's `{ "$oid" }`. Without this option, JSON in which any record has a field `value` is taken for an export.

CSV needs a header, and has commas, semicolons, tabs or `|` between its cells. Blank rows, and titles above the header, are passed over. A row with too few or too many cells, a second header, or a stray quote, is an error. Each column gets one type, from all its cells in that file:

`1,234.5` and `1.234,5` are numbers, and so is `1,5` between semicolons. A column that leaves a doubt, as with only `1,234`, or `1.234` between semicolons, stops the import until you give `--decimal` or `--text`.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Command line: plain records and CSV**

`tidewell import users.csv --id email --prefix users/` makes each record a document. It reads JSON Lines, a JSON array or CSV, in UTF-8, or in UTF-16 with a byte-order mark. An id may be a string, a number or MongoDB's `{ "$oid" }`. Without `--id`, JSON with a field `value` is taken for an export.

CSV needs a header, and commas, semicolons, tabs or `|` between its cells. Blank rows, and titles above the header, are skipped. A last row with an id such as `Total` is refused, unless `--text` names the ids' column.

A file with tabs may also be a database's dump, in which quotes are text, backslashes escape, and `\N` is `null`. If that would change a cell, and the file does not show which it is, give `--dialect csv` or `--dialect dump`.

| If its cells are | They become |
|---|---|
| All `true` or `false`, in any case | Booleans |
| Either, with some empty, `NULL`, `\N`, `N/A`, `#N/A`, `NaN`, `NA` or `None` | The same, with `null` for those |
| Only such words, but neither `NA` nor `None`, which may be names | `null` |
| Anything else, such as dates | Strings |

The import prints each column's type. A file has one decimal mark. Columns that leave a doubt, such as `1,234` or only the like of `1.234`, or that disagree, are all named, and stop the import until you give `--decimal` or `--text`.
