# An independent test of the client port, links and overload

It tried [lent links](../many-nodes.md), [held packets](../failure-at-peak.md), [gathering](../packets-under-strain.md) and [braided copies](../copies.md) together, from 0848c69e on.
No write was lost or doubled, and no read was stale. Two faults in availability were found and mended. **Two of three recorded runs failed on late deadlines.**
All ran on four cores of a crowded machine, so the waits say little. Figures are from single runs.

## Finds

Both showed in the logs of one `zombie-cut`, which passed. Each cause was then reproduced by a small test, and not again with real nodes.

- **A lost handshake kept a node silent for up to 10 s.** A paused peer's kernel takes a dial, and the peer may drop that during a cut. The node then heard the peer on the peer's own link, but sent nothing until its dial ran out.
  Now a dial ends 2 s after such a link has come (`TestALostHandshakeGivesWayToTheNodesOwnLink`).
- **A woken node made a healthy one lose the time**, four times for 64 ms, and it was not ready for 2.6 s. The woken one passed on the third node's newest row, with a round trip as long as its pause, and that displaced a row that counted.
  Now it does not (`TestARowThatComesLateByAThirdNodeDisplacesNoneThatCounts`).

## Recorded runs

| Build | Faults | Verdict | The same seed at 597a1cb8 |
|---|---|---|---|
| One processor a node | cuts, short pauses, an old disk, overloads and moves | 567,474 lines break no promise | not run |
| Two, with pacing and laps forced on | a pause, cuts, stops and old disks, beside far, slow and lossy links | 76 reads showed a deadline up to 1.2 s late | 160, up to 1.6 s |
| One, with both mends | pauses of 14 s, cuts, a kill, an empty disk, an overload and a move | 83, up to 1.4 s | 121, up to 2.8 s |

Those reads were right in all else. The checker lets no minority's fault put a deadline off, and [the manual](../../docs/clients/retention.md#how-late-a-record-can-expire) allows 2 s for a restart.
With the checker's patch of that time, the third record passes and 16 reads of the second still fail. The manual named no loss for a cut, or for a transfer over a lossy link. [They have since been traced and mended](../time.md#what-befalls-a-minority), and that patch rewritten.

## What held

- **Drills on nodes of one core**, at 8,000 writes a second: 26 faults, among them `zombie`, `zombie-cut`, `false-death`, `cut-round` and `storm`, and nine with TLS. The longest wait was 2.4 s.
- **Regions with TLS**, at 6,000: `regions-lossy`, cuts, detours and two outages. The returns from those had waits of 1.5 and 3.5 s, which [still misses the aim](region-returns.md).
- **The scenario `overload`** met its targets, but two cores carried all 36,000 writes a second, so it was a mild one.
- **The simulator never sets a lap.** With one of 9 ms, and every packet held for company, 500 fresh seeds passed, and so did the other families' tests.
- **A braided copy** of over 200 MB came whole through four cuts of up to 8 s and three stalls of up to 35 s, and left no socket open. A link that began to braid while it was lent kept its order and its connection.
- **No node was called slow** with a fifth more load than its peers, at three rates up to 35,000, or with nearly all of the load.
- **Light load** has a median of 1.5 ms, as at 597a1cb8. A lone closed loop has 0.9 to 1.3 ms on the stream, HTTP and gRPC, against 0.8 to 2.9.
  With the longest delay forced on, seven kinds of closed loop had medians at most 1 ms above the older library's.

`do-without` was only read. Held packets met relapses and recoveries only in the simulator.

## Replaced tests

- `overload-leaves-requests-unanswered` with 5,400 hub servers: as strict. The old load is now an ordinary test, which holds it to the same limit.
- The simulator's model of the port: as strict. It calls the product's forecast, and has the same costs.
- The three tests of notices and turns: as strict. Three notices were 4 s.
- The drills of a region's return: stricter, as the time that is judged only grows. Their note "ready after" now includes that wait, so it never says under 15 s.
- `TestStreamCarriesBytesBothWays`: as strict about the bytes sent. It no longer sees an end, as a stream can't be half closed.
