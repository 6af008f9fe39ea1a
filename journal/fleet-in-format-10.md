# The fleet in format 10

## The question

[The last run](room-for-a-hot-owner.md#the-fleets-answer) kept every limit but one: the backup lagged by 12.5 s when a zone was cut off. We have since [mended two of its waits](bugs/backup-waits-twice-for-a-silent-node.md),
and format 10 has become the default. No fleet has run in that format.

**Do 120 machines in format 10 keep the 10 s for writes and for the backup, under the same load and faults?**
One machine can't say. It has neither 40 nodes that fall silent at once, nor a log that grows by 85 MB a second while a pass waits. The smallest cluster that can is the same 155 machines, and we run it once.
