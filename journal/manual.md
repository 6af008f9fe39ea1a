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
