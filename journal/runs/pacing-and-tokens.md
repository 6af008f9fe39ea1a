# An independent test of pacing, tokens, resends and readiness

It ran real processes at 7d6b0e76, on a crowded machine. Each figure is of one short run.

**Tokens.** Two expired and two were revoked, with connections open to three nodes. Writes on streams ended within 0.14 s, and gRPC's reads within 0.04 s.
Waiting reads took up to 1.3 s, and [can get a later event meanwhile](../bugs/waiting-read-outlasts-its-token.md).
A reading of 41675224 found no new way for an ended token to return, as the mark still only rises.

**Overload.** Three nodes shared the cores, under `waybill bench` for 6 s. No answer was wrong, and every write applied. The p99 is of 10,000 writes a second afterwards.

| Cores | Offered a second | Applied at 11942f21 | Applied now | p99 at 11942f21 | p99 now |
|---|---|---|---|---|---|
| 2 | 200,000 | 133,000 | 120,000 | 14 ms | 14 ms |
| 4 | 400,000 | 249,000 | 267,000 | 8 ms | 11 ms |

Single seconds differed by more than the builds did.

**Resends.** 200 writes, reads or waiting reads went to a shard without a majority for 56 s, with a `MaxInFlight` of 1, 4 and the default.
No client sent over 400 requests in 8 s, and none sent more as time passed. It was much the same without ae61aeee.

**Readiness.** For 22 s, 24 busy loops shared one node's core. Its `/readyz?traffic` failed after 2.8 s, and passed 1.1 s after they ended.
Between those it passed once, for 0.2 s: its replicas had caught up, and it did not yet count as lagging. That has no test.
