# renamed-outbox-loses-revoked-write

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A renamed device sent its backlog under a token with `--formerly`. That was revoked, and the next came after `--keep-outcomes`. Of 3,000 writes, the 64 on their way ended as `EXPIRED`, and never applied.

**Cause.** Shards made [a roll](revoked-token-expires-queued-write.md) only of the revoked name, and the ids bore the old one.

**Fix.** When a good token for writing has a former name, the list of revocations notes the pair (`revocation/former.go`). Whatever cuts the new name off then has a roll made of the old one too. No token of the old name ends.
To note it only when the token is refused would miss a device that is offline by then.

**Cost.** An entry for each pair, renewed at most twice a year, among the 100,000 that end no token. One more roll for each former name.

**Test.** `TestAQueuedWriteOutlastsARevocationOfItsDevicesNewName` in `test`, and `TestAFormerNameIsCutOffWithTheNewOneAndKeepsItsTokens` in `internal/control/revocation`.
