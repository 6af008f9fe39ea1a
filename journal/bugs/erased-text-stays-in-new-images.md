# erased-text-stays-in-new-images

**State.** Fixed, for what is written and erased under format 8.

**Found by** an independent test of the operator's tools.

**How it showed.** A state was set and its record erased. Images that `backup --follow` took long after still had the text, so it stayed for `keep-outcomes` longer than the manual's bound: about 22 days by default, not 15.

**Cause.** Completion records have the results of `set` and `move`, and the state that failed a condition. Each image had all that are still kept.

**Fix.** An image has an erased record's outcomes without that text (`once/erased.go`).

- An outcome that has text ends with a digest of its key, as all did already under tokens.
- Each erasure leaves a note with that digest, above the seqs of the record's writes. A later record under the same key [is told from it](restore-drops-a-live-records-results.md).
- A node that sends an image reads those notes, [in turns](image-of-many-erasures-passes-the-budget.md). It spares an outcome while that is in its window, but for half an hour at most. Old objects are now dropped every 40 minutes and not every hour, so both fit in the manual's two hours.

No outcome is dropped, so a restored shard judges every id as before. A retry carries its states, and gets its results whole. Snapshots between nodes are not revised.

We had planned to store outcomes in parts by age, and drop those before their image. That keeps the bound only while `keep-outcomes` is no longer than `--images-every`, and a part that went too soon would have an applied write called not applied.
To take the states out of all old outcomes needs no digest, but costs the look-ups of records that live.

**Cost.** Without tokens, a write that sets a state or fails a condition takes 9 more bytes and a SHA-256 of its key. An erasure logs about 40 more bytes.

After a restore, a look-up or a cancel of such a write gets [an empty result for each state](outbox-gets-no-results-after-a-restore.md), and a failed condition no longer names the state.
Numbers stay in the outcomes. Erasures from before the upgrade left no note, and writes without a token no digest, so their text goes as late as before.

**Test.** `TestNewImagesLackAnErasedRecordsTextAndKeepItsOutcomes` and `TestAnErasedRecordsTextLeavesTheFolderOfABackupThatFollows` in `test`, and `TestARetryGetsTheResultsThatAnImageLacks` in `once`.
