# answer-shows-under-another-key

**State.** Fixed, for writes that are made under a token from format 7 on.

**Found by** [an independent test of narrow tokens](../runs/access.md).

**How it showed.** A name had written to a record under a wide token. Its narrow token looked that id up by another key of the same shard, which it did cover, and got the record's total, or a failed condition's value.

**Cause.** The port checks the key that a request names. A completion record did not say which key it was of.

**Fix.** A recorded answer ends with 8 bytes of its key's SHA-256 (`once/key.go`). The owner takes that off each answer that it gives, and leaves only the id's fate if the request names another key.
The fingerprint would not do: a look-up lacks the operations, and its hash can be forged. To give narrow tokens no results at all would take them from every scanner's outbox.

**What stays.** Older records have no digest, and show their results until their outcomes go. So do those from before a cluster had tokens.
Nothing stored says which key such a record is of. To withhold them all from narrow tokens would take the results of their own writes from the scanners that were away during the upgrade. A token can still supersede its own name's writes, as any write of that client to the shard does.

**Cost.** Under a token, each write takes a SHA-256 of its key and 9 bytes more, in the logs and for as long as its outcome is kept. A retry's answer is decoded. The effect on the rate was not measured.

**Test.** `TestAnAnswerShowsItsRecordOnlyUnderItsOwnKey` in `owner`. The simulator's calls all have senders, so its retries, recoveries and changes meet such records.
`test/known/answer-shows-under-another-key` writes without a token, which leaves the record that older formats did, and is expected to fail.
