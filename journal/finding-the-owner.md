# Calls that did not find their owner

Twice a shard had an owner, or was a moment from one, and a node refused its calls. During a move, the search for the owner asked only nodes that did not have the shard yet:
writes waited 20 s, for the copy. And in the README's first minute, a survivor said "this node is cut off from the others" when the machine had only stalled.
Both came from taking what a node had not heard for a fact about the cluster. In the simulator the first now takes under 0.25 s, and the second is answered when the stall ends.

## An owner that dies during a move

A search asked the shard's *placement*, which is where it should be, and its last owner. Move a large shard to three other nodes and kill the owner, and none of those knows the successor.

| Option | Verdict |
|---|---|
| The catalog also lists where the shard was | Moves can be piled on each other, and the catalog would be on a write's path. |
| Ask every node | A lost zone leaves 667 shards without an owner, for 80 nodes to ask 120 about. |
| **A node that is waiting for the shard learns the leader from its messages, and any node answers from what it knows** | No new message. |
| **Each turn of a search also asks one more node, in rotation** | For when the new nodes are down too. Alone it took 0.39 s among seven nodes, and it grows with the cluster. |

Siblings: a node whose catalog is out of date searched the wrong nodes in the same way, and the rotation mends that too. A node that knew an owner's process to have ended still forwarded
to it for half a second, unless they shared a shard. Elections and the question "am I still a member" go by the group's own members, and were sound.

The simulator missed it because its snapshots arrive in milliseconds once faults stop, and it judged waits only then. A wait that ends when the copy does looked like any other.

## A survivor that said it was cut off

`TestReadme` failed twice in CI. We found that [the machine stalled whole processes](memory.md) for over a second, made that rarer, and left it there. But any machine can stall.
Pausing either survivor for a second in the simulator gives the same words every time, for two reasons:

1. **A node counted its own pause against its peers.** It woke, found every acknowledgement old, and refused the calls that had waited for it, a millisecond before the fresh ones came.
   That needs no death at all. A gap between two of a node's rounds now counts for 0.25 s at most.
2. **A known death counted as a sign of being cut off.** With one peer killed and the other paused, a node had contact with nobody. But the dead one's machine had refused a connection, so the
   network worked; and the one that was left could serve nothing alone, so "try another" was no advice. A node now says that it is cut off only if the peers that are *silent* could be a majority. Otherwise calls wait.

Real processes do the same under `SIGSTOP`: four tries of four were refused before the mend, and none after. We cannot tell from the logs of CI which of the two it was. A stall that outlasts a call's patience still gives `UNKNOWN`, as it must.

Siblings: "this node cannot reach the shard's owner", and the recall of forwarded calls, rest on the same verdict about a peer, and so got the first mend. So did elections: a follower that wakes no longer forgets its leader.

The simulator missed it because `UNKNOWN` is always an allowed answer, and its clients retry. The README's `curl` does not. The stories in `sim/routing_test.go` send each write once.
