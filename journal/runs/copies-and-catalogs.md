# An independent test of `detach`, moves between catalogs, and the comparison of terms

The tester wrote none of the code. The runs used 65aa639b in format 8, on one crowded machine. Each procedure was followed once, unless a row says otherwise.

## What it found

- [accepted-loss-cuts-off-nodes](../bugs/accepted-loss-cuts-off-nodes.md), which is fixed in part.
- A node that misses a rebuild and is then removed no longer stops by itself, as it did in 1.3.0. It refuses all requests, and no command moves it. The manual now says to stop it.
- A node of 1.3.0 answers `catalog rebuild` with "needs no rebuilding" while a new node stays on the old map, and its `status` says `healthy`. The manual now says to ask a node with the new program.
- With copies of two of three nodes, as in the manual's example, the rehearsal's `shard recover` finds nothing to recover, and waits for `do-without`. The manual now has that step.

## What held

| What we did | Result |
|---|---|
| We copied one of three nodes, detached it, and recovered it at new addresses beside the running original. | Both clusters ended healthy, each with its own records. |
| We rebuilt the catalog of five nodes while one was away, and ran the command again. | `status` named the node, and the command moved it. A node of 1.3.0 moved by itself. |
| We joined two catalogs, and kept the one that new nodes had joined. | All records were there. |
| We ran the removed script `copys-edits-pass-for-forgotten`. | The catalog did not take the copy's setting. |
| `waybill drill` at 500 writes a second: five upgrades from 1.3.0, and then two minutes of kills, restarts, losses of power and other faults. | Both drills passed. |

## Failover and restart

The simulator sent 100 writes in a second to one shard on three nodes, and we took the longest wait of each of 40 trials. The table has the median of those in ms, for aca921a3 and then for 65aa639b.

| Fault | Links of 1 ms | Links of 25 ms | 1 ms, with 5% loss |
|---|---|---|---|
| The owner is killed. | 16, 16 | 151, 151 | 667, 667 |
| The owner goes silent. | 935, 935 | 1035, 1035 | 953, 953 |
| The owner restarts. | 17, 17 | 144, 146 | 104, 104 |
| A follower restarts, and the owner is killed at once. | 1312, 1289 | 1410, 1425 | 1315, 1293 |
| The same, but once the follower is ready. | 259, 239 | 347, 288 | 311, 355 |
| The only running follower restarts. | 1032, 1011 | 1117, 1111 | 1034, 1012 |
| All nodes are killed. | 307, 331 | 480, 517 | 404, 425 |
| All nodes lose power. | 307, 307 | 477, 477 | 433, 433 |

Only a start of all nodes is slower on every kind of link, by 20 to 40 ms. We did not measure many shards on one node.

## The tests of the fixes

We took each of 14 rules out in turn, and ran the tests that are about it. Five were missed, and now each has a test that fails without it:

- In `shard/compare_test.go`: each run is compared anew, votes wait for the comparison, and a held request passes neither with another run nor over a closed link.
- In `catalog/gather_test.go`: an edit fails if its node has moved meanwhile. The earlier test called only the helper, and not the edit.

## The changes to earlier tests

| Test | Verdict |
|---|---|
| `TestLastRealReplicaWithstandsACopysNewMembers` | It no longer reaches `do-without`, as the fork is found first and nothing waits. Its planted bugs still play that path, with the comparison off. In the default suite, `TestCopyThatNoTermLooksBackOnKeepsItsHistory` fails if a snapshot is not withstood. |
| The planted bugs that turn the comparison off | They are as strict. We ran eleven of the bugs named `fork-*`: each mask passed alone, and each bug was caught. |
| The catalog's stories and model | They are stricter, by the rule that no edit is lost unasked. The model has no shards, so it could not show the bug above. |
| The three removed tests of the catalog | They demanded the counting and the unasked rebuild, which are gone. Other tests now demand the opposite in the same situations. |
| `test/copy_test.go` and `test/lineage_test.go` | They are stricter, as they demand a refusal where silence used to pass. |
| `test/known/copy-meets-only-new-disks` | It had lost its story in format 8, which still shows the bug. It now plays both stories. |
