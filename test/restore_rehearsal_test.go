package test

import (
	"path/filepath"
	"testing"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// Both restores are given --beside-old, and only the second is of a cluster that has ended.
func TestARestoreTakesTheRevocationsOfASuccessorAndNotOfARehearsal(t *testing.T) {
	old, dir := start(t, devcluster.Config{Secure: true, Nodes: 1, Shards: 1, Window: shortWindow}), t.TempDir()
	run := func(c cluster, args ...string) string { return c.asAdmin("operator", args...).succeeds() }
	run(old, "backup", "--to", dir)
	id := filepath.Base(filepath.Dir(filepath.Dir(filepath.Dir(filesIn(t, dir)[0]))))
	restored := func() cluster {
		c := old.withSameKeys(devcluster.Config{Nodes: 1, Shards: 1})
		run(c, "restore", "--from", dir, "--cluster", id)
		return c
	}
	revokeInACopy := func(name string) {
		c := restored()
		run(c, "token", "revoke", name)
		run(c, "backup", "--to", dir)
	}
	revokeInACopy("rehearsed")
	run(old, "backup", "--to", dir)
	old.destroy()
	revokeInACopy("stolen")

	last := restored()
	last.asAdmin("stolen", "export").fails("revoked")
	last.asAdmin("rehearsed", "export").succeeds()
}
