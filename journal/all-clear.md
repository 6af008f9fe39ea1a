# One all-clear

An operator takes the next node away when told that it is safe. In 1.0.0, `settled`, `/readyz`, `status`, the metrics and the deletion of set-aside data each had their own idea of that,
and independent tests destroyed a majority, or a second copy, on the word of each.

## The rule

**A replica counts only if it is on its member's disk, has caught up, and can vote now.** The owner judges that (`shard/count.go`), and the survey adds whether the node answers it too (`survey/safe.go`).

| | How the owner knows |
|---|---|
| On its disk | The node is live, on the disk that the group names. |
| Caught up | It has acknowledged all that was committed 2 s ago. A count of entries would not do: 32 are a moment of a hot shard, and a week of a quiet one. |
| Can vote | It has answered in this term, and since its node last started. A replica that is in doubt, or has lost its state, answers nothing. |

A node needs no owner to know that it is not ready. Leaders tell their commit index in every heartbeat, and a voter that lacks one of 2 s ago is behind (`core/health.go`).
After a cut or a pause it can't know what it has missed, so it goes as after a start: not ready until it has heard each leader afresh, and caught up.
Otherwise the node finds out up to a second after the owner.

Nothing in Raft or in moves goes by this rule, and no packet has changed. Reports have three new fields. An owner of 1.0.0 leaves them out, and is believed as before.

## What it leaves out

- **A replica on its way to a node** does not make that node unready. Its shard's voters are elsewhere, and every node would leave its load balancer during a rebalance.
  One that is [on its way from a node](bugs/ready-while-its-shard-moves-away.md) does count there, for as long as it votes.
- **A forced recovery** still asks only whether a majority of disks is there. A shard that is merely behind must never be taken for lost.
- **A node's readiness is about its own replicas.** Only `status` and `settled` say that no other node is down.

The search for damage is [part of the all-clear](bugs/ready-with-a-store-unchecked.md), but not of the count: a node that searches serves and votes.

On a write's path the rule adds a comparison for each append and each acknowledgement. We have not measured that.
