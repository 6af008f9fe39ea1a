# wrong-names-stop-forwarding

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** The names of 20 running nodes came to lead nowhere. Three to five of them then took no write for a shard, and told clients to try another.

**Cause.** A node remembered [where a peer was](wrong-names-outlast-a-cut.md) only once it had dialed it. Two that share no shard may never have.

**Fix.** A node looks up each name in its map, one at a time, until it has an answer (`node/locate.go`). That stands for the peer's last address until the first dial. It is tried only after the name, and with the whole handshake.

**Cost.** One look-up for each pair of nodes at a start, and one every 4 s for a name that has never had an answer. It does not help if the peer has moved since, and was never dialed there.

**Test.** `TestANodeThatWasNeverDialedIsFoundWhereItsNameFirstLed` in `peer`.
