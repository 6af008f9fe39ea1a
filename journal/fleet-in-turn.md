# Two releases and two designs on one fleet

## The questions

1. **Is 1.4.0 worse than 1.3.0 on the same machines?** [The last run](where-the-time-goes.md) had a p99 of 310 to 920 ms, where an earlier release had 60 on other hosts.
2. **Do fewer packets shorten the tail?** One design sends on each busy link in every second round only. The other sends a hot shard's calls through relays.
3. **Does the fleet meet its promise?** That is 250,000 writes a second for ten minutes, from 60,900 clients, with TLS and a backup. The calm p99 should be 40 ms, and a paused owner or a lost zone should cost 2 s.

The packets that a write needs depend on the number of nodes, and only real hosts withhold processors. So the smallest cluster that answers is the whole fleet: 120 machines of two cores, 30 of four for the load, and three for the backup.
