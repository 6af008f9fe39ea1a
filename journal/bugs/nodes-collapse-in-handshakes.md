# nodes-collapse-in-handshakes

**State.** Fixed as far as one machine shows. It has not been tried again on a thousand nodes.

**Found by** [a run of 1,080 nodes](../runs/fleet.md#a-thousand-nodes), before 1.0.0.

**How it showed.** 64 nodes with TLS are killed, and started together on two cores. None is ready after 50 s, and they have opened 44,000 connections. Without TLS all are ready in 6 s.

**Cause.** A node gave a handshake 2 s, and began the next at once, with every peer at the same time. Once the handshakes under way needed over 2 s of the processors, nearly all were given up half done, so their number never fell.

**Fix.** A dial whose handshake ran out of time is tried again with 10 s, and a node has only four such tries under way. One that waits its turn takes a link that the peer has dialled, so hung nodes do not keep out a sound one.
The catalog's calls and those for revocations give a handshake 10 s too. It outlasts its call, and serves the next.

| Until all are ready, one run each | Before | With 10 s alone | With turns too |
|---|---|---|---|
| 64 nodes start again on two cores | none in 50 s | 21 s | 16 s |
| The same on one core | | | 53 s |
| 100 nodes are founded on three cores | none in 100 s | none in 110 s | 32 s |

Those 100 then carried 500 writes a second, with a longest wait of 0.8 s:

    waybill bench --secure --nodes 100 --shards 200 --rate 500 --scanners 250 --hubs 2 --memory 512MiB --server-cpus 24-26 --load-cpus 27

**Cost.** A cut that begins during such a second try may be noticed to have healed some seconds later. A hung node holds a turn for 10 s, so beside many of them a slow node that does not dial us waits longer.

**Test.** `TestNodeThatIsAlwaysSlowToShakeHandsIsReached` and `TestLateHandshakesTakeTurnsAndHoldUpNoNodeThatDials` in `internal/transport/peer`. The catalog's and the revocations' time has none.
