# issued-until-from-an-old-command

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** The nodes were upgraded, and the operator's own program was still 1.0.0. Its `token revoke --issued-until` said "revoked on every node", and a token from `--replace` went on writing.

**Cause.** That command sends `until` without `made`, so the nodes [went by dates alone](issued-until-misses-a-replacement.md).

**Fix.** A node takes such a request's `until` for its `made`. A restore, which must carry a list over as it is, says `dates_only` where it leaves `made` out.

**Cost.** A `restore` of 1.0.0 can't say so. In upgraded nodes it also ends a replacement that was made up to a revocation's date. Issue another.

**Test.** `TestTheIssuedUntilOfAnOldCommandEndsAReplacement` in `cmd/waybill`. `TestARestoreCarriesOverARevocationOfTokensThatWereDatedAhead` in `internal/control/backup` holds the restore to its list.
