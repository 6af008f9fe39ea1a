# rewound-without-a-position

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A consumer takes a cursor in a cluster that was once restored, on a history that has had no event since.
After one more restore that cursor gets REWOUND with no position, which tells the consumer to start from the first event.
The documents allow that only for a cursor from before two restores.

**Cause**, by the lines of 1.0.0. a history's lineage is updated only by an append (internal/model/record/history.go:43, `inherit`), while a cursor names the shard's present lineage (internal/engine/owner/history.go:111). So owner/history.go:54 finds `Parent` one lineage too old.

**Fix.** None has been tried yet.

**Test.** `test/known/rewound-without-a-position`, which is expected to fail.
