package core

import (
	"slices"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// load is an owner's read of the store.
type load struct {
	slot *slot
	read func(state.Reader) error
	done func()
}

func (l *lane) queueLoad(shard uint32, read func(state.Reader) error, done func()) {
	s := l.core.slots[shard]
	s.loading++
	l.loads = append(l.loads, load{slot: s, read: read, done: done})
}

// startLoads joins a few reads into each job. One each would cost more than most
// reads do, and one for all would have them wait for the disk in turn.
func (l *lane) startLoads() {
	const loadsPerJob = 8
	for loads := range slices.Chunk(l.loads, loadsPerJob) {
		readAll := func() error {
			for _, load := range loads {
				if err := load.read(l.core.config.Store); err != nil {
					return err
				}
			}
			return nil
		}
		l.core.host.Load(readAll, func() { l.loaded = append(l.loaded, loads...) })
	}
	l.loads = nil
}

// finishLoads gives the owners what has been read for them.
func (l *lane) finishLoads() {
	for _, load := range l.loaded {
		load.slot.loading--
		load.done()
		load.slot.touch()
	}
}
