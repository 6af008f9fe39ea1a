# A compact coding for both logs

**In format 9, the shared log and the long log store each entry in about half its bytes.** That takes about 240 bytes
from each write on each replica, and costs about 4% of a lightly loaded node's processor time. The figures here are from when each log coded an entry for itself.
[A later page](borrowed-texts.md) has the one coding for both logs, the long log without its texts, and the figures at peak load.

## The problem

[The disk is the wall](disk-bytes.md), and the two logs wrote about 490 bytes for each write of the standard load.
Only 75 bytes of an entry's 227 are the text of events. Most of the rest repeats: the client's name, the key's prefix,
the names of fields, states, and framing. Format 8 compresses with S2 while the disk is short, which leaves 155.

## The design

Package `model/compact` splits an entry's times, and each of its writes, into a *shape* and its values. The shape has
the bytes that repeat, and operations that fill the holes between them. Shapes, clients and the prefixes of keys get
numbers in a dictionary. Packets, copies of the long log and backups still have plain entries.

- **The coding is exact by construction.** The encoder cuts the raw bytes, and makes a hole only where the operation
  gives the same bytes back. The decoder knows nothing of an entry's layout. The prototype parsed each write and built
  it again, which would have changed an overlong varint and failed on an unknown kind of entry.
- **A coded entry depends only on its dictionary**, so the shared log can read one entry back. The upper five bytes of
  the time are part of a shape, so no base has to be stored.
- **A dictionary has two tables of at most 32 KiB and 2,048 names each.** A name is added only when it comes a second
  time. Other names are written out in full. A dictionary of all clients would spare about 3 more bytes a write, by
  estimate, but a reader of one small block would then read 150 KB or more for each volume.

| | The shared log (`raftlog/compact.go`) | The long log (`longlog/coding.go`) |
|---|---|---|
| A dictionary covers | One lane, from one checkpoint to the next | The same, as it is the same dictionary. A volume that came with a copy has one of its own. |
| It is stored | In pieces, each in the next record after its names were added | After the volume's blocks |
| Its checksum | The log's own | Its own seal |
| A reader in mid-file | Uses the copy in memory. Recovery starts at a checkpoint. | Reads it with the first block that needs it |
| Damage to it | Is damage to the log, as before | Is a gap in each of its shards, and is mended as for a lost volume |
| A name leaves the disk | With the records of its checkpoint | With the volume |

A record names its dictionary by the lane, and not by a position, because a salvage copies records to new positions.
Each record and each block says how it is stored, so both codings lie side by side after the upgrade.

## Numbers

The machine was shared, with a load average of 25 to 95, and has no counter of instructions. Bytes are exact, but times are rough.

### The coder by itself

The entries are those that one node applied under `waybill bench`. The bytes include the dictionary. The times are the
range of two runs, in nanoseconds a write.

| Load | Plain | S2 | Compact | S2's time | Encoding | Decoding |
|---|--:|--:|--:|--:|--:|--:|
| Standard, 200,000 entries | 227 | 155 | **111** | 320–360 | 320–400 | 140–240 |
| Aged, 120,000 entries | 264 | 175 | **120** | 380–390 | 310–480 | 180–320 |
| Tokens, follow-ups, erasures, churn and events of 30 bytes | 388 | 205 | **190** | 640–650 | 490–980 | 270–510 |

The third load was held back at first, and the first encoder did badly on it (see below). It is no longer independent of the design.

    go test ./internal/model/compact -run '^$' -bench . -entries FILE

The file has each entry's type and data after their length. A few temporary lines in `longlog.Append` wrote it.

### Each log on real nodes

Three nodes played `waybill bench --rate 20000 --duration 30s --scanners 1500 --hubs 900` in format 9, twice with the
coding and twice with its two switches off, in turns. S2 hardly ran in any of these. Bytes are `log_bytes` and
`long_log_bytes` for each applied entry. The second trails by up to one checkpoint, so it is a little low in both columns.

| | Off | On |
|---|--:|--:|
| The shared log, without padding | 264, 257 | 136, 142 |
| The long log | 227, 216 | 105, 106 |
| Share of the nodes' samples in `compact`, xxhash and the record's coder | 0.3%, 0.3% | 4.7%, 4.4% |
| Processor time a write, for three nodes | 79.1, 81.2 µs | 81.5, 79.3 µs |
| p99, which the other work on the machine decided | 460, 215 ms | 475, 1,559 ms |

So the two codings of a write take about 1.1 µs on each replica, not counting copies and comparisons in the runtime.
That is more than in the benchmark, probably because the tables leave the cache between rounds at this rate.
**At 460,000 writes a second on 12 cores, a replica has 8.7 µs for a write, so the coding would take 8 to 13% of that.**
A node of format 8 whose disk is short spends about as much on S2 as the lower figure.

## What failed

- **Leaving out the digest of the key**, which ends many answers. It spares 4.8 bytes a write, but SHA-256 was a fifth
  of the encoder's time, and the decoder must compute it too. That is about 3% of the aim for bytes and 3% of the aim
  for processor time, so the simpler coding won. [The first encoder](runs/compact-first-encoder.patch) has it.
- **Treating private records as records.** The queues of follow-ups never repeat, so their shapes were written out in
  full, and the third load took 260 bytes. Their keys and heads are now plain values.
- **A call to copy each literal, and a parse of each entry's times.** With the digest, the first encoder took twice as
  long as S2. It now moves 32 bytes at once, and compares the times with those of the last entry.
- **Dropping a log's dictionaries by the position that it is trimmed to.** An entry that is not yet applied keeps an
  older place, and may be read back later. Reading the code again showed this, and it has a test.

## How it is tested

`model/compact` has two fuzz tests, a test that changes every byte of real entries, and a stored sample of the coding.
Both logs have tests of damage, of mixed codings, and that a name leaves with its entries.

The simulator's check that an acknowledged entry is synced on a majority searched the synced bytes for the plain entry.
It now also searches the decoded records (`sim/decoded.go`), and still goes only by what was written to the disk.
On ten seeds of format 9, that check caught the planted bug `no-fsync` ten times and `acknowledged-before-sync` once.
800 fresh seeds passed, of which 500 ran in format 9 and 200 upgraded to it. So did a drill of one minute in format 9.

**A raw search of the files no longer finds everything.** The texts of events are still stored as they are. But a key
is cut after its last `/` or `:`, and an entry is never whole. A test of erasure must decode the logs too, as
`raftlog.Dictionaries` and `longlog.Read` do. The simulator's `holdersOf` is a raw search, and its scripts run only in format 8.

## What is left

1. **Times that do not repeat.** While a shard's horizon stands still, or it has a gap after an outage, each entry's times
   have a new shape. That costs about 20 to 35 bytes an entry. On small synthetic entries of that kind, S2 did better.
2. **Follow-ups** keep a whole encoded request, with its client, in a private record.
