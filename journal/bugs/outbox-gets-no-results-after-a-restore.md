# outbox-gets-no-results-after-a-restore

**State.** Fixed.

**Found by** an independent test of [the fix for erased text](erased-text-stays-in-new-images.md), which caused it.

**How it showed.** An outbox's write set a state and added to a total, and its record expired. After a restore, an older copy of the outbox got `APPLIED` with no results at all.

**Cause.** An outbox looks up an id that is past its window. If an image lacked one of that answer's states, the owner left out all its results.

**Fix.** The answer has a result for each operation. Only those of the erased states are empty, which every library could already take. An empty string would have passed for a state.

**Cost.** The erased text itself does not come back, and a caller must allow for the empty result, as [the manual](../details/backups.md#images-and-erased-records) says.

**Test.** `TestOnlyAnErasedRecordsStatesAreMissingAfterARestore` in `owner`, and `TestNewImagesLackAnErasedRecordsTextAndKeepItsOutcomes` in `test`.
