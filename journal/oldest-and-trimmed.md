# What may be called oldest or trimmed

Four bugs had a consumer of changes skip some in silence, or get `TRIMMED` for some that were kept:
[an old mark of silence](bugs/old-silence-empties-oldest.md), [a start during an election](bugs/oldest-starts-at-a-short-log.md), [a read during one](bugs/election-says-trimmed.md) and [a first cursor](bugs/first-cursor-of-changes-skips.md).

## On whose word

The code listed the answers that cast doubt on a short log, and each bug was one that the list lacked. But replicas trim by themselves, so even a majority says nothing of the rest.
One replica's word shows that an entry is kept. Only the word of all shows that it is not.

So a replica that lacks entries names the other voters, and the pass needs each to say what it keeps. Anything else is no word: a failed query, one that was never sent, the answer of a replica without a leader.
Until then a new consumer is told `NO_OWNER`, and any other sees the shard as `stuck`.

| Who is excused | Verdict |
|---|---|
| Whoever the asking node can't reach | The old rule. It says more of that node than of the replica. |
| Nobody | With one of three nodes dead, nobody could start in a full log, or accept a loss, until it was replaced. |
| A voter that every replica which answers has lost by its heartbeats | Chosen. A replica that hears no majority excuses nobody. A voter whose node has another disk keeps nothing. |

A start is promised the oldest of any *running* replica, so it excuses a voter at once. `TRIMMED` ends a consumer, so it waits 2 minutes for a restart, unless the place is past `keep-log` anyway.

**Cost.** If logs are cut short, a start waits while a running replica can't speak, as in doubt or after damage. Changes that only a node which is down for over 2 minutes keeps are called trimmed.

A start [passes over a follower whose old log leads nowhere](bugs/oldest-starts-in-a-stranded-log.md).

## When a start is fixed

A place that meant "the oldest at my first turn" could wait in a cursor for any time. Now the first pass makes places exact, 512 for each node, and the next passes do any more.
All at once would be up to 16,000 searches on disks, within the 5 s that a client waits. A place that is still open after a minute is `TRIMMED`, unless its log is whole.
That errs on the safe side: nothing may have gone from a restored log. It also holds for the open places in an older program's cursor.

Exact places alone give a consumer one minute for its first round of all shards, at about a page each. So the first round covers 30 s of each log, or a sixteenth of a short `keep-log`, and that doubles with each round, up to `keep-log`.
In `TestASlowConsumerGetsAwayFromTheTrimming`, with only 8 shards, a consumer 4 times as fast as the writers was overtaken without that. With it, twice as fast is enough, [if a hot shard keeps its turn until it has covered as much](bugs/hot-shard-overtakes-a-quick-consumer.md).

**Not chosen.** A longer head start for more shards leaves out changes that a quick consumer could have had. To list the shard as `lost` unasked moves a consumer that does not look there.

**Cost.** A start in a trimmed log makes up to 13 short rounds. A consumer that is overtaken in its first round now ends, where it used to skip. The cursor has a version 2, for the length of a round, 3 for how far each shard has got in it, and 4 for [how far it may go](bugs/moving-load-overtakes-a-quick-consumer.md).
