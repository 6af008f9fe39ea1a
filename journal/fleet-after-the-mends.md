# The fleet after the mends

## The question

[The last run](fleet-in-turn.md) broke the promise of 10 s for 2.5 million writes, when the hottest counter's owner was paused and a zone was then cut off.
We have since mended four causes that we could show on one machine. **Were those the fleet's causes?** This run must show:

- No write waits over 10 s through the same two faults, or when they end. The aim is 2 s.
- The audit reads every write back.
- The backup's cuts lag by 10 s at most once its first copy is complete, and its check finishes.

One machine can't answer that. The collapse needed an owner with 119 peers and 900 hub servers on two cores, where each packet is dear, and nodes on one machine share a kernel and send cheaply.
So the smallest cluster is the whole fleet: 120 machines of two cores in three zones, 30 of four for the load, four for the backup, and one that tells the time.
A rehearsal on eight machines comes first, to try the scripts and to size the backup's bucket.

## The second question

The first run kept the 10 s through both faults, but its backup fell 55 s behind. We traced that, showed it on one machine, and mended it.
**Does the mended backup stay within 10 s on the fleet?** One machine has neither 40 silent nodes at once nor 57 MB of log a second. The second run also has the last run's full ten minutes before its faults.
