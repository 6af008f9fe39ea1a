# restored-old-outbox-applies-twice

**State.** Fixed.

**Found by** an independent test of the latest fixes. [An earlier fix](outbox-reissues-a-persons-cancel.md) caused it.

**How it showed.** A file of 1.0.0 was backed up while its write had an id. The new Java, Python or TypeScript library opened it, one copy was garbled, and the write applied under a second id. From the backup it applied again.

**Cause.** The first id was `SUPERSEDED`, which allows another, and a write of 1.0.0 drew a random identity each time.

**Fix.** Its tag is now the `seq` of the id that it drops, so the backup comes to the same identity, and finds the record. A write of 1.0.0 with no id in the backup can still apply again, as [the outbox's page](../../docs/clients/outbox.md) says.

**Cost.** None. Two such writes would share an identity only with the same name, key and microsecond.

**Test.** `TestOutboxesOfTheFirstRelease` in `clients/conformance`.
