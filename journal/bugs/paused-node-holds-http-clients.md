# paused-node-holds-http-clients

**State.** Open. No fix was tried. No answer is wrong. It is what [dark-zone-holds-typescript](dark-zone-holds-typescript.md) has left, and 1.3.0 has it too.

**Found by** [a review of weakened promises](../runs/weakened-promises.md). The manual gave it as a condition.

**How it shows.** The node that a Python client uses is paused. The two other nodes have taken its shards over, and the client has their addresses. Its next write takes 10.02 s.
The requirements let a failover delay a write by 10 s at most, and name an owner that pauses for 20 s. By reading, Java and TypeScript wait as long. So does any of the three if its node's machine is dark behind a gateway.

A machine that is dark costs these libraries about 4 s, which keeps the requirement. The Go library pings its node, and leaves a silent one in about a second.

**Cause.** The paused node's kernel still accepts connections, so the libraries' test for a dark machine passes. HTTP has no ping, and they wait for an answer for 10 s (`_SILENCE` in Python's `link.py`).
That is as long as a node may take in an overload.

**What a fix would take.** A limit of 8 s would keep the requirement, but would add copies to a node that is overloaded. A request for `/livez` would tell the two cases apart, for a handshake at that node. Neither has been measured.

**Test.** `test/known/paused-node-holds-http-clients`, which is expected to fail.
