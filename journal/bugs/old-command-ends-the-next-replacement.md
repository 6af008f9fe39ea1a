# old-command-ends-the-next-replacement

**State.** Fixed.

**Found by** an independent test of the latest fixes. [An earlier fix](issued-until-from-an-old-command.md) caused it.

**How it showed.** A script ran 1.0.0's `token revoke --issued-until NOW` against upgraded nodes, and then `token issue --replace`. The new token was refused.

**Cause.** Tokens are dated to the second. The new verb waits a second for that, and the old one does not.

**Fix.** The node waits that second before it answers such a request, if its date is of the last five minutes, or later.

**Cost.** That second, also for each revocation so recent in a `restore` of 1.0.0.

**Test.** `TestTheIssuedUntilOfAnOldCommandEndsAReplacement` in `cmd/waybill`.
