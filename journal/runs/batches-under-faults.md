# Batches under faults

An independent test, after the redesign of time and of trust in disks. Its recorder is not part of the project. It starts real nodes, records all that clients send and get back by every protocol,
and replays that on a model written from the documents. [A patch](recorder-batches.patch) has what was added: batches, lineages, `stuck` and late deadlines, and no excuse for `RESTORING`.

## The promises

| Promise | Result |
|---|---|
| An acknowledged write survives harm to a minority of disks, and any outage. | Kept |
| An id applies at most once, and has one answer, alone or in any batch. | Kept |
| A client's writes to a shard apply in order. In a batch the node sees to that, past doubles and invalid writes. | Kept |
| A strong read has every acknowledged write. | Kept |
| A write waits at most 10 s, outages aside. | Kept: 5.5 s at most, and under 2 s in all runs but two |
| A retry past the window is `EXPIRED`, and none inside it. | Kept |
| A follow-up applies once, in order. | Kept |
| An outage causes no `RESTORING`, and changes no lineage. | Kept |
| An `INVALID` in a batch has the batch's checksum, and spoils no other write. | Kept |
| `stuck` ends with its cause. | Kept: the last came 0.3 s after a fault's end |
| A record of `/v1/records` comes with its own events. | **Broken** (A), and kept after the fix |
| No record expires early. | Kept |
| Only an outage or an overload puts a deadline off, and a read shows it as it stands. | **Broken** (B, C) |

## The runs

Each had 60 to 90 s of load, and 40,000 to 141,000 applied writes. Two ran at a time, on three cores of a busy machine. Each is listed.

| Commit | Nodes | Seed | Faults | Failed by |
|---|--:|--:|---|---|
| 897ec2db | 3 | 748992 | all or most killed, stopped or paused; blackouts. No batches. | D |
| | 5 | 819057 | kill, pause, cuts, power, all killed; moves | A, C, D |
| | 3 | 757631 | rolled-back disks, lost last writes, stalls | A, C, D |
| | 4 | 114845 | cuts, flaps, loss, MTU, stop, pause; moves and drains | A, B |
| | 3 | 44196 | outages of up to 14 s | A, C |
| | 3 | 806125 | a write's last holder rolled back; old and wiped disks at an outage | A, C |
| 2080d436 | 5 | 941093 | a minority's pauses, cuts, power and stalls; moves | A |
| | 3 | 291967 | kills, pauses, cuts and outages, with outcomes kept for 25 s | A, C |
| | 3 | 234894 | overload, a kill, lossy links (waits not judged) | A |
| | 5 | 164600 | lost disks, beside kills, pauses and power, beside moves (waits not judged) | A |
| | 5 | 926226 | five replicas: a kill, pauses, cuts, rollbacks, most killed, a blackout | A, B, C |
| 4bcf97b7 | 5 | 819057 | as above | C |
| | 5 | 941093 | as above | |
| | 3 | 234894 | as above | |
| | 3 | 861117 | wiped, old and rolled-back disks, lost last writes, a kill | B |
| cbc1fbea | 3 | 947888 | thin and far links, slow syncs (waits not judged) | B |
| | 5 | 356693 | a kill, a pause, a cut, power, lost disks, a blackout; moves | C |

- **A.** [records-mix-two-histories](../bugs/records-mix-two-histories.md), in about 1% of pages. After the fix, no page was wrong in six runs.
- **B.** With no outage, deadlines were put off by 0.03 to 1.8 s, and reads showed that. A checker that allows 2 s finds only A and C in those records. `once.Advance` skips what cluster time has gained on the stopwatch, once that passes a second.
  The simulator later showed the same with no starved core: the failover costs nothing, but each return to the restarted node up to 0.3 s. A new test's bound was first guessed from three timings, and raised twice before that was measured. That is within the rules, and [retention](../../docs/clients/retention.md#how-late-a-record-can-expire) now says so.
- **C.** Up to 1.2 s after an outage, a read gave a live record with a deadline that had passed, by as much as the outage. Reads go by the time that the log has skipped, and the owner's entry
  with the skip had not committed. Such a read now waits for that entry, as a look-up does.
- **D.** The checker was wrong: it held records to their first deadline, which outages now put off on purpose. It now allows each outage's length and 3 s, and nothing for a minority's fault.
  It also wants no read after the deadline that the read shows, which is what found C. The three saved records were checked again, and not run again. Nobody else has checked this change.

The checker still fails a run for B or C. Not tried under faults: TLS, wrong clocks, recoveries and outboxes.

## By hand

All as [documented](../../docs/clients/writing.md#batches): invalid, expired and failed predecessors; doubles of an id, also with other content; one batch at three nodes at once; 1,000 and 1,001 entries; 2 MiB and a byte more;
twenty kinds of bad JSON; 13 of 32 shards dead, and healed. No token changed another name's claims, alone or in a batch, by HTTP, gRPC, the stream or a follow-up, and `export` left them out.
Sixteen full batches at once applied in order, but drew no `OVERLOADED`, nor did ten under one token. So that predecessor was not tried by hand.

A write whose predecessor in the batch has another cluster's lineage gets `STILL_OPEN` after a second, as it waits for one that is refused and leaves no record.

The drills' new probe of batches finds a planted bug, the loss of `batch.chain`, in 6 s of load.

## The replaced tests

- `many-dead-shards-silence-live-feeds`: the new tests are stricter on the node, and **weaker end to end**, as none follows a library's feeds beside many dead shards. The old script passed, once, on 2080d436.
- Dead connections that lock a name out: the new test is as strict on the node, and also keeps idle ones. It does not time a client's write, as the script did.
- `slowlink_test.go` and `http_test.go`: as strict.

## A second reader, on the check of deadlines

The old check was wrong, and the new one has three gaps. It holds a record only to its first deadline, so one could show a later deadline and go before it. It lets shown deadlines move back. And it allows for a whole outage, even the part before the deadline was set.
