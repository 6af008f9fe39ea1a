# Where the time goes

## The questions

1. **Do 120 machines of two cores carry 250,000 writes a second in format 9, with a calm p99 of 40 ms?** The run has 60,900 clients, TLS and a backup, and lasts ten minutes. A paused owner and a lost zone then follow, and each should cost 2 s. Every write is audited.
2. **Where does the time of a typical write go, and that of the slowest 1%?** Earlier runs could only set the waits beside the hosts' meters. This one follows single writes across the machines.
3. **At what rate does the fleet break, and do [rests](first-stall.md) gain anything there?**

One machine can't answer those, as its nodes share one kernel, one disk and one clock, and no host withholds its processors in the same way. [Thirty machines](small-machines.md#thirty-machines) met the aim with code that missed it on 120.
So the smallest cluster is the whole fleet, with 30 machines of four cores for the load and three for the backup.
