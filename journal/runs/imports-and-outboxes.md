# An independent test of imports, failed values and outboxes with parts

A tester who wrote none of the code listed what the manual promises for these features of format 9, and tried to break each promise on the real programs.
The test found [a write that applied twice](../bugs/fast-time-hides-a-sent-write.md), which is mended in part, and [CSV files that were imported wrongly](../bugs/csv-imports-wrong-rows.md).
It began at commit 32abeebd. The last two runs of the model and the last of the outboxes were on 7fda0b9d, which has the fixes.

The scripts are in [imports-and-outboxes](imports-and-outboxes). Each takes the program in `WAYBILL`, that of 1.3.0 in `OLD`, the Python library's folder in `LIBRARY`, and its first port in `PORT`.

## The promises

| Promise | Script | What was tried | Result |
|---|---|---|---|
| A failed condition tells its operation and the stored value, also for a part. Every retry and look-up gets the same. | `model.py` | 35,785 random writes against an exact model, and 5,309 retries and look-ups. | Held |
| `order=newest` gives each kept event once, by position or by cursor. | `model.py` | 2,585 reads to the oldest event, beside trims and deletes. | Held |
| An export has every acknowledged write. An import of it, killed and run again, gives the same records and events. | `model.py` | Keys and texts with control characters and odd Unicode, another number of shards, and three killed imports in each run. | Held |
| The import of a cut has each write whole, with its parts and follow-ups. | `model.py` | 36 cuts with 66 queued lines. Each client's records had to equal its model after one of its writes. | Held |
| Changes from a time are exactly those at or after that time. | `model.py`, `edges.py` | 41 starts between faults, compared with the whole stream. Also a trimmed log, a time in the future, and a restored cluster. | Held |
| An import changes no record that exists, and names each. | `edges.py` | Writes, parts and follow-ups raced an import of 30,000 records. A restore to its middle and a second run finished a history of 60,000 events. | Held |
| A bad line changes nothing, and the import guesses nothing. | `files.py` | 50 files as Excel, PostgreSQL, MySQL, SQL Server and shells save them, and made by hand. | **Broken** by six kinds of file, now fixed |
| A token does not see a value outside its prefixes, and only an admin imports or exports. | `tokens.py` | 180 retries, batches, cancels and look-ups under four tokens, also under another key and with other parts. | Held |
| Erased text is in no node's file after `erase-within`. | `erasure.py` | States that had failed 300 conditions each, and imported keys, states and events. The search found all seven texts before. | Held |
| An outbox applies a write with parts once, and in order across shards. | `outboxes.py` | 1,200 writes that apply only in order, from files that were reopened and put back to earlier copies. A tenth of the answers were lost, and there were 14 faults. | Held |
| A backup of an outbox repeats no write after fast clocks, a restore and a recovery. | `floors.py` | See below. | **Broken** |

The five runs of the model had 41 faults under the load of ten clients: kills of one node or all, pauses, and wiped disks. Two runs began on 1.3.0, and upgraded under that load.
When the queued lines were taken out of the cuts on purpose, the model's check failed.

## Floors on real nodes

Real nodes ran an hour fast, a restore set the time back, and a recovery lost the claims. Twenty writes of 40 were queued, so the total must be 800.

| The copy that sends after the restore | Nodes | Total |
|---|---|--:|
| Has the fast floor | Format 8 | 1,600, as the known issues say |
| Has the fast floor | Format 9, writes with parts | 800 |
| Is older, and has no floor | Format 9, with parts and without | **960** |
| The same, on right clocks | Format 9 | 800 |
| The same, on fast clocks, after the fix | Format 9, with parts and without | 800 |
| The same, and the write's shard is recovered once the floor's time has come (`late`) | Format 9 | **960** |
| The same, and a second restore follows (`twice`) | Format 9 | **960** |
| Both of those, once [a floor keeps its lineage](../outbox-floors.md#a-floor-keeps-its-lineage) | Format 9 | 800 |
| With that rule, the older copy | Format 8 | 800 |
| With that rule, the copy that has the fast floor | Format 9, writes with parts | 800 |
| With that rule, the older copy on right clocks | Format 9, and nodes of 1.3.0 | 800 |

## The test of a part's text

`TestNoLockOrLateImageHoldsTheTextOfAPart` replaced a test that allowed none of a part's text anywhere in the log. The exception for the failed state is needed, as every retry must get that state.
But the new test also looked for the parts' *keys* only after a backup's censor had run. It now looks for those in the log itself again.
`TestNewImagesLackTheStateThatFailedAPart` covers real backups. No test in CI searches the nodes' files for that state, which `erasure.py` does.

## Not tried

The outboxes ran in Python only, apart from the Go outbox's own tests. Nothing here used gRPC, a destination of changes, a load above a few hundred writes a second, or a disk that fails.
Nodes of 1.3.0 refuse a start at a time with "cursor must be empty, or exactly as a page gave it", which does not tell the user to upgrade. That is left as it is.
