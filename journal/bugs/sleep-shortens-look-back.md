# sleep-shortens-look-back

**State.** Fixed.

**Found by** an independent test of the clients, by reading, after it had shown the same in Go.

**How it showed.** A device slept during a look-up, and its Java, Python or TypeScript outbox then looked back less than half of `--keep-outcomes` for all later writes. Restored ones that were older would apply again.

**Cause.** Each `EXPIRED` halved the reach that was meant, though the `seq` had grown older in the sleep.

**Fix.** What is halved is the age that the answer's `now` gives the `seq`. That is over `--keep-outcomes`, so its half is enough, however long the look-up took.

**Cost.** None.

**Test.** `TestASlowLookUpDoesNotShortenTheLookBack` in `client/outbox`. The transcripts hold the other outboxes to the same machine.
