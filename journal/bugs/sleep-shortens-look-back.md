# sleep-shortens-look-back

**State.** Fixed.

**Found by** an independent test of the clients, by reading, after it had shown the same in Go.

**How it showed.** A device slept during a look-up, and its Java, Python or TypeScript outbox then looked back less than half of `--keep-outcomes` for all later writes. Restored ones that were older would apply again.

**Cause.** Each `EXPIRED` halved the reach that was meant, though the `seq` had grown older in the sleep.

**Fix.** At first, what was halved was the age that the id had when its answer came. Now [the owner looks through all that it keeps](old-outbox-backup.md), and nothing is halved.

**Cost.** None.

**Test.** `TestASearchAsksForAllThatIsKept` in `client/outbox`. The transcripts hold the other outboxes to the same machine.
