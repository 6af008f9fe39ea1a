# renamed-outbox-sends-nothing

**State.** Fixed.

**Found by** an independent test of the second round of fixes to the Go library.

**How it showed.** A Go outbox was opened under a new name and token. One old write was refused for ever, and new ones to its shard waited behind it.

**Cause.** Since [restored-outbox-under-another-name](restored-outbox-under-another-name.md) a queued write keeps its name, which the new token does not cover. No release had this bug.

**Fix.** With a token, `Open` refuses files whose unsettled writes are all of another name, and says which.
The other three libraries open, and go on with the writes to other shards. Those waited up to 30 s for each round, and now wait 3 s at most. Their trouble says which name a write was queued under.

**Cost.** A device must send what it has queued before it is renamed. 1.0.0 sent it under the new name, and so could not tell a restored backup.

**Test.** `TestAnOutboxTakesNoWritesBehindThoseThatItsTokenCannotSend` in `client/outbox`, and the conformance case `outbox-renamed`.
