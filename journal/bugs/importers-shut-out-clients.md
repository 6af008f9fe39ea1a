# importers-shut-out-clients

**State.** Fixed. No release has it.

**Found by** the simulator's seeds with [imports](../import.md). It was first taken for a fault of the test, and [an independent review](../runs/changed-tests-1.4.md) took it up again.

**How it showed.** Dozens of importers worked on nodes with tight limits. For over ten seconds a client's write got `OVERLOADED`, or waited until its id had expired. No answer was wrong.

**Cause.** The queue for admission treated an import's request like a read. Importers send again as soon as they are answered, so they filled the queue, and a write that got in waited behind all of them.

**Fix.** Imports may fill only a quarter of the queue, and go after every call that comes while they wait (`admission/allowance.go`).

Of 6,000 seeds, we ran those that have 20 files and a tight bound on pending bytes.

| Change | Seeds in which a new client can't write |
|---|--:|
| None | 26 |
| Imports go last among the calls that wait for pending bytes (not kept) | 24 |
| Imports may fill a quarter of the queue for admission | 1 |
| They also go last in that queue | 0, also in the next 6,000 |

**Cost.** While a node always has clients waiting, an import makes no progress there. If the import gives up, it can be run again.
With the quarter alone, 60,000 parcels took 4.7 and 4.4 s on three busy cores, where they had taken 4.4 and 4.3 s.

**Test.** Each seed with imports now has a new client write to each shard while the importers go on. `TestImportSeedsThatOnceFailed` fails without either half of the fix.
