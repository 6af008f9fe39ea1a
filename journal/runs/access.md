# An independent test of narrow tokens and certificates

It began at 99430f71, on secured clusters of three to six processes on one machine, with four shards and no load. Each case ran one to three times.

## Narrow tokens

Nothing got past a token's scope but by the limit on ids below.

- Over HTTP and gRPC, alone and in batches: keys and operations given twice or out of order, bounded adds, follow-ups from and to claims, other names' claims, and a wider token's cursors.
- 4,000 cursors of changes, most of them edited, with good checksums. 2,025 were taken, and no page or cursor showed another key.
- Several tokens on one connection of HTTP/1.1. `TestNarrowToken` now does that for HTTP/2. The stream, stale reads and `/v1/records` were left to that test, and to reading.

**A name's own ids.** [The stated limit](../../docs/operators/access.md#narrow-tokens) is real: a key of the same shard gave an old total, and a failed condition's value. A cancel of an id 2 s ahead also made the name's next write `SUPERSEDED`.
We judge it acceptable. It shows only answers to that name's own writes, changes no record, and fails for another name or the role `read`.

**Outboxes.** Python's was killed with a wide token and opened with a narrow one: as it was, from a copy, after a restore, and after a forced recovery. No write was doubled or out of order, and none that had applied was called invalid.
The restore lost those acknowledged after its backup, as it did with a wide token. But [refused writes could hold up the others](../bugs/refused-writes-hold-up-an-outbox.md):
backlogs with 43% out of scope did not end in 100 s, so the checks after a restore and a recovery had 6%.

## Certificates

| Case | Result |
|---|---|
| The asked node is killed in `node remove` | [The certificate joined again](../bugs/removal-spares-a-certificate.md). Fixed. |
| Removing a node that has been dead since 1.1.0 | Nothing is revoked. The verb now says so, and its file can be revoked. |
| Revoking while the holder is down, or through a node that is cut off | [A sound node was cut off](../bugs/revocation-cuts-a-silent-node-off.md). Fixed. |
| A node that is cut off misses a revocation | It is named, and learns it after the cut. |
| The catalog is suspended; revoking just after three nodes joined; a node revokes its own | Held. |
| Three nodes, the asked one too, are removed at once, and their names used again; a drained node; a new disk | Held. |
| Renewal, revocation and all new keys, with one clock 30 minutes slow and one a day fast | Held. |
| An upgrade from 1.1.0 | Its revoked token stayed so, and a certificate that it had replaced was revoked by its file. 1.1.0 refused a narrow token. |
