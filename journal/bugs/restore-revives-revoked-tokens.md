# restore-revives-revoked-tokens

**State.** Fixed.

**Found by** a reading of the documents, after 1.0.0.

**How it showed.** A cluster that was restored with the old keys took every token that the old one had revoked. One line of the documents said so, and `restore` said nothing.

**Cause.** The list of revoked names is a file on each node, and no part of any shard.

**Fix.** Each manifest has the list. Before a restore sends any data, it revokes all that the latest manifest of each series names, whatever time it goes back to (`backup/revoked.go`).
What was revoked after the last cut can't be known, so it says which time that is, or that a backup of 1.0.0 has no list.

**Cost.** One more request for each cut, and the whole list in each manifest. A restore makes one request for each name. 1.0.0 passes over the new field.
In one run with 4,000 revoked names, a restore spent 69 s on them. Each manifest had 20 KB, which makes about 6 GB for a week of `--follow`. A list may have 100,000 names.
The first fix caused [revocation-ahead-blocks-restore](revocation-ahead-blocks-restore.md) and [restore-revokes-its-own-token](restore-revokes-its-own-token.md).

**Test.** `TestRevokedTokensStaySoAfterARestore` in `test`.
