# Making faults from outside the binary

A *drill* runs real processes under load and faults. Those could come from hooks in the program, or from the kernel. We chose the kernel (firewall rules, a filter on `fsync`, file systems on loop devices), so the program that is tested is the one that ships.
Of twelve bugs planted in the real program, drills first caught nine. Each miss led to a new kind of fault or probe, and now they catch all twelve.

## The problem

A fault hook in the server is a way to lose data in production, and a test through a hook tests the hook's idea of the fault. The drill had to cut links, stall and fail syncs, fill disks and drop unsynced data with the shipped program unchanged, and mostly without root.

## Options

Only the chosen means were built. The others were ruled out by argument, not by measurement.

| Fault | Chosen | Passed over |
|---|---|---|
| Cuts | nftables in a private network namespace, through a library, so no tool need be installed. It works unprivileged where user namespaces do. | Proxies in the drill: a proxy's kernel goes on acknowledging packets, so it can't imitate silence, and every byte would pay for two more sockets. |
| Stalled and failed syncs | A seccomp filter that hands each `fsync` to the drill. It needs no privilege. | Freezing the file system: it syncs everything first, needs root, and leaves processes that can't be killed if the drill dies. |
| Power loss, full disk | Real ext4 on a loop device, shut down without a flush. Needs root. | A FUSE file system: no root, but its rules for what survives would be our own guesses, which is what the simulator has already. |

## A wrong guess

The first power loss was one ext4 on one loop device, and its test passed: a write that was not synced vanished. But the log writes with `O_DIRECT` into space that it has filled before. Such a write goes straight to the device, and a loop device has no cache to lose, so a missing `fdatasync` would have gone unnoticed. The image now lies in a second ext4, whose page cache plays the disk's cache and is shut down first. The test now covers a direct write too.

To check the whole chain, the drill was once built so that every sync returned success and did nothing. After `power-loss-all` the drill failed, though not by a lost write: no shard found an owner again, so nothing could be read back.

## Faults that one at a time can't reach

Waiting for `/readyz` between faults keeps damage to a minority, and also means that an emptied node always has two good peers to learn from. The dangerous case is the one where it doesn't. So `amnesia-empty` and `amnesia-old` build it: one replica lags, the two that hold the new writes die, one of them forgets, and it comes back with only the laggard. `kill-round` and `cut-round` likewise skip the wait, to leave entries of many short terms in the logs.

A zombie that wakes among its peers hears of the new term within a millisecond, perhaps before it reads a queued request. `zombie-cut` wakes it with its peers cut off, so that only its own caution stands between it and a stale answer.

Dropping packets one way is not a one-way cut for long, since TCP's acknowledgements go with them. `cut-dial` blocks only the connections that one node makes, which can last for ever.

## What the first drills found

- A node that was still starting answered over HTTP without `now`.
- A truncated table file stopped its node for good, where other damage was repaired.
- A full disk or a failing sync ended the process, on the second error if not the first.
- With 2,000 shards and too little CPU, one node's catching up made healthy nodes lose their leases.

## Seed 7101, again

Its final reads knew only the founders, which had all been removed. With that mended, every write was read back, but the run broke
`bounded-wait`: 17.7 s around `amnesia-image`, of which about 8 s was outage. The witness took 3.4 s to start where it usually takes
0.5, and its commits then took up to a second each. The cores had many times more work than they could do, and another drill
on the machine slowed in the same seconds, so we put it down to the machine. That is not proved. The seed passed at `81e5e62`.

## Does a drill catch bugs?

Twelve of the simulator's planted bugs were compiled into the real program with `go build -overlay`, and each got a drill of 30 to 50 s (seed 1, 16 shards, 1,000 writes/s, an 8 s window) with faults picked to suit it.

| Planted bug | Faults | Result |
|---|---|---|
| `acknowledged-before-sync` | `power-loss-all`, `failed-sync-all` | broke `saved` |
| `answer-before-commit` | `kill`, `cut` | broke `saved`, `same-answer` |
| `new-owner-has-no-floor`, `record-dropped-early` | `kill`, `stop` | broke `once` |
| `superseded-write-applied` | `kill` | broke `key-order`, `shard-order` |
| `fingerprint-ignored` | `kill` | broke `id-bound` |
| `retries-never-expire` | `kill` | broke `window-closed` |
| `no-fsync` | `power-loss-all` | the cluster never recovered |
| `doubt-ignored` | `amnesia-old` | the cluster never recovered |
| `open-id-called-not-applied` | `kill` | **missed**, then broke `same-answer` |
| `marks-ignored` | `amnesia-old`, then `amnesia-image` | **missed**, then broke `saved` |
| `read-without-majority` | cuts, `pause`, `zombie-cut` | **missed** in both of two runs |

Two misses were holes in the drill. The prober looked up unsent ids only to cancel them next, which made a premature "not applied" come true, so now it also sends them. And a copied directory is noticed as a copy, which hid the second defence, so `amnesia-image` now rolls back the device.

The third stood for longer. After a pause or a silent cut, an owner's lease ends before a successor stands, so no stale read was ever there to be had. Longer pauses or more readers could not change that. What was needed was two owners at once, and the system has one shortcut that allows it: a peer whose connection is refused takes the process for dead, and waits for no lease. `false-death` has the firewall answer the owner's peers with resets, and drop all that the owner sends. The successors had acknowledged writes 11 to 26 ms later, with nearly a second of the old lease left.

    sed 's/o.awaitConfirmation(t)$/o.read(t)/' internal/engine/owner/owner.go > /tmp/owner.go
    echo '{"Replace": {"internal/engine/owner/owner.go": "/tmp/owner.go"}}' > /tmp/planted.json
    go run -overlay /tmp/planted.json ./cmd/waybill drill --faults false-death --seed 1 --shards 16 --rate 1000 --window 8s --duration 30s

With the bug, 27 of 27 such reads were stale, and `fresh-reads` and `linearizable` broke. Without it, none was.
