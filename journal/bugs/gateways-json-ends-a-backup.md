# gateways-json-ends-a-backup

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in its test. A gateway's 404 with an `error` in JSON passed for a node's refusal, which ends a backup.

**Cause.** Only the body's fields told the two apart.

**Fix.** A refusal of the operators' API has a header of its own. That of a token is known by its cause.

**Cost.** Behind a proxy that strips the header, a backup or a restore tries again where it should give up.

**Test.** `TestOneAddressThatLeadsElsewhereEndsNothing` in `backup`.
