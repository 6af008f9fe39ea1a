# renamed-outbox-sends-nothing

**State.** Fixed, for a token that lists the former name.

**Found by** an independent test of the second round of fixes to the Go library.

**How it showed.** A Go outbox was opened under a new name and token. One old write was refused for ever, and new ones to its shard waited behind it.

**Cause.** Since [restored-outbox-under-another-name](restored-outbox-under-another-name.md) a queued write keeps its name, which the new token does not cover. No release had this bug.

**Fix.** With a token, `Open` refuses files whose unsettled writes are all of another name, and says which.
The other three libraries open, and go on with the writes to other shards. Those waited up to 30 s for each round, and now wait 3 s at most. Their trouble says which name a write was queued under.

The rest has no safe fix in a library. A file whose write was never sent is the same, byte for byte, as a backup of it that is restored after the write has applied. Only a look-up under the old name tells them apart,
and a write that has an id needs a retry or a cancel under that name. A token of another name may do none of those, and must not: it could then read and cancel any device's writes.
To send the write under the new name may double it, to drop it may lose it, and to let later writes pass it breaks their order.

So a token may list a former name (`token issue --formerly`), and then covers that name's ids and claims too. Without that, a renamed device and a stranger with its file look the same.

**Test.** The conformance cases `outbox-formerly` and `outbox-renamed`, and `TestAnOutboxTakesNoWritesBehindThoseThatItsTokenCannotSend` in `client/outbox`.
