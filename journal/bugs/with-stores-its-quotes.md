# with-stores-its-quotes

**State.** Fixed.

**Found by** an independent test of 1.4.0.

**How it showed.** `--with 'set bag/7 truck ""'` stored two quotation marks, and `set "bag 7" truck t1` wrote to the key `"bag`. `--then` did the same.

**Cause.** The forms were split at spaces, and only `move` knew of quotes, for the empty state alone.

**Fix.** `splitForm` reads the words of both flags. A word may stand in single or double quotes, and a quote that is not closed is an error. An event that only begins with a quoted word stays as it is.

**Cost.** A state or an event that is wholly in quotes loses them. To keep them, put the other kind around it.

**Test.** `TestQuotesInAFormAreUnderstoodOrRefused` in `cmd/waybill`.
