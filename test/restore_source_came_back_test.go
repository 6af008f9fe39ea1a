package test

import (
	"path/filepath"
	"testing"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// The restores are given --beside-old, so the place looks as after a rehearsal.
func TestARestoreTakesTheRevocationsOfASuccessorWhoseSourceCameBack(t *testing.T) {
	old, dir := start(t, devcluster.Config{Secure: true, Nodes: 1, Shards: 1, Window: shortWindow}), t.TempDir()
	run := func(c cluster, args ...string) string { return c.asAdmin("operator", args...).succeeds() }
	run(old, "backup", "--to", dir)
	id := filepath.Base(filepath.Dir(filepath.Dir(filepath.Dir(filesIn(t, dir)[0]))))
	restored := func() cluster {
		c := old.withSameKeys(devcluster.Config{Nodes: 1, Shards: 1})
		run(c, "restore", "--from", dir, "--cluster", id)
		return c
	}
	successor := restored()
	run(successor, "token", "revoke", "stolen")
	run(successor, "backup", "--to", dir)
	run(old, "backup", "--to", dir)
	restored().asAdmin("stolen", "export").fails("revoked")
}

func TestARestoreTakesNoRevocationsFromARehearsal(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old, dir := start(t, devcluster.Config{Secure: true, Nodes: 1, Shards: 1, Window: shortWindow}), t.TempDir()
	run := func(c cluster, args ...string) string { return c.asAdmin("operator", args...).succeeds() }
	run(old, "backup", "--to", dir)
	id := filepath.Base(filepath.Dir(filepath.Dir(filepath.Dir(filesIn(t, dir)[0]))))
	rehearsal, successor := old.withSameKeys(devcluster.Config{Nodes: 1, Shards: 1}), old.withSameKeys(devcluster.Config{Nodes: 1, Shards: 1})
	run(rehearsal, "restore", "--from", dir, "--rehearsal")
	run(rehearsal, "token", "revoke", "sound")
	run(rehearsal, "backup", "--to", dir)
	begin(t, nil, "backup", "verify", "--from", dir).succeeds()
	run(successor, "restore", "--from", dir, "--cluster", id)
	successor.asAdmin("sound", "export").succeeds()
}
