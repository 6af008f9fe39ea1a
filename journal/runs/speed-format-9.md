# The speed of format 9

**Format 9 carries 300,000 standard writes a second for a minute at a p99 of 50 ms, where 1.3.0 does not. It misses every target for a rate.**
**In both of its aged runs it fell behind at 60,000 a second, where 1.3.0 kept up with 100,000.** The likely cause is that its live heap does not fit a small node. No run saw a wrong answer.

| | Target | Format 9 | 1.3.0 (aca921a3) |
|---|--:|---|---|
| A minute at a p99 of 50 ms | 400,000 a second | **Missed.** 300,000 passed three times, and 330,000 missed three times, at 51 to 56 ms. | 300,000 missed three times, at 116 ms or more. |
| Bytes a write on one replica | 350 in steady state | **Missed.** 392 in a run of 260 s. The first minute has 292 to 294, but no merges of events or of completion records. | 663 to 709 |
| The aged load at a p99 of 50 ms | 150,000 a second | **Missed.** No rate passed. | No rate passed. 60,000 had 59 ms. |
| Ten minutes at a p99 of 50 ms | 330,000 a second | Not run. That rate misses in one minute, and 300,000 had a p99 of 145 ms over 260 s. | Not run |

The default, format 8, takes the same CPU and writes the same bytes as 1.3.0. Its p99 varies too much in both builds for three pairs to tell them apart.

These are all the runs, on virtual machines of 32 cores (AMD EPYC) that ran nothing else. Three replicas shared 12 cores, without TLS, and 96 GiB of the memory had been written once beforehand.
Both programs were built with `CGO_ENABLED=0 go build -pgo cmd/waybill/cpu.pgo`, and the new generator loaded both.
*Withheld* is the processor time that the host kept from the whole machine, in seconds (`steal` in `/proc/stat`).

## The standard load

The new build is d3a5b68e. The three nodes shared one real disk. Each of three rounds ran these in order, where `OLD` is the program of aca921a3:

    bench/trial 300000 60s --program OLD
    WAYBILL_DRAFT_FORMAT=9 bench/trial 300000 60s
    WAYBILL_DRAFT_FORMAT=9 bench/trial 330000 60s
    bench/trial 250000 40s --program OLD
    bench/trial 250000 40s

Bytes are the kernel's count for one replica, in the second half of the run. Memory is the largest node's peak.

| Build | Offered | Round | Applied | p50, ms | p99 | p99.9 | Longest | µs a write | Bytes a write | MiB | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1.3.0 | 300,000 | 1 | 299,448 | 42.1 | **3,181** | 4,248 | 5,947 | 31.7 | 663 | 1,693 | 37 |
| | | 2 | 300,234 | 26.6 | **115.5** | 134 | 223 | 31.3 | 709 | 1,199 | 1 |
| | | 3 | 299,988 | 26.0 | **177.8** | 246 | 388 | 31.2 | 709 | 1,449 | 0 |
| Format 9 | 300,000 | 1 | 299,975 | 23.5 | 44.1 | 61 | 107 | 32.5 | 293 | 1,181 | 9 |
| | | 2 | 300,063 | 21.7 | 39.7 | 52 | 95 | 31.9 | 294 | 1,168 | 1 |
| | | 3 | 299,938 | 22.2 | 39.6 | 51 | 98 | 32.0 | 294 | 1,176 | 1 |
| Format 9 | 330,000 | 1 | 330,074 | 28.5 | **56.4** | 78 | 133 | 31.2 | 293 | 1,246 | 7 |
| | | 2 | 329,968 | 25.0 | **51.9** | 82 | 143 | 30.0 | 292 | 1,214 | 0 |
| | | 3 | 329,933 | 24.8 | **51.0** | 98 | 145 | 29.6 | 293 | 1,225 | 1 |
| 1.3.0 | 250,000 | 1 | 247,058 | 18.3 | **464.9** | 631 | 1,227 | 35.4 | 607 | 1,229 | 1 |
| | | 2 | 249,974 | 16.7 | 30.1 | 40 | 65 | 34.9 | 617 | 929 | 1 |
| | | 3 | 249,950 | 17.2 | **96.2** | 114 | 167 | 34.9 | 614 | 933 | 2 |
| Format 8 | 250,000 | 1 | 249,994 | 15.0 | **107.9** | 145 | 210 | 34.5 | 612 | 1,051 | 0 |
| | | 2 | 249,934 | 16.3 | **72.1** | 100 | 146 | 35.4 | 611 | 1,049 | 1 |
| | | 3 | 249,988 | 15.4 | 34.7 | 44 | 71 | 35.0 | 611 | 1,012 | 18 |

