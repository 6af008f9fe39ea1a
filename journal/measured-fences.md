# A fence by time needs a measured gap

An id without a [lineage](lineage.md#ids) shows only by its `seq` that it is from after a restore or a recovery. So the fence must pass the time that the lost nodes had reached.
Three bugs had it end early, and a refused write apply: [slow clocks](bugs/restore-on-slow-clocks.md), and mended ones at [a restore](bugs/restore-of-mended-clocks.md) and [a recovery](bugs/recovery-on-mended-clocks.md).
Each earlier fix asked one more clock, and believed the wall clocks if none objected. But silence is no proof.

| The gap since the last known time is measured by | When |
|---|---|
| the survivor's monotonic and boot clocks | Its machine has stayed up since it last met the owners of all its shards. |
| the boot clock of the backup's machine | The restore runs in the same boot. Each manifest names that boot, and dates it. |
| S3's clock | The backup has not been copied. |
| the operator | `--was-ahead` is given. |

With none of these, the wall clocks are believed, and the three bugs remain.

## A hold was built, and taken out

Without a measure, the map listed the generation as unmeasured. A new write without a lineage got `UNKNOWN` there, until an operator vouched for the clocks with `--was-ahead`. All three scripts passed. [The patch](runs/hold-unmeasured-fences.patch) puts it back.

It stopped every plain HTTP and gRPC client after the usual disaster, on right clocks: a restore from a directory onto new machines, any restore of an older backup from one, or a recovery after a loss of power.
The manual says that `restore` returns when the cluster serves, and that `shard recover` revives the shards. Three sound tests needed the flag, among them that of all older backups.
And the operator whose clocks are wrong unawares gives `0s`, and gets the same wrong answer. One who knows has had `--was-ahead` all along.

Each bug's page has two histories that leave the same bytes and clocks. That promise makes the cluster serve in the sound one.

| Other way | Why not |
|---|---|
| Refuse such ids for good after any disaster | It alone would also close [a start of the lost nodes on fast clocks](bugs/lost-nodes-started-on-fast-clocks.md). But every program that sends no lineage would have to be changed in the midst of the disaster. |
| Hold them after any disaster, measured or not | It stops those programs at every restore. An operator who must always vouch will do so unread. |
| Have the verb refuse until it gets the word | Clusters whose clients all use the libraries would be asked for a promise that they don't need. |
| Answer `NOT_APPLIED` | Clients would issue the write again without end, and the word would need a new fence in every log. |

## One proof for all four

The four bugs are [a recovery](bugs/recovery-on-mended-clocks.md) and [a restore](bugs/restore-of-mended-clocks.md) on mended clocks, [a restore on slow ones](bugs/restore-on-slow-clocks.md), and [a start of the lost nodes on fast ones](bugs/lost-nodes-started-on-fast-clocks.md).
They share one cause. The new history must know the highest `seq` that the old one has decided, and the old one decided it after the two last met.
The earlier proofs looked only at what the survivor can know. They left open that the lost nodes might have acted otherwise. This one covers both sides. "The survivor" is a rebooted replica, or a backup in a directory.

It rests on three promises, each for right clocks:

1. While the survivor is away, the other nodes go on deciding ids without a lineage, for any length of time.
2. After a recovery or a restore, the cluster applies a new such id, and asks the operator for nothing that they may not know.
3. Such an id is a client and a `seq`, which may come from the client's own clock. So a late copy and a new write can have the same bytes.

Take three histories, in which the survivor last hears the others at 12:00. The write is `w`, and its `seq` is 12:30.

| | The other nodes | The recovery | Then |
|---|---|---|---|
| A | are lost at 12:01 | is at 12:10, on right clocks | `w` is first sent at 12:30. It must apply, by promise 2. |
| B | cancel `w` at 12:30, and are lost at 12:40 | is at 12:50, on right clocks | They must have answered that cancel, by promise 1. |
| C | do just as in B | is at 12:50, on clocks that show 12:10 | A copy of `w` arrives when those show 12:30. |

The lost nodes can't tell C from B, as no clock was wrong while they lived. So they refuse `w` for good. The survivor can't tell C from A, as its disk, its clocks and its requests are the same. So it applies `w`.
That holds whatever either side writes or sends, because nothing passes between them after 12:00.

C is a restore on slow clocks. If the true time in C is 40 minutes earlier throughout, nobody sees a difference, and C is a recovery on fast clocks that were mended after the loss.
For a start on fast clocks, let the other nodes be off from 12:01 to 12:29 in B. In C they reboot at once, on clocks that show 12:29, and are lost at 12:05.

To break the proof, find something that passes between the two sides, or give up a promise:

| Way | Verdict |
|---|---|
| A clock that ran through the gap | Used where there is one, as the first table says. |
| A node outside the shard that has stayed up | It has the lost nodes' time already, and passes that on. The bugs need every node that is left to have been away. |
| A client that has heard the lost time | The late copy may come first. |
| A ceiling on the time, which the survivor holds | It breaks promise 1 once the ceiling is reached, and promise 2 until then. |
| Refusing ids without a lineage, or holding them for the operator's word | They break promise 2. The second was built, as told above. |

### A second reader's check

Someone who wrote none of this tried to break the proof, by reasoning alone. **It holds for the two restores, and for a recovery on mended clocks.** These ideas failed:

| Idea | Why it fails |
|---|---|
| While the survivor is away, the others apply ids but refuse none for good. | A failed condition would then get no final answer while one node is down. A backup is always away. |
| The kernel says whether its clock is synchronized. | That can only speak against a clock. After fast clocks were mended, it is synchronized in both histories. |
| A directory on a file server has that server's clock. | That is one more measure, like S3's. A local disk has none. |

**It proves less than it says for a start on fast clocks before a recovery.** Its histories have the other nodes boot while the survivor is away, and then decide ids. By default they wait for the survivor then, so those histories need `do-without` or `trust-disks`.
The bug's script restarts only the processes. Their boot clocks then tell that start from an outage, and in format 10 [the nodes already see the jump](bugs/cold-start-on-fast-clocks.md).
So they could hold ids without a lineage, as in the patch below, but only after such a jump. Nobody has tried that. For a start on fast clocks before a restore, the proof holds, as all machines may boot.

## The lost nodes held such ids, and that was left out

One case lies outside the proof. If fast clocks are mended while the lost nodes still run, those can see it. They then know that an absent node's fence would be too early.
[This patch](runs/hold-what-a-survivor-would-miss.patch) has them answer `CLOCK_AHEAD` for an id without a lineage, until its `seq` is one that such a fence would cover.

- It ends the wrong answer in the story of `test/known/recovery-on-mended-clocks`.
- The same story still applies the cancelled write if the clocks are mended just after the cancel. That is history C.
- It costs an ordinary day. With one node down and the clocks stepped back by 30 s, a plain write from `now` waited for 29 s. Every such write would, until that node is back or the time has been steered down, which takes 50 minutes.

For a restore the old cluster would have to hold such writes until its next backup, which may be a night away. So we did not keep it.
