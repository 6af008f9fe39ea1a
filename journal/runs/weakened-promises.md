# Promises that were weaker at 11942f21 than in 1.0.0

An independent audit of the documents listed 52, as W1 to W52. A promise that was weakened to excuse a failing run is a bug. One that pays for a right answer is not.
These verdicts are from reading the journal and the tests. The state of each bug is on its own page.

## Bugs

| | The promise | Its bug |
|---|---|---|
| W2 | One node's crash costs 0.5 s, also after another's return | It holds again, as [no voter is sidelined](../no-sidelining.md). |
| W5 | No fault makes an answer wrong | [The known issues](../../docs/known-issues.md#lost-data-and-wrong-answers) |
| W6 | No fault crashes a node | [move-waits-for-a-full-disk](../bugs/move-waits-for-a-full-disk.md) |
| W10 | An outbox's write expires only after a long absence | [revoked-token-expires-queued-write](../bugs/revoked-token-expires-queued-write.md). After a recovery or a copy, `EXPIRED` is the true answer. |
| W13 | A reused id is refused | [id-reused-on-another-shard](../bugs/id-reused-on-another-shard.md) |
| W15 | An id that a restore refused never applies | [restore-of-mended-clocks](../bugs/restore-of-mended-clocks.md) |
| W16 | An old disk catches up unasked | [old-disk-forks-from-a-fellow](../bugs/old-disk-forks-from-a-fellow.md). A copy's disk, or one from before a recovery, must not. |
| W17 | A stray copy does no harm | [rehearsed-disk-overrules-sound-nodes](../bugs/rehearsed-disk-overrules-sound-nodes.md), [running-copy-stops-real-nodes](../bugs/running-copy-stops-real-nodes.md) |
| W18 | An outbox's write needs only its own shard | [many-dead-shards-stop-sqlite-outbox](../bugs/many-dead-shards-stop-sqlite-outbox.md) |
| W22, W23 | A few clocks can't make the time leap | [cut-after-a-small-leap](../bugs/cut-after-a-small-leap.md) has what a leap can break. |
| W27 | Outcomes hold none of a record's text | [erased-text-stays-in-new-images](../bugs/erased-text-stays-in-new-images.md) |
| W28 | A trimmed history frees its room | [long-history-keeps-its-room](../bugs/long-history-keeps-its-room.md) |
| W30, W31 | The bytes of a write, and the best rate | [write-takes-more-bytes](../bugs/write-takes-more-bytes.md) |
| W34 | Goodput without room | [overload-loses-goodput](../bugs/overload-loses-goodput.md) |
| W38 | No shard moves if most nodes are slow | [full-links-cost-leases](../bugs/full-links-cost-leases.md) |
| W49 | An ended token is refused | [token-returns-after-a-long-outage](../bugs/token-returns-after-a-long-outage.md), [starting-node-trusts-own-clock](../bugs/starting-node-trusts-own-clock.md) |

## Prices of a fix

To take these back would bring back a worse bug.

| | What is weaker | What it prevents |
|---|---|---|
| W1, W20, W21 | A rebooted replica or seat waits for all its peers | [One rolled-back disk loses writes](../old-disks.md). |
| W3, W25, W40 | Under half of the nodes serve nothing and tell no time, and a recovery gives clients a new identity | [Old machines serve beside a recovery](../lineage.md). |
| W7, W14 | Outages put deadlines off, and clocks can shift an id's end | [Wrong clocks erase records early](../time.md). |
| W8 | An id in doubt gets `LOST` | [A recovery changes a result](../bugs/recovery-changes-a-result.md). |
| W11 | An outbox keeps order only within a shard | [One dead shard stops it](../bugs/outbox-waits-for-one-shard.md). |
| W19 | A write outside its token's scope ends as invalid | [One wrong key holds up its shard for ever](../access.md). |
| W29 | The list of refused follow-ups has no bound | [One token stops all follow-ups](../bugs/one-token-stops-follow-ups.md). |
| W32, W43 | `/readyz` waits for the whole search for damage, and gRPC's check does not | [A false all-clear](../bugs/ready-with-a-store-unchecked.md). |
| W33 | A lone replica's damaged log is set aside | [It is cut in silence](../bugs/lone-node-cuts-its-log-in-silence.md). |
| W35, W39 | Notices of an overload come every 1 to 3 s, and libraries wait longer in one | [The notices take most of a node](../failure-at-peak.md). |
| W37 | Names take turns, whatever their ids' age | [Backdated ids starve others](../bugs/backdated-ids-starve.md). |
| W41 | A stuck shard refuses at once | Its calls fill a client's connections. |
| W46 | `s3://` needs credentials | [Missing ones go unsaid](../bugs/s3-hangs-and-goes-anonymous.md). |
| W47 | A restore refuses more clusters | [Outcomes are forgotten](../bugs/restore-forgets-outcomes.md), or [two clusters serve](../bugs/old-cluster-serves-after-restore.md). |
| W48, W51 | A revocation needs cluster time, and a removal ends a certificate | [A token that is dated ahead](../bugs/token-dated-ahead.md) or [a removed machine](../bugs/removed-certificate-joins.md) keeps its access. |
| W50 | A token may cover a former name | [A renamed outbox sends nothing](../bugs/renamed-outbox-sends-nothing.md). |

## Choices

We found no failing run behind these.

| | |
|---|---|
| W4 | An upgrade stops all nodes, so that no code serves old programs. |
| W9 | An outbox has 1,000 ids out, as it sends batches. It can be told to have fewer. |
| W12 | Full copies are weekly. `--images-every` makes them daily. |
| W26 | `erase-within` took the place of a rewrite within seconds, which left the logs out. |
| W42 | [A prefix of keys is reserved](../batches.md), with a character that Unicode keeps out of texts. |
| W52 | There are more tests. |

## Not weaker

| | |
|---|---|
| W24 | No answer depends on a lease. The fences that depend on a clock are W15. |
| W36 | Other pages of 1.0.0 had the same waits. |
| W44 | Bad input is still tested, as by `TestRPCInflatesGzipOnlyUpToTheLimit` and `FuzzPacket`. |
| W45 | `TestOwnerCommitsAheadOfItsOwnDisk` still has the hiccup. |
