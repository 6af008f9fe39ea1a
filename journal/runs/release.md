# Tests of releases

## 1.4.0

The program and the libraries were installed outside the checkout, and used as the manual says. Everything ran on two cores of a busy machine, so no time here is a measurement.
**No write was lost or doubled.** The test's own scripts are not in the repository. The results are of commit 5efaa118, unless another is named.

### Installing 1.4.0

In a fresh clone:

    go run -C deploy/release . 1.4.0
    dpkg --install dist/1.4.0/waybill_1.4.0_amd64.deb
    pip install ./clients/python
    (cd clients/typescript && npm ci && npm pack) && npm install clients/typescript/parcelwise-waybill-1.4.0.tgz
    mvn -f clients/java install
    go mod edit -replace github.com/parcelwise/waybill=CLONE && go mod tidy

Maven and pip ran offline, with Debian's tools. The package went into a mount namespace. The libraries of aca921a3 (1.3.0) were installed in the same way.

### The main job in each language

Three nodes had TLS, narrow tokens and 64 shards. One program in each of the four languages used only the calls of 1.3.0. The four ran together, behind a proxy that broke the connection in place of 1% of its answers.

1. Each program put writes into its outbox, and was killed after about 200 puts. Each write added $40 to a parcel, appended an event, and had a follow-up for a driver's cash.
2. Each program started again on the same file, went on to 1,000 puts, and meanwhile made 400 plain writes, which it retried if they ended as unknown.
3. One node was killed during step 2, and started again 5 s later.

The check compared every result, every parcel's total, the order of every history and each driver's cash with what the program had asked for.

| Nodes | Library in step 1 | Library in step 2 | All four languages |
|---|---|---|---|
| 1.4.0 | 1.4.0 | 1.4.0 | Right |
| 1.4.0 | 1.3.0 | 1.3.0 | Right |
| 1.4.0 | 1.3.0 | 1.4.0 | Right |
| 1.4.0 | 1.4.0 | 1.3.0 | Right |
| 1.3.0 | 1.4.0 | 1.4.0 | Right |
| 1.3.0 | 1.3.0 | 1.4.0 | Right |
| 1.3.0, upgraded node by node after step 3, and finalized | 1.3.0 | 1.3.0 | Right |

Go's program was built anew for each library. Java's ran in step 2 as it had been compiled for step 1. The table was also right at ead2b29d, a draft of f519bae4. The first and third rows were right again at 0549c796.

**One earlier run failed, by a mistake in the test's program.** Java's 373rd plain write had no result, as the program had closed its outbox just before. Closing an outbox closes its client, in 1.3.0 too.
The class's comment said so, and the libraries' page now does. The program now waits for its plain writes first.

### Programs and documents of 1.3.0

The README's quick start, the first example of the three libraries' READMEs, and the billing example ran unchanged against a new `waybill dev`, with the old libraries and with the new.
Each example ran twice, and counted its $40 once. The command line of 1.3.0 read the totals.

At 4eebe202, no public name was gone or incompatible: in Go by `apidiff`, in Java by `javap`, and in Python by its signatures. TypeScript's declarations were compared only by reading.

The conformance suite of 1.3.0, with its four libraries, also ran against nodes of 1986fd92. Of its 496 cases, 489 passed.
The other seven are `another-cluster` and `restored-cluster-loses-an-address`. They fail in their last step, which expects a running client to move its write to an unrelated cluster.
That write now stays `UNKNOWN`, by [the fix for a double](../bugs/stranger-refuses-for-good.md). The changelog lists the break, and says to restart such clients.

### Old data

`TestDataAndBackupsOfOlderFormatsOpenWhole` passed its 26 cases: stopped disks, killed disks and backups of formats 2 to 9.

Two programs of format 1, e4eaa77 and the parent of 895f0e29, each ran three nodes, which were stopped once and killed once. The new program refused every directory, with `has format 1, and this program reads only 2 to 9`.
No file's bytes, mode or time changed, and the old program then served its record again.

### Code that was to go

| Search, at 4eebe202 | Found |
|---|---|
| `deadcode -test` | Nothing. Its two findings are an example, and a function that `bench/peers` calls. |
| `deadcode` without tests, against the same for aca921a3 | In the product's packages, two more functions, which tests use |
| Constants, fields and methods that nothing names | Nothing but keys of maps, methods of interfaces, and what tests use |
| Runs of six lines that this release repeats | Generated code, declarations and tests, and no logic of the product |

