# answer-shows-under-another-key

**State.** Fixed.

**Found by** [an independent test of narrow tokens](../runs/access.md).

**How it showed.** A name had written to a record under a wide token. Its narrow token looked that id up by another key of the same shard, which it did cover, and got the record's total, or a failed condition's value.

**Cause.** The port checks the key that a request names. A completion record did not say which key it was of.

**Fix.** A recorded answer ends with 8 bytes of its key's SHA-256 (`once/key.go`). The owner takes that off each answer that it gives, and leaves only the id's fate if the request names another key.
The fingerprint would not do: a look-up lacks the operations, and its hash can be forged. To give narrow tokens no results at all would take them from every scanner's outbox.

**Outcomes without a digest.** Those from before format 7, or from before a cluster had tokens, at first went on showing their results. Nothing stored says which key such an outcome is of.
So the port now tells the owner whether a call's token is limited to prefixes, and such a call gets only the fate of that id. An outcome with text has had a digest since format 8, also without a token, and that one is checked instead.
A retry is treated like a look-up, as its fingerprint can be forged. The flag travels in a bit that older nodes ignore, so it needs no format, and holds once both the node that is asked and the owner are new.

A token can still supersede its own name's writes, as any write of that client to the shard does.

**Cost.** Under a token, each write takes a SHA-256 of its key and 9 bytes more, in the logs and for as long as its outcome is kept. A retry's answer is decoded. The effect on the rate was not measured.
A narrow token that retries one of its own writes from before tokens learns that it applied, and gets no totals.

**Test.** `TestAnAnswerShowsItsRecordOnlyUnderItsOwnKey` in `owner`. The simulator's calls all have senders, so its retries, recoveries and changes meet such records.
`TestAnAnswerWithoutAGuardShowsANarrowTokenNoOtherRecord` is there too, and `TestANarrowTokenSeesNoResultsFromBeforeTokens` in `test` asks through each of three real nodes.
