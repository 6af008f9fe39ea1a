# follow-up-outlives-erasure

**State.** Fixed. No release promised `erase-within`.

**Found by** [an independent test of the store](../runs/store.md), after 1.1.0.

**How it showed.** A record was written by follow-ups, and then erased. After 160 s, with an `erase-within` of 135, its text was still in four tables.

**Cause.** A follow-up waits in a private record of its source's shard. That is overwritten and never erased, so nothing purged its older heads.

**Fix.** A checkpoint gives a cut to each private record that may have an older head. The same run then had the text in no file after 48 s. We have not measured the cost to follow-ups.

**Test.** `TestThePastOfAPrivateRecordLeavesTheDisk` in `storage/store`.