Of format 9's bytes, checkpoints are 125, the shared log 121, the long log 43 and merges of the tree 5. A store that never rests also pays for [the merges that wait at a peak](../even-merges.md#merges-of-runs).
At 300,000 a second, format 9 takes 2% more CPU a write than 1.3.0. In format 8 a node holds about 100 MiB more than in those runs of 1.3.0 that kept up.

One longer run, `WAYBILL_DRAFT_FORMAT=9 bench/trial 300000 260s --small-disk`, kept up at a p99 of 145 ms, with 36 µs and 392 bytes a write. The host withheld 5 s.
Merges of events were 77 of those bytes, although [they should wait at a peak](../even-merges.md#merges-of-runs). [The cause](../even-merges.md#where-records-expire-young) has since been traced and mended.
[The final build's runs](../the-peak.md#the-final-build) came later.

## The aged load

The new build is ed955b3b, whose profile for the compiler had not yet been renewed. [A patch](aged-steps.patch) to it makes the generator offer five rates for 30 s each, so that one fill serves them all, and adds this script:

    WAYBILL_DRAFT_FORMAT=9 bench/aged-steps
    bench/aged-steps --program OLD

That is the load of `bench/aged`, with 18.5 million parcels, of which 9,000 expire each second at every rate. The slow disks' images were in memory.
A node had 1,200 MiB for the fill, and 700 from the warm-up on. The run waits for the fill's merges for 150 s at most.
Reads and CPU are of all three nodes, and bytes written are of one. Each build ran once.

| Build | Offered | Applied | p50, ms | p99 | µs a write | Reads a write | Bytes read | Bytes written | Withheld |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Format 9 | 60,000 | **35,774** | 2,753 | never | 234 | 0.72 | 4,693 | 445 | **158** |
| | 80,000 | **17,560** | never | never | 555 | 0.85 | 6,006 | 677 | **156** |
| | 100,000 | **22,606** | never | never | 470 | 0.88 | 6,206 | 792 | **75** |
| 1.3.0 | 60,000 | 59,981 | 19.3 | 59.3 | 128 | 0.83 | 8,798 | 2,363 | 12 |
| | 80,000 | 79,950 | 32.4 | 140.8 | 109 | 0.83 | 6,877 | 1,611 | 41 |
| | 100,000 | 99,922 | 34.3 | 112.9 | 92 | 0.84 | 7,184 | 1,602 | 0 |
| | 125,000 | **79,958** | 4,936 | never | 125 | 0.84 | 6,217 | 984 | 0 |
| | 150,000 | **56,640** | never | never | 171 | 0.93 | 7,270 | 1,173 | 0 |

Our time limit ended the run of format 9 after 93 s, so **it had no final check**. Its fill took about 460 s, and left 52,560 MiB of merges due, of which 504 remained when the run began.
The fill of 1.3.0 took 243 s, and its merges 68 s more. Each of its nodes then held 19 times its memory.
The host withheld about 450 s before the first run's load began, and 330 s before the second's.

### A second run, on a quiet host

This run is of d3a5b68e in format 9, with [a patch to that commit](aged-steps-second.patch) that also traces the collector and takes two profiles of 4 s. The host withheld 6 s. The fill took 451 s, and the store was 17.6 times a node's memory.

| Offered | Applied | p99, ms | µs a write | Reads a write | Bytes written |
|--:|--:|--:|--:|--:|--:|
| 40,000 | 39,967 | 881 | 202 | 0.69 | 499 |
| 60,000 | **54,628** | 15,000 | 178 | 0.71 | 488 |
| 80,000 | **49,571** | never | 205 | 0.76 | 552 |
| 100,000 | **46,580** | never | 219 | 0.82 | 615 |

The live heap was mostly 340 to 408 MB, which is the collector's goal, and there were up to 13 collections a second. Its largest holders were `store.(*shortlist).add` and `store.init.func5`, with about 28 MB each. `Store.rewrite` took 17 to 23% of the processor time.
[That has since been mended](../aged-heap.md). At the time we wrote: format 9 must not be frozen like this. The same commit has not run the aged load in format 8, so the new pacing of merges may have a part in it.
