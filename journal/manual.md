# The manual

**The problem.** Newcomers could not follow the manual of 1.3.0, and nobody could follow its recovery pages under
pressure. It had 56 pages and 57,000 words, but length was not the fault. Each fix had added a clause, and a limit of
2,000 words for a page had squeezed the nouns out. The pages had "it" 22 times in 1,000 words, against 6 in the manuals
of etcd and TigerBeetle, and used private words such as "doubt", "word" and "mark" without explaining them.

**The choice.** Give fewer facts, and more words for each. A fact stays in the manual only if a user would act
differently for knowing it. The rest moved:

| What | Where it went |
|---|---|
| The specification of a library | [Beside the conformance suite](../clients/conformance/rules) |
| The pages on the simulator, drills, audits and benchmarks | Beside those tools |
| The two glossaries | [One glossary of the code](../internal/glossary.md). Users get [one page of concepts](../docs/concepts.md). |
| Finer rules and timings | [Requests](details/requests.md), [access](details/access.md), [load](details/load.md), [nodes](details/nodes.md) and [backups](details/backups.md), in their old words |
| Flags, causes and metrics | [A generated reference](../docs/reference). A test fails when it is out of date. |

**Repairs are tested as they are written.** `TestRepairPages` follows each procedure that has blocks of commands, on a
real cluster. A hidden comment in the page, such as `test: kill n3`, tells the test what happens to the machines. The
page thus shows only what an operator types. The old pages put the faults into their commands, so a reader saw `kill -9`
and `jq` in the middle of a recovery.

**Options that lost.**

- Editing the old pages sentence by sentence would have made them half as long again, and kept their order, which
  followed the code and not the reader's task.
- Taking the metrics from the source text would need no running node, but they are declared in three different ways. A
  node of one shard starts in under a second, so the generator scrapes one.
- One page for all commands had over 2,500 words, so there is one page for each group of `waybill --help`.

**What is not tested.** The procedures for halted nodes, forked disks and a full disk were run once by hand to get their
output. They need copies of a cluster or a mounted disk, and other tests in `test` cover their steps. The procedures for
a node that follows another catalog, and for a catalog that lacks edits, show no output. The procedures for lost keepers
and for a rehearsal on five and six nodes were also run by hand, as were the reboots beside a dead node or zone.

**The figures for sizing.** One node with 2,000 shards took 1,984,415 standard writes at 20,000 a second, and kept all
outcomes. Its folder `store` then had 223 MB and its folder `long-log` 257 MB, which is 112 and 130 bytes a write. That is
one run, and it counts a file that both folders link twice. [A model of an old store](history-reads.md) keeps 91 to 99
bytes a write, and gives the estimate of 600 bytes written.

## An independent test of the manual

A tester who had never seen Waybill read only the README and `docs`, and worked with commit 772891a8a. Loopback
addresses in one network namespace stood in for machines, and shell functions for `ssh` and `scp`. The clusters had TLS,
tokens and the default 2,000 shards. Packages, systemd, continuous backups and the libraries were not tried.

**Every task could be done from the manual alone, and no answer was wrong.**

| Task | Result |
|---|---|
| Build the program, and set up a secured cluster | The commands worked as written. |
| Write with retries | A client made from [the four rules](../docs/clients/retries.md#retrying-without-a-library) made 1,027 writes, and sent each a second time. The node that it used was killed meanwhile. The slowest write took 0.28 s. |
| Replace that node, whose directory was deleted | The first `node remove` was refused. The second took 40 s, without load, because the tester's client had failed on a fault of its own. |
| Back up, write 54 more times, lose every node, and restore | The restore took 83 s. The export with events was the same as before the backup. All 1,027 retries got their original results, and the 54 later ids got `NEVER_ARRIVED`. |
| Change two records in one write | The write applied once, and a rival write changed neither of its records. |

| Stumble | What was done |
|---|---|
| The page on installing named no version of Go, and did not say to put the program on the `PATH`. | The page says both. |
| `waybill init` succeeded with the last line `2 of 3 nodes are ready`, because it rations its lines of progress. | The command ends with `the cluster serves`. |
| The setup showed `healthy` as if that were all the output of `init` and `status`. | The page shows the last line of each. |
| `waybill node remove n3`, straight after the start of n4, said `add a node first`. The page's test waits for the new node, and the page did not. | The page and the message both say to wait. |
| The guide to repairs did not explain the lines `owners` and `long log` of `waybill status`. | The guide has a row for each. |
| With the whole cluster lost, `waybill status` first advised `waybill dev`. | The advice begins with `--addr`, and offers `dev` only for a trial. |
| The restore pointed to the whole page on setup, whose step 4 writes, and so would prevent the restore. | The page names steps 1 to 3. |
| With the old `waybill-keys`, n3 got its revoked certificate again. The restore warned that it had not revoked that one, but the page said that it repeats all earlier revocations. | The page says to make new certificates, and to revoke what the command names. |
| The restore needs the old cluster's `--shards`, and `backup verify` does not print the number. The tester had used the default. | `verify` [prints the flags](bugs/verify-omits-the-settings.md). |
| The restore's progress said that ids "are fenced", which the manual never explains. | The message uses plain words. |
| Straight after `the cluster serves`, `waybill status` said `DEGRADED: 3 of 3 nodes are not ready`. Reads worked, and the nodes were ready under two seconds later. The page's test repeats `status`, and so hid this. | The command [waits for the nodes](bugs/restore-returns-before-ready.md). |
| The page checked a restore by one record, so the tester had to invent a check of all. | The page compares an export of the backup with one of the cluster. |
| The examples of writes to several records need `waybill dev`, and did not say so. On a secured cluster, their client's name is refused too. | The page says what a secured cluster needs. |
| That page's example for the command line failed its condition, because no bag was `sealed`. | The example works on a new cluster. |
| The help for `--with` said twice that it needs "format 9", which the page of concepts does not explain. | Reported to those who were editing that help. |

The manual had 38,466 words before these changes, and 38,458 after them.

## The last edit before 1.4.0

The aim was about 25,000 words without the generated reference. **That aim is missed.** These counts are by `wc -w`, so
they include commands and the bars of tables.

| | Before | After |
|---|--:|--:|
| Concepts, guarantees and known issues | 4,323 | 4,146 |
| The pages for clients | 9,546 | 8,591 |
| The pages for operators | 10,950 | 9,693 |
| The repairs | 6,939 | 6,757 |
| **All 29 pages** | **31,758** | **29,187** |
| `ARCHITECTURE.md` | 4,236 | 3,966 |

Facts that two pages gave now stand on one. For example, the cases in which the keepers cannot help are only in the
guarantees, and the catalog's size is only in the concepts. Rare details moved to the pages in [`details`](details), under
the heading "Finer points of 1.4.0". `ARCHITECTURE.md` lost what the packages' own comments and this journal say. No
block of commands that a test runs was changed, and no step of a procedure was dropped.

**Why the edit stopped there.** Another 4,200 words could come only from these parts:

- The repairs and the setup have 7,900 words. Nearly all are steps, expected output and warnings, and `waybill status`
  can lead an operator to each repair.
- The guarantees and the known issues have 3,200 words, which are promises, their limits and open bugs. Fixing bugs is
  the way to shorten those.
- The upgrade has 1,100 words, half of them for versions before 1.3.0. Those can go when such upgrades are no longer
  supported.
- The page on modelling has 1,200 words. It could move to `examples`, but that would lower the count and leave a reader
  as much to read.
