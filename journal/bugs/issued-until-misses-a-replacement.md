# issued-until-misses-a-replacement

**State.** Fixed. 1.0.0 has it for the replacement, and [a later fix](renewal-refused-after-a-replacement.md) added the renewals.

**Found by** an independent test, as a lead.

**How it showed.** A name got a token by `--replace`, and then a renewal. `token revoke --issued-until` named a time after both, and said "revoked on every node". The tokens went on writing.

**Cause.** A revocation covers the next five minutes of dates, so a replacement is dated five minutes ahead, and renewals in those minutes have its date. `--issued-until` went by dates.

**Fix.** A token that is dated ahead also says when it was `made`, and `--issued-until` adds an entry that goes by that. The entry for dates would not do: a node can't tell it from a plain revocation by 1.0.0, which a replacement must pass.
The new one is never later than the present, so a replacement still works at once. It spreads, expires, and goes through a backup as the others do.

**Cost.** One more entry for each such name, which nodes of 1.0.0 pass on unheeded. The verb takes a second longer. A replacement that 1.0.0 has issued does not say when it was made, and still goes by its date.

**Test.** `TestIssuedUntilEndsTheTokensThatWereDatedAhead` in `cmd/waybill`, and `TestARestoreCarriesOverARevocationOfTokensThatWereDatedAhead` in `internal/control/backup`.
