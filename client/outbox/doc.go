// Package outbox is a queue of writes on a device's own disk. It takes writes
// while the device is offline, and applies each once, in order within a shard,
// however often the program is killed. Results stay until they are collected.
//
// The rules are in internal/machine, which the other languages' outboxes have too. One goroutine drives it
// (drive.go). All that has gathered since its last commit shares the next: puts, ids, results and forgets.
// The machine's calls leave only after that (calls.go), so no copy of a write leaves before its id is on disk.
//
// The file is kept twice, so damage to one copy loses nothing. If both go back in time, or
// a copy of them runs beside the original, the cluster's record of claims keeps the writes from applying again.
// docs/clients/outbox.md has the known cases in which it does not.
package outbox
