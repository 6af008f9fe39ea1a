# token-dated-ahead

**State.** Fixed, and so is [its remnant](replacement-dated-ahead.md).

**Found by** an independent test of access, after 1.0.0.

**How it showed.** A token is issued on a machine whose clock is a little over five minutes fast. Its name is then revoked, which is to
end "every token that NAME has been issued so far". A few seconds later the token starts to work, and lasts 30 days.

**Cause**, by the lines of 1.0.0. A revocation covers only the tokens that are dated before it, and a token that is dated ahead starts to work when its date comes.

**Fix.** A token that was issued before the revocation, on a clock that is ten minutes fast, is byte for byte the one that is issued ten minutes later on a right clock. So no rule about dates can do.
A revocation now ends all of a name's tokens but those that say that they follow it. `token issue --replace` makes one, and notes its time beside the key. Renewals carry that time, and not their own clock's.

**Cost.** A revoked name's next token needs `--replace` however late it comes, and an issuer that lacks the note makes tokens that are refused, with that advice. `--issued-until` keeps the old way.
The list has two entries for each such name, which nodes of 1.0.0 pass on without heeding the second.

**Test.** `revokesTokensThatDoNotWorkYet` in `test`, `TestRenewalsFollowTheLastReplacement` in `cmd/waybill`, and `TestARestoreCarriesOverARevocationOfEveryDate` in `internal/control/backup`.
