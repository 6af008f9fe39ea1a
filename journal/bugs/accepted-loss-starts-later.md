# accepted-loss-starts-later

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A consumer accepted a loss from `now`, got the page that listed a shard as `lost`, and read its records afresh. Writes that were acknowledged after that page never came, and nothing said so.

**Cause.** The page's cursor had no place in the shard yet, but only "the newest at the next pass". With a backlog in other shards, that pass belonged to the next request. After a `REWOUND` from the logs, all shards were so.

**Fix.** The pass that accepts a loss also finds the new place. If it can't, the shard keeps its old one and is `stuck`.

**Cost.** One more round of queries for a loss.

**Test.** `TestAllThatFollowsAnAcceptedLossComes`.
