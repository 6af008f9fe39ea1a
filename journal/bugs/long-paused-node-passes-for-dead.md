# long-paused-node-passes-for-dead

**State.** Fixed.

**Found by** an independent test of the fix of [do-without-gives-up-a-paused-witness](do-without-gives-up-a-paused-witness.md), which left it.

**How it showed.** n1 alone had the latest write, and was paused until its peers' dials had filled its queue of connections. `do-without n1 --accept-loss` then went ahead, and the total was 40 of 80.
That was shown with a queue of 16. With Linux's 4,096 it should take an hour or two.

**Cause.** A dial that timed out counted as a dead node.

**Fix.** Of the dials that fail, only a refused one does (`catalog/dowithout.go`). That also covers a machine that is paused whole or cut off. Without `--accept-loss` the command does not dial, and says who waits.

**Cost.** A machine that is down, or whose name is gone, looks the same, so it takes `--accept-loss --anyway`. The refusal says so. `status` does not, so that the first try can tell of an accusation, which `--anyway` passes over too.

**Left.** A firewall that rejects connections makes a running node look dead.

**Test.** `TestOnlyARefusalShowsThatASilentNodeIsGone` in `internal/control/catalog`.
