package sim

import (
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Every start opens the node's directory with the real code, which alone decides what is set aside.

// The paths that package directory chooses, for the faults to find.
const (
	nodeDir      = "node"
	identityFile = nodeDir + "/data/identity"
	logDir       = nodeDir + "/data/log"
	storeDir     = nodeDir + "/data/store"
)

func (i image) directory(files vfs.FS, newDisk func() cluster.DiskID) (*directory.Directory, error) {
	return directory.Open(directory.Config{
		FS: files, Root: nodeDir, Logger: slog.New(slog.DiscardHandler), NewDisk: newDisk,
		Origin:  func(string) (string, error) { return strconv.Itoa(i.copies), nil },
		Volumes: func(string) []string { return []string{strconv.Itoa(i.volume)} },
	})
}

// identity returns what a node would find, if it started on the image now.
func (i image) identity() *identity.Identity {
	dir, err := i.directory(i.files.CrashClone(vfs.CrashCloneCfg{}), func() cluster.DiskID { return 0 })
	must(err)
	return dir.Identity
}

// openDirectory may give the machine another disk, in the same files.
func (m *machine) openDirectory() (*directory.Directory, error) {
	files := errorfs.Wrap(m.disk.files, failing(func() error { return m.disk.change() }))
	dir, err := m.disk.directory(files, m.startAfresh)
	if err != nil {
		return nil, err
	}
	m.disk.used = true
	return dir, dir.Bind(m.layout.ID)
}

func (m *machine) startAfresh() cluster.DiskID {
	if old := m.disk; old.used {
		if !old.harmed {
			m.world.violate(HealthyDisks, "%v does not find its data", m)
		}
		m.replaceDisk()
		m.disk.files, m.disk.copies, m.disk.fuse = old.files, old.copies, old.fuse
		m.disk.setAside = append(old.setAside, old.id)
	}
	return m.disk.id
}

// spoilIdentity cuts the identity's file short, which the node can see for itself.
func (w *world) spoilIdentity(m *machine) {
	if m.disk.used && w.mayHarmDisk(m.disk) {
		m.restart(w.anyEnding(), w.outage())
		m.spoilIdentity()
	}
}

func (m *machine) spoilIdentity() {
	// It may be disowned or spoilt already.
	if info, err := m.disk.files.Stat(identityFile); err == nil && info.Size() > 0 {
		m.world.reach(IdentitySpoilt)
		m.disk.harmed = true
		rewrite(m.disk.files, identityFile, func(data []byte) []byte { return data[:m.world.dice.IntN(len(data))] })
	}
}

// dropSetAside looks for its moment as package node does, but sooner and more often.
func (p *process) dropSetAside() {
	w, m := p.world, p.machine
	if paths, _ := p.directory.Droppable(); len(paths) == 0 {
		return
	}
	seen := survey.New(m.layout)
	for _, other := range w.machines {
		// A paused node gives no report before its next round.
		if other.process != nil && !w.network.isCut(m, other) && other.process.roundWas >= other.process.pausedUntil {
			seen.Add(other.process.core.Report())
		}
	}
	if !seen.All(seen.Settled) {
		p.after(w.dice.upTo(time.Second), p.dropSetAside)
		return
	}
	w.checkNotNeeded(m)
	if p.directory.DropSetAside() == nil {
		w.reach(SetAsideDropped)
	}
}

// checkNotNeeded demands that no shard still counts on a disk that a machine has set aside.
func (w *world) checkNotNeeded(m *machine) {
	for _, l := range w.ledgers {
		isAside := func(member membership.Member) bool {
			return member.Votes() && slices.Contains(m.disk.setAside, member.Disk)
		}
		if slices.ContainsFunc(l.group().Members, isAside) {
			w.violate(LastCopies, "%v deletes a disk that shard %d has not replaced: %s", m, l.shard, describe(l.group()))
		}
	}
}
