# csv-still-imports-wrong-rows

**State.** Fixed.

**Found by** an independent test of 1.4.0. A review added the file that was cut short, and the footer.

**How it showed.** Each of these files was imported with success, and an import can't be undone.

| The file | What was stored | Now |
|---|---|---|
| It was cut short within its last cell. | 40 in the place of 4000 | A last line without a line break is refused, unless `--no-final-newline` vouches for it. |
| A record's rows have `infinity`, and then a date. | The date | The rows disagree, which is an error in either order. |
| An event begins with spaces, and has no quotes. | The event without them | Spaces are dropped only if the header has one after each delimiter. |
| A second header names a column differently. | The header as a record, and depots as cities | It is refused. |
| A row of totals has the label `Ergebnis`. | The money twice | It is refused, unless `--no-totals` is given. |
| Two rows stand above the footer `(5 rows)`. | Two records | The count is checked. |
| A row stands above the header, or has only dashes. | Nothing for that row | It is refused. |

**Cause.** The reader passed over whatever it knew as an ornament, and took all else for a record. Each list of ornaments was too short or too wide.

**Fix.** `importfile/doubt.go` refuses a line that is in doubt. A row that has a counter's sum over two rows or more counts as a record only if it has a state or an event, or if its key is shaped like the one above.
To refuse every such row was rejected, since `p1,100`, `p2,200`, `p3,300` is an ordinary file. The last second of the year 9999, which PostgreSQL prints as the year 10000 east of UTC, now means never too.

We ran 124 variants of two files, as spreadsheets, Windows and people save them. None was misread. Two forms with the same content are refused with their cause: a number with an exponent, and the missing last line break.

**Cost.** A whole file without a last line break needs the flag. It has the same bytes as a longer file that was cut short, so no reader can tell them apart.

**What is left.** A file that was cut exactly at the end of a row loses rows in silence, and importing the whole file then adds them. A total whose label is shaped like the keys, or that stands above its rows, is still taken for a record.

**Test.** `TestAnErrorNamesItsLine` and `TestRowsThatOnlyLookDoubtfulAreRecords` in `control/backup/importfile`.
