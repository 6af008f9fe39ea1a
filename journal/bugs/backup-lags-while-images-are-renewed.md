# backup-lags-while-images-are-renewed

**State.** Open. No answer was wrong, and the backup was sound.

**Found by** [a run on 120 machines](../fleet-in-format-10.md#the-backup).

**How it shows.** With no fault, a continuous backup fell up to 13.9 s behind, where it may be 10 s behind. With a node paused or a zone cut off, it was 10.8 and 10.6 s.

**Cause.** It is traced only in part. The lag is [the sum of two passes and two savings](backup-waits-twice-for-a-silent-node.md), and passes are slower while images are being renewed.
Shards that grow alike outgrow their images together, so renewals come in waves. These are the passes of the calm part, in this run and the one before:

| Images that were due | Passes | Median, s | Longest, s | The run before: median | Longest |
|---|--:|--:|--:|--:|--:|
| Under 10 | 103 | 1.0 | 3.8 | 0.8 | 2.1 |
| 10 to 49 | 77 | 1.3 | 3.8 | 0.8 | 1.8 |
| 50 or more | 57 | 1.8 | 6.9 | 1.2 | 3.4 |

In the slow passes, each answer that was used began within 1.4 s, so the time went on reading and saving them. The leading worker's machine also ran a part of the S3 server and all its metadata.
In the worst spell it carried up to 1.1 GB a second, resent up to 500 packets a second, and had as little as 7% idle time. Nothing puts the log before the images, on the network or at the destination.
In five passes one node's answer also stood still for the whole patience of 3 s. The run before had no such time-out outside its faults.

We don't know why this run was slower throughout. The nodes logged as many bytes, and the hosts withheld only 1 to 3% from the backup's machines.
Between the runs the format changed, and a pass stopped waiting twice for a silent node. By reading, that change only shortens a pass, but no run has told these apart from the machines' luck.

**Tried.** No fix. Workers could hold renewals back while the cuts lag. That would make a restore replay more log, and only a fleet could show what it gains.

**Test.** None shows it. It has shown only on the fleet, at 85 MB of log a second.
