// Package rundir keeps a node's latest mark in a mapped file in memory, which outlives
// its process but not its machine's boot. Package identity says what that proves.
package rundir

import (
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Mark is one disk's file. That has the words, then the path of the node's directory up to a zero, and then the leads.
type Mark struct {
	*words
	// path is empty if there is no file.
	path    string
	leadsAt int
}

type words struct{ disk, count, nonce, position, next, alive atomic.Uint64 }

const (
	markSize   = int(unsafe.Sizeof(words{}))
	leadSize   = int(unsafe.Sizeof(identity.Lead{}))
	markPrefix = "mark-"
)

// Unkept returns a mark that lasts only as long as the process.
func Unkept() *Mark { return &Mark{words: new(words)} }

// Open maps the mark of the disk at a path, for as long as the process runs. The caller has the
// directory's lock. The name has the path, as a copy that runs on the same machine has the same disk id.
// It has the format too, so that the first start after an upgrade of all nodes is not proven. The older program may have
// written other words, and may have ended a doubt without the word of all voters, as that of format 5 did.
func Open(folder, dir string, disk cluster.DiskID) (*Mark, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err = errors.Join(err, prepare(folder)); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s%x-%x-format-%d", markPrefix, uint64(disk), crc64.Checksum([]byte(dir), crc64.MakeTable(crc64.ISO)), cluster.BaseFormat)
	m := &Mark{path: filepath.Join(folder, name), leadsAt: ((markSize+len(dir))/leadSize + 1) * leadSize}
	file, err := os.OpenFile(m.path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// This also claims the page, or a full folder would end the process at the first Keep.
	if _, err := file.WriteAt([]byte(dir), int64(markSize)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, markSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	tidy(folder)
	m.words = (*words)(unsafe.Pointer(&memory[0]))
	m.beginRun(file)
	return m, nil
}

// Leads maps one for each shard, for as long as the process runs.
func (m *Mark) Leads(shards int) ([]identity.Lead, error) {
	if m.path == "" {
		return make([]identity.Lead, shards), nil
	}
	file, err := os.OpenFile(m.path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	size := m.leadsAt + shards*leadSize
	if _, err := file.Write(make([]byte, max(0, size-int(end)))); err != nil { // This too claims the pages.
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*identity.Lead)(unsafe.Pointer(&memory[m.leadsAt])), shards), nil
}

// Kept returns what Keep was last given, by this process or an earlier one.
func (m *Mark) Kept() identity.Kept {
	boot := identity.Boot{Count: m.count.Load(), Nonce: m.nonce.Load()}
	return identity.Kept{Mark: identity.Mark{Disk: cluster.DiskID(m.disk.Load()), Boot: boot, Position: m.position.Load()}, Next: m.next.Load()}
}

// Keep makes no system call. If the process ends halfway through a new boot's mark, it leaves one of no disk.
func (m *Mark) Keep(k identity.Kept) {
	if !m.Kept().Mark.SameBoot(k.Mark) {
		m.disk.Store(0)
		m.count.Store(k.Mark.Boot.Count)
		m.nonce.Store(k.Mark.Boot.Nonce)
	}
	m.position.Store(k.Mark.Position)
	m.disk.Store(uint64(k.Mark.Disk))
	m.next.Store(k.Next)
}

// NoteAlive records that a run takes part, at a time on the machine's boot clock.
func (m *Mark) NoteAlive(sinceBoot time.Duration) { m.alive.Store(uint64(sinceBoot)) }

// StoppedFor returns how long ago that last was. A clock that has gone back, as in another namespace, counts as just so long.
func (m *Mark) StoppedFor(sinceBoot time.Duration) time.Duration {
	return (sinceBoot - time.Duration(m.alive.Load())).Abs()
}
