# slow-node-fills-the-window

**State.** Fixed.

**Found by** changes to the engine that had nothing to do with load, and made `TestAShareOfTheSweep` fail.

**How it showed.** At 150% of capacity, goodput fell under 80% for 2 to 4 s after a crashed or paused node had come back. That was so in up to 40% of the draws of seeds 19 and 89, and CI ran one draw that happened to pass.

**Cause.** The Go library had one window for all nodes, and any node's notice halved it. Places come free as calls are answered, so in the end the calls for the slowest node had them all.
One node had 2 s of work unread in its sockets, and the others had nothing to do. When its shards went back to the node that had returned, their calls were in those sockets already, and had to be forwarded.

Beside that, a client took a ping's time in an overloaded node's queue for the round trip of its link. It then needed up to 5 s to leave a node that was paused.

**Fix.** A notice throttles only its own link (`client/session/throttle.go`). The calls for that node wait in the client, where they follow their shard, and those for other nodes pass them, as far as `MaxInFlight` goes.
Only prompt answers open a throttle again. A pong from an overloaded node measures nothing.

| `-run AShare -tags thorough -draws 31 -only '(crash\|pause) at 150'` | Goodput before, least and mean | After |
|---|--:|--:|
| Seed 19 | 76%, 83% | 82%, 88% |
| Seed 89 | 80%, 86% | 85%, 89% |

The figures before are from 16 draws. We also tried to give a returned node its shards after 0.25 s if their owner is overloaded, and to redial it at the first hint. Alone, they gained under 1%. Beside the throttle they gained 1%, and were not kept.

**Cost.** None in format or protocol.

**Test.** `client/session/throttle_test.go`.