A review had listed three things that exist only for old programs:

| What | Verdict |
|---|---|
| The name of the peer protocol of 1.0.0 | Deleted. `TestUpgradeGoesOnWithoutADeadNode` now expects the refusal's new wording. |
| The layout of a history's cursor | Kept, as consumers have saved such cursors. |
| The wait for all nodes in an upgrade from before 1.3.0 | Kept, as [without it one mistaken restart can't be undone](../upgrades.md#the-one-upgrade-that-stops-all-nodes). |

Not run: a running systemd, containers, Kubernetes, arm64 and Android.

### Runs of all the checks

The first run of `.ci/run --all` failed in [a test of imports that was wrong](changed-tests-1.4.md#the-same-in-a-second-test). We stopped it after 33 minutes, with four stages still running.
The second failed at once, because new entries had made the known issues longer than a page may be. We stopped that run too, shortened the page, and began a third.
The third failed two tests of real nodes under the race detector, which had both passed in the first. One [assumed a quick restart](changed-tests-1.4.md#a-restart-that-outlasts-the-lease), and the other showed [an open bug](../bugs/slow-list-omits-a-gone-shard.md). We stopped it after 17 minutes.

**So no whole run of `.ci/run --all` has passed on this version, which a release needs.** It is not tagged.

## An independent test of 1.2.0

Someone who had written none of the code followed the manual. Upgrades and installs had two cores, on a machine with a load of 70 to 150, so no time here is a measurement.
**No write was lost or doubled by an upgrade, a restore or an install.** The test's own scripts are not in the repository.

### Found

| What | Now |
|---|---|
| The jar that `mvn` builds threw `VerifyError` at its first answer, on a JVM with Android's `org.json`. That of 1.1.0 did not. | Fixed: `TestJavaAsItsReadmeBuildsIt` |
| A snippet of Java's README did not compile, in 1.1.0 too. | Fixed, with the same test |
| Beside a dead node, an upgrade from 1.1.0 waits for `node do-without`. The manual said so only of 1.0.0, and left out `--accept-loss`. The suite misses this, as its old disks have new marks. | The manual is mended. |
| No page said how to depend on the Go library, that an upgrade puts deadlines off, or that it leaves a gap in `backup --follow`. | They do. |
| After most nodes were away, [a Go client's write can wait 16 s more](../bugs/outage-spends-the-resends.md). | Fixed since: 7 s |

### The scripts of earlier finds

All 127 ran at 52c63067, where 119 exited 0, and again at f980c6f0, where 116 did. An exit of 1 shows a bug, and 2 is no verdict. Nobody else has checked the changed copies.

| Script | Exits | Verdict |
|---|---|---|
| recovery-applies-a-refused-write, old-cluster-serves-after-restore | 1, 1 | Known issues. Each has its line, and its expected failure exits 1. |
| cold-start-on-fast-clocks | 1, 1 | By design the id is `EXPIRED`. A copy passes that demands its result in `original`. |
| resumed-node-sets-the-time | 1, 1 | By design the outage puts the deadline off. A copy passes that demands the record gone 28 s after it. |
| last-copy, scrub-reads-the-cache | 2, 2 | They look for `*.sst`. With `*.table` they pass. |
| sound-backup-mixes-two-histories | 2, 2 | It puts all disks back, and the nodes notice. With `node do-without --accept-loss` it passes. |
| copy-that-did-without-overrules | 2, 2 | Its real nodes stop for over a lease, and so wait. With `--window 60m` it passes, and reads the true total. |
| dead-shard-starves-resends | 0, 1 | The bug above. Alone it exited 0. |
| ttl-stops-cold-writes | 0, 1 | 26,751 of 210,000 writes had no answer in 10 s, beside some twenty other scripts. Alone it exited 0. |
| flipped-tail | 0, 2 | It did not find its text in the log, likely as a sector's checksum split that. Alone it exited 0. |
| stalled-reads-keep-owner | 0, 0 | That shows nothing, as it too looks for `*.sst`. With `*.table` a read stalls, and it passes. |

The 12 scripts with wrong clocks also ran with the newer shim of `test/known`, the two above as changed, and passed. Five that show a race passed five runs of five.

### Upgrades

Each of cf9abb2 (1.0.0) and 50b458a6 (1.1.0) ran three nodes with TLS, tokens, 64 shards and `backup --follow`, and got:

- A million writes to 100,000 parcels from eight hub servers. A tenth failed their conditions, and a tenth did two follow-ups each. 20,000 records got deadlines, of 45 s or a day.
- A revoked token, and a saved cursor of a feed.
- Four outboxes in each language, each with 20 results and 80 writes to go. A proxy lost write 21 or its answer, and the program was killed.

[The manual's steps](../../docs/operators/upgrade.md) then led to f980c6f0. A *check* looks up all million outcomes, retries a write of each parcel, and reads every record, event, deadline and follow-up.

| Step | From both versions |
|---|---|
| `waybill status`, 30 s, `waybill backup --to single`, stop all | |
| One new node starts alone, and then the old program again | It names those that it waits for. The old cluster is healthy again. |
| All start with the new program and the same flags | Healthy in 13 s, and finalized unasked. The old program is refused. |
| Half of the outboxes open with the old library, and half with the new | Each write applied once and in order, with its true result, note and follow-up. |
| A check by the old library, a restart, and a check by the new | Right. The token stays revoked, and the cursor goes on. |
| `waybill backup verify`, `waybill restore --from single`, and a check | Right. The cursor gets `REWOUND`, with its position. |
| The same for the series that the new `--follow` went on with | Right, with the outboxes' writes. |
| With 20,000 writes and n3 dead: `--upgrade-without n3`, `waybill node do-without n3 --accept-loss` | Right, also once n3 is back. The old program restores its backup. |

An earlier run, to 32443476, passed up to the restore. There the check itself was wrong, as it wanted the cursor to go on.

### Programs of 1.1.0

Its billing example, Go's examples, and the examples and snippets of the other three READMEs ran against a new `waybill dev`: with their own libraries, and unchanged with the new ones. Java's ran as compiled against the old jar.
All gave the right totals, once Java's one bad line had a variable. Of the public names that were compared, only `api.CutApplied` is gone, which no page names. TypeScript's `Outbox.trouble` is now read-only.

### Installing

In a fresh clone of 32443476, outside the checkout:

    go run -C deploy/release . 1.2.0 && (cd dist/1.2.0 && sha256sum --check SHA256SUMS)
    go install ./cmd/waybill
    pip install ./clients/python
    (cd clients/typescript && npm ci && npm pack) && npm install clients/typescript/parcelwise-waybill-1.2.0.tgz
    mvn -f clients/java install
    go mod edit -replace github.com/parcelwise/waybill=CLONE && go mod tidy
    dpkg --install waybill_1.2.0_amd64.deb

Maven and pip took their tools from Debian's packages. The package went into three mount namespaces, and each node ran with the unit's user and settings, TLS and 2,000 shards.
A scanner in each language sent 2,000 writes with a narrow token, through a proxy that broke 81 connections, and hub servers sent 200,000. Each scanner and one node were killed meanwhile. Every result, record and outcome was right.

Java's 104 conformance cases also ran with the JVM's usual `org.json` (20250517), in two parts, and none failed. At 30a3139f the upgrades, programs and package passed again, with a tenth of the writes and fewer steps.

Not run: a running systemd, containers, Kubernetes, arm64, Android, and a package of an older version.

### The final code

The server was frozen at 96a82292. There all the scripts above ran again, with the same verdicts, and the upgrades, old programs and installs passed at a smaller size.

Of 50,490 fresh seeds over all 20 families, two failed, and neither by a wrong answer. One is [open](../bugs/two-seeds-wait-too-long.md).
In the other, an owner missed its own removal. Its peers dropped its heartbeats as a stranger's, so it never stepped down. They now answer an older term's heartbeat.

That and [one more fix](../bugs/waiting-read-outlasts-its-token.md) came after the freeze. Of 9,000 more seeds of six families, two failed, which also fail without those fixes. They are on the same page.
All 351 planted bugs ran at 121362bb. One was caught only by another promise than it names, so it now names that.
