// Package outbox is a queue of writes on a device's own disk. It takes writes
// while the device is offline, and applies each once, in order within a shard,
// however often the program is killed. Results stay until they are collected.
//
// A write goes through four states, and each step is one synced record:
//
//	queued      it has no id, so it cannot expire
//	numbered    its id is on disk; only now may a copy leave
//	settled     its result is on disk; only now may the shard's next write be numbered
//	forgotten   the application has taken the result
//
// After a restart, a numbered write is sent again under its id. If that has
// expired, its outcome is looked up. It gets another id only if the cluster says
// that no copy arrived and none now can.
//
// One write to a shard is numbered at a time. Were two, the window could close
// between their ids, and the second apply before the first was issued again.
//
// The file is kept twice, so damage to one copy loses nothing. If both go back in
// time, the cluster tells which writes were sent since, for as long as it keeps
// outcomes (lookback.go). Older ones would apply a second time, and so might those
// of a copy that runs beside its original. So never restore or copy the files.
package outbox
