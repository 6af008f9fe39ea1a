# reboot-without-a-region-sinks-the-rate

**State.** Open. No answer was wrong. It showed before [the collector's fix](collector-keeps-an-overload-going.md), and has not been tried since.

**Found by** [a third of the target](../runs/target.md#in-format-9): 12 machines in three regions, with owners in two, at 133,000 aged writes a second.

**How it showed.** With one of those two regions gone, the other's four nodes owned every shard and just kept up. One of them then rebooted. The rate sank to 81,000 a second, and stayed there for 50 s after the region had returned, until the run cut all power. Writes waited up to 80 s.

**Cause, as far as we know it.** Two things met.

- The nodes had `--memory 1280MiB`, and up to about 18,000 connections each. In the backlog three of the four collected garbage three times a second, against once in three seconds before the faults, and made only 90 to 130 rounds a second.
- The returned region took little of the work. Its nodes logged that they were catching up, and none became ready in those 50 s, although two of them were over half idle. Their entries had to come from the four overloaded nodes.

We took no profile, so we can't say which mattered more.

**To try.** Repeat the run with the collector's fix, and with the target's memory. If the returned nodes still lag, an overloaded owner should feed first the followers that could take its shards.

**Test.** None. It needs more cores than one machine has, or a story in the simulator that nobody has written.
