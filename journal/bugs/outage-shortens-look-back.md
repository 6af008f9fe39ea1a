# outage-shortens-look-back

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** A Go outbox was restored from a backup, and lost its link during its first look-up. It then applied a write again that was sent within half of `--keep-outcomes`.

**Cause.** A look-up that had waited out an outage came back `EXPIRED` for that reason. The outbox took that for the cluster's limit, halved its reach, and kept the result.

**Fix.** At first, what was halved was the age that the id had when its answer came. Now [the owner looks through all that it keeps](old-outbox-backup.md), and nothing is halved.

**Cost.** None.

**Test.** `TestASearchAsksForAllThatIsKept` in `client/outbox`.
