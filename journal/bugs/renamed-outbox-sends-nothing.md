# renamed-outbox-sends-nothing

**State.** Fixed.

**Found by** an independent test of the second round of fixes to the Go library.

**How it showed.** A Go outbox was opened under a new name and token. One old write was refused for ever, and new ones to its shard waited behind it.

**Cause.** Since [restored-outbox-under-another-name](restored-outbox-under-another-name.md) a queued write keeps its name, which the new token does not cover. No release had this bug.

**Fix.** With a token, `Open` refuses files that have unsettled writes of another name, and says which. The other three libraries still open, and give the refusal as their trouble.

**Cost.** A device must send what it has queued before it is renamed. 1.0.0 sent it under the new name, and so could not tell a restored backup.

**Test.** `TestAnOutboxTakesNoWritesBehindThoseThatItsTokenCannotSend` in `client/outbox`.
