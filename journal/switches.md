# Switches that are off by default, and the size of the tests

Every switch doubles what must be tested, so a gain in speed is either always on or not built. Huge pages were the last to have a flag, and [lost it](memory.md#huge-pages-by-default).
The switches that are left trade one good thing for another, and only their user can choose. The code says the same beside each.

## In the program and the library

| Switch | What it gains | Why it is off | Entry |
|---|---|---|---|
| `client.Config.Direct` | A request goes straight to its owner | It takes a connection to every node | [below](#going-straight-to-the-owner) |
| `client.Config.ReportExpired` | A retry shows that the window has closed | Most programs want the outcome | [The library](library-under-hard-use.md) |
| `serve --certs`, `client.Config.TLS` | Strangers are kept out, for 9% more CPU | It needs keys | [Security](security.md) |
| `serve --insecure` | No keys, and that 9% | Anyone could write | [Security](security.md) |
| `serve --host-names` | HTTP under a proxy's name | A web page could use such a name | [Bugs at the port](port-bugs.md#tokens-and-origins) |
| `serve --upgrade-without` | An upgrade with a dead node | A silent node may only be late | [Upgrades](upgrades.md) |
| `serve --fixed-delay` | Two builds' CPU a write can be compared: `WAYBILL_FIXED_DELAY=27ms bench/trial 380000 30s` | A light load would wait for nothing | [The rounds of a busy node](busy-rounds.md) |
| `WAYBILL_FOUNDING_FORMAT=8` or `9` | A cluster whose upgrade is not finalized, without the program of 1.3.0 or 1.4.0 | Such a cluster lacks what the later formats add | [Format 9](format-9.md) |
| `backup --follow` | Only seconds are lost with a cluster | It never ends | [Backups](backup.md) |
| `backup --job` | Workers share a backup | It needs a name | [Workers](backup-workers.md) |
| `backup --key-file` | The destination's readers learn nothing | A lost key is a lost backup | [Workers](backup-workers.md#encryption) |
| `backup --unencrypted` | A plain backup beside earlier ones that it can't read | A forgotten key would go unnoticed | [The bug](bugs/plain-backup-passes-the-key-check.md) |
| `backup --node-rate` | p99 stays at 27 to 35 ms, and not 98 to 167 | A single backup should end soon | [Backups](backup.md#figures) |
| `shard recover --accept-loss` | A shard without a majority serves again | Writes may be lost | [Backups](backup.md) |
| `config set trust-disks on` (format 9) | A rebooted machine waits for no dead peer | A disk that is put back then loses writes | [Trusted disks](trusted-disks.md) |
| `shard recover --old-disks-wiped` (format 9) | A recovery where disks were trusted | Lost disks that boot again would serve | [Trusted disks](trusted-disks.md) |
| `shard recover --drop-in-doubt` | No refused write turns out applied | Most writes in doubt were acknowledged | [The bug](bugs/recovery-applies-a-refused-write.md) |
| `shard recover --old-events keep` or `drop` | A recovery goes on though only an old copy has some events | To keep may bring back deleted events, and to drop may lose live ones | [The bug](bugs/recovery-passes-over-a-sound-copy.md) |
| `restore --rehearsal` | A trial whose revocations no later restore takes | A real successor's revoked tokens could work again | [The bug](bugs/restore-takes-a-rehearsals-revocations.md) |
| `restore --beside-old` | A restore beside the live cluster | An id could apply in both | [The bug](bugs/old-cluster-serves-after-restore.md) |
| `restore --forget-outcomes` | A shorter window or `--keep-outcomes` | Writes in doubt may stay so | [The bug](bugs/restore-forgets-outcomes.md) |
| `node do-without --accept-loss` | Rebooted nodes serve without a dead peer | Writes may be lost if a disk has gone back | [Old disks](old-disks.md#the-rule) |
| `node do-without --down` | The same, if the peer's machine gives no answer | It may only be paused or cut off | [The bug](bugs/do-without-always-needs-anyway.md) |
| `node do-without --anyway` | The same, if the peer remembers more of a waiting disk | Writes are then likely to be lost | [The bug](bugs/do-without-gives-up-a-paused-witness.md) |
| `salvage --accept-loss` | Set-aside data comes back though its log is cut | Writes may be lost | [Last copies](last-copies.md#bringing-it-back) |
| `token issue --replace` | A new token after a revocation | None should escape one by accident | [Bugs at the port](port-bugs.md#tokens-and-origins) |
| `certs revoke --in-use` | A running node is cut off at once | A slip would cut a sound one off | [Access](access.md) |
| `GOGC`, `GOMEMLIMIT` | Nothing that we could measure | The node keeps to `--memory` by itself | [Storms](storms.md#memory-that-would-not-level-off) |
| `GODEBUG=schedtrace=0` | One line less on standard error | A small node then takes a fifth more CPU | [Small machines](small-machines.md#the-runtimes-monitor) |
| Building with cgo | The race detector | The release is one static file, at no cost that we could measure | [The console](console.md#without-cgo) |

The flags of `waybill bench` and `waybill drill` choose what is measured, and make nothing faster. `--secure` is off there because [the stores that we compare with](comparing-with-peers.md) run without TLS.

### Going straight to the owner

Without `Direct`, a request is forwarded unless it happens to reach its owner's node. That is two in three on three nodes, and nearly all in a large cluster.
On three nodes the gain is small, since a forwarded request shares a packet that would go anyway. These are three pairs of runs, side by side on a machine that was far too busy for their waits to mean anything:

    GOMAXPROCS=2 waybill bench --rate 10000 --duration 10s --bad-links 0 --shards 200 --scanners 0 --hubs 300    # and the other way round

| µs of the nodes' CPU a write | | | |
|---|--:|--:|--:|
| With `Direct` | 84 | 87 | 93 |
| Without | 86 | 94 | 98 |

In a large cluster most pairs of nodes share no shard, so a forward there needs packets of its own. We have not measured `Direct` alone at that size.

## The size of the tests

`go test ./...` had grown to 10 minutes on two cores. The simulator's package took 399 s of that, which is not far from the 10 minutes at which Go gives up on one.
Each new family of seeds had brought 300 more.

| Option | Verdict |
|---|---|
| `go test -short` | The first command that a newcomer types would still be the slow one. |
| A flag of the tests | A package that lacks the flag fails on it, so it cannot go with `./...`. |
| An environment variable | Go's cache of results misses one that is read before the tests start, and would pass off a quick run as a thorough one. |
| **A build tag, `thorough`** | It works with `./...`, and the cache knows of it. CI sets it, and so checks all that it did before. |

| | Ordinarily | With `-tags thorough` |
|---|--:|--:|
| Seeds of each of the simulator's larger families | 30 | 300 |
| Every rare branch must have been reached | no | yes |
| Timings of each script | 3 | 24 |
| Scenarios under load | 3 | all that are fixed |
| Cases in the store's random and exhaustive tests | a quarter | all |
| Five slow tests of upgrades, backups and repair, with real processes | no | yes |
| Short drills | plain | plain, and with TLS |

`taskset -c 4,5 go test -count=1 ./...` now takes 386 s, on two cores that other work also used. About 100 s of its 560 s of CPU go to linking and starting the tests.
The slowest packages are `test`, with 148 s, and the simulator, with 105.

The price is that a change can pass on a laptop and fail in CI. A seed that fails there is run alone with `-seed`, which needs no tag.

The tests that need a flag of their own take minutes to hours: `-planted`, `-options`, `-sweep`, `-findings` and `-predict` in [the simulator](../internal/verify/sim/README.md), and `-guards` for [the fast path](differential-test.md). [CI](ci.md) runs a share of the first and the last.
We found that two of the edits behind `-options` no longer applied, as nothing ran them. The ordinary run now checks that each does.
