# oldest-starts-in-a-stranded-log

**State.** Fixed.

**Found by** an independent review of [the start from `oldest`](../oldest-and-trimmed.md).

**How it showed.** A follower returned after longer than the log is kept. A new consumer was placed in its old log, from which it could only end as `TRIMMED`.
On three nodes with 1,024 shards and a `keep-log` of 30 s, that met 4 of the first 12 starts at the returning node, and none of 12 with the fix. With 256 shards it did not show.

**Cause.** A log does not age while its node is stopped, and a start took the earliest entry of any replica that was asked. Nothing checked that the entries from there lead on to the present.

**Fix.** A follower also says where its log ends. A start passes it over if a gap parts that from the later logs, and it has been behind for over a minute.
Without that minute, a follower that lags by a moment would be passed over beside an owner with an empty log, and all of its changes skipped.

**Cost.** Such a start leaves out changes that could have been read until the follower got its snapshot. Where logs last under a minute, a start can still end as `TRIMMED`.

**Test.** `TestNoStartIsMadeInALogThatLeadsNowhere`.
