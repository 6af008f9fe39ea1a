# The release that was never published

A build that followed 11942f21 called itself 1.2.0. It failed CI on [one unsteady test](ci.md), so nobody got it. Its history is lost, and its last state is commit f855dcaf.
We kept its fixes with their tests, and left out its work on speed, since 1.3.0 only fixed bugs.
Two later commits, 1f5343d6 and 7f31f5b0, also call themselves 1.2.0. Users may run those, so the changelog speaks of them, and [their data opens](../test/testdata/README.md).

**Pages that speak of "1.2.0" with a figure mean that build:** [the old store's tail](aged-tail.md), [wide merges](wide-merges.md), and the runs of [speed](runs/speed-1.2.md), [the fleets](runs/fleet-1.2.md), [the target](runs/target.md), [the promises](runs/promises-1.2.0.md) and [the release](runs/release.md#an-independent-test-of-120).
The manual has none of those figures.

## Left out

[One patch](runs/speed-left-out.patch) has it all: wider merges, agendas without pointers, pools of buffers, longer haste, the pacing of two cores, a quicker way home for scanners, and the rigs that measured those.
None was shown to raise the rate at a p99 of 50 ms.

## The bugs that it found

| State in that build | Bugs |
|---|---|
| Fixed | [copy-owns-up-to-a-laggard](bugs/copy-owns-up-to-a-laggard.md), [list-shows-an-early-deadline](bugs/list-shows-an-early-deadline.md), [laggard-puts-off-deadlines](bugs/laggard-puts-off-deadlines.md), [waiting-read-outlasts-its-token](bugs/waiting-read-outlasts-its-token.md), [word-outlives-its-disk](bugs/word-outlives-its-disk.md), [writes-wait-for-the-fastest-clock](bugs/writes-wait-for-the-fastest-clock.md), [time-entry-starves-the-sweep](bugs/time-entry-starves-the-sweep.md), [recovery-gives-up-on-starting-nodes](bugs/recovery-gives-up-on-starting-nodes.md), [readiness-flickers](bugs/readiness-flickers.md), [outage-spends-the-resends](bugs/outage-spends-the-resends.md), [heavy-loss-is-not-braided](bugs/heavy-loss-is-not-braided.md), [cold-copies-crawl](bugs/cold-copies-crawl.md) |
| Fixed in part | [copy-follows-a-spared-voter](bugs/copy-follows-a-spared-voter.md), [member-of-a-copy-wins-a-real-vote](bugs/member-of-a-copy-wins-a-real-vote.md), [lost-claim-doubles-a-follow-up](bugs/lost-claim-doubles-a-follow-up.md), [catalog-forgets-an-edit](bugs/catalog-forgets-an-edit.md), [missed-move-waits-for-old-peers](bugs/missed-move-waits-for-old-peers.md), [token-returns-after-a-long-outage](bugs/token-returns-after-a-long-outage.md), [starting-node-trusts-own-clock](bugs/starting-node-trusts-own-clock.md) |
| Open | [through-passes-a-change](bugs/through-passes-a-change.md), [expired-record-in-a-start](bugs/expired-record-in-a-start.md), [restore-forgets-revoked-certificates](bugs/restore-forgets-revoked-certificates.md), [late-time-shortens-an-outcome](bugs/late-time-shortens-an-outcome.md), [one-leap-ends-tokens-early](bugs/one-leap-ends-tokens-early.md), [returned-node-makes-no-majority](bugs/returned-node-makes-no-majority.md), [two-seeds-wait-too-long](bugs/two-seeds-wait-too-long.md), [cut-off-node-tells-an-old-time](bugs/cut-off-node-tells-an-old-time.md), [catching-up-passes-a-small-budget](bugs/catching-up-passes-a-small-budget.md), [cold-page-reads-every-table](bugs/cold-page-reads-every-table.md), [write-takes-more-bytes](bugs/write-takes-more-bytes.md) |

Three more fixes have no page of their own: [a busy key starved at an overloaded node with tokens](admission.md), a consumer waited for a node that had gone silent (`test/changes_silence_test.go`),
and entries that wait for the disk [could pass a small node's memory](aged-tail.md#what-changed).
Its fleet in three regions also saw Java's writes wait 20 s, and a backup make no cut for 47 s, when a machine rebooted with a region gone. Nobody has traced those.
