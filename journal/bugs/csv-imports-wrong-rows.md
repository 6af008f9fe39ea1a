# csv-imports-wrong-rows

**State.** Fixed. No release has it, as [imports](../import.md) are new.

**Found by** [an independent test](../runs/imports-and-outboxes.md), with files as spreadsheets and databases save them.

**How it showed.** In each case `waybill import` reported success, and an import can't be undone.

| The file | What was imported | Now |
|---|---|---|
| Two of Excel's files in UTF-8, joined with `cat` | The second header became a record, as it begins with a byte order mark. | The header is passed over. |
| Two joined files with their columns in different orders | The header became a record, and the later rows had their states swapped. | An error names the line. |
| Lines that end with CR, and one LF anywhere in the first 64 KiB | Nothing, as the whole file passed for the header. | The first line's end decides. |
| Bad bytes in UTF-16 or under `--encoding` | Keys and values had U+FFFD in their place. | An error names the line. |
| The row of dashes that `sqlcmd` prints | A record with the key `---`. | The row is passed over. |
| The key `1E+21`, which a spreadsheet has rounded | A record with that key. | An error, as for `1.2E+21`. |

A deadline in the year 9999, which many databases use for "never", was refused as "not a time since 2020". It now means never.

The same test found that `import` and `export --events` tried nodes of 1.3.0 for two minutes, and then blamed the port. They now say at once that the nodes need an upgrade, which `test/upgrade_rolling_test.go` checks.

**What is left.** A decoder does not say which U+FFFD it has made, so a CSV file that is not in UTF-8 can't have that character. Lines of JSON in UTF-16 are not checked for it.
[More such files](csv-still-imports-wrong-rows.md) were found later.

**Test.** Rows of `TestCSVAsItIsReallySaved`, `TestAnErrorNamesItsLine` and `TestRowsOfOneKeyMakeAHistory` in `control/backup/importfile`.
