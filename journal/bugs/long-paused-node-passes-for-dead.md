# long-paused-node-passes-for-dead

**State.** Fixed.

**Found by** an independent test of the fix of [do-without-gives-up-a-paused-witness](do-without-gives-up-a-paused-witness.md), which left it.

**How it showed.** n1 alone had the latest write, and was paused until its peers' dials had filled its queue of connections. `do-without n1 --accept-loss` then went ahead, and the total was 40 of 80.
That was shown with a queue of 16. With Linux's 4,096 it should take an hour or two.

**Cause.** A dial that timed out counted as a dead node.

**Fix.** Of the dials that fail, only a refused one does (`catalog/dowithout.go`). That also covers a machine that is paused whole or cut off. Without `--accept-loss` the command does not dial, and says who waits.

**Cost.** A machine that is down, or whose name is gone, looks the same, so it takes `--accept-loss --anyway`. The refusal says so. `status` does not, so that the first try can tell of an accusation, which `--anyway` passes over too.

**Second fix.** A firewall that rejects connections also made a running node look dead, since the dial fails with the same error. Two more signs now tell most firewalls from a machine on which nothing listens.

- Such a machine answers with a reset, while `reject` in iptables and nftables sends an ICMP message unless it is told otherwise. On Linux the socket's queue of errors shows which came (`catalog/refusal_linux.go`).
- The clients' port must refuse too, as a rule may be only for the ports between nodes.

A dead node behind such a firewall now takes `--down`.

**What that left.** A firewall that answers every port with a reset sends the very packets that the machine sends once its node is dead, and lets none of the node's own through.
So no node can tell a paused node behind it from a dead one.

**Third fix.** The command no longer dials. A node that gives no report always takes `--down`, which the manual's procedure already gave. So a loss takes a false statement.
The probes of both earlier fixes are deleted, with their tests, and so is the question to other nodes of where a name last led.
The cost is that a script must add the flag, and that a node which is only paused is no longer described as taking connections.

**Test.** `TestRebootedNodesWaitUntilAnOperatorDoesWithoutTheDeadOne` in `test`, and `TestNobodyDoesWithoutANodeThatHangsOrHasSpokenAgainstAWaitingDisk` in `internal/control/admin`.
