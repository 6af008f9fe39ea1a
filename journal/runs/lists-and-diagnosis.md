# An independent test of lists and the diagnosis

It ran on 67d197b1, on real processes. All nodes and clients shared two cores of a crowded machine, so the waits are rough. No page was wrong, and no token saw what it may not.

## Lists

| Tried | Result |
|---|---|
| Five nodes for 80 s: 17 kills, 7 pauses, 15 moves and 39,000 writes, a third of them deletions | All 8,783 pages fitted a model of each key's versions. |
| A retirement, a restore, a recovery of all shards | Refused, and then whole. The refusal takes 4 s, and did not mention a restore. |
| 50,000 deletions; 150,000 expiries | Only the live records were left. |
| 38 odd keys, each also as `after`; pages of 1 MiB | Right over HTTP and gRPC, and in Java, Python, TypeScript, `list` (Go's library) and `export`. |
| A narrow token, with 14 queries | Nothing outside its prefix, in a page, a `next` or an error. |
| Control characters | **Fixed:** `list --json` sent U+009B and U+202E to the terminal. |
| One token with 600 lists open | **Fixed:** another's page took 2,026 ms in place of 19, and 2 of 8 were refused. It now takes 105 ms, or 802 beside 8,000 writes a second, and none of 159 was refused. |
| A page of 200, among 50,000 records in 64 shards | 8 to 14 ms in TypeScript, 13 to 18 in Java and 12 to 14 over gRPC, at the median. |
| The same among two million in 2,000 shards, on `bench/slow-disk` | From a new place 37 to 44 ms, or 194 to 270 with the files dropped from the cache. The next three then took 60 to 153. |
| There, 5,000 writes a second beside eight listers, twice | **Writes suffer a little.** Their p99 went from 52 to 97 ms, and from 62 to 73. Lists did yield: 46 of 177 pages were refused. |

## The diagnosis

| Tried | Result |
|---|---|
| Tokens of each role, wide and narrow | Only `admin` saw it. |
| A paused node, and a dead one | Each was named as unknown, and no link was blamed. `status` took 2.3 s. |
| A key with markup and control characters, hot only through follow-ups | `status` named it, as text, with its client. Three follow-ups to it in each write show as 300%. |
| 900 MB filled at a steady pace | 79, 53, 28 and 3 s before the end, it said a minute, 53 s to a minute, 27 to 31 s, and 4 to 5 s. Just after the filling began, it said 5 minutes for 2. |
| Regions | **Fixed:** [distance](../diagnosis.md#distance) was called slow. Three zones 70 ms apart now have no fault. |

## Replaced tests

- `logOnOwnerAlone` and `TestARestoreTakesThePlaceOnlyOfAClusterThatServesNoMore`: as strict. The longer window keeps the id from expiring, and no assertion changed.
- `TestARebuildFollowsTwoThatWereCutShort`: stricter on the rule, as the script passed if it lost its race, or if either node rebuilt. It kills no real process. The script passes too.
- `TestTheListOfRefusedFollowUpsPassesOverADeadShard`: stricter on what is said, but it lacks the script's limit of 15 s. The script passes too. Neither checks that the other shards' lists are printed.
