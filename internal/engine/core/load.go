package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A round's reads of the store are joined into jobs. A job takes one thread, and
// its reads go to the disk together. It ends with the slowest, so only like ones share a job.
type effort int

const (
	// oneHead is what a write waits for: one read of the disk.
	oneHead effort = iota
	// fewPacks is for pages of histories, completion records and follow-ups.
	fewPacks
	// manyPages is for a record with the events of many histories. Each keeps a processor busy for long: see load_long.go.
	manyPages
	// scan may read megabytes in order. No call waits for it.
	scan
	efforts
)

var loadsPerJob = [efforts]int{oneHead: 64, fewPacks: 16, manyPages: 16, scan: 8}

// mostJobs bounds those under way at once, unless it is 0. Scans leave most of the host's threads to the calls.
// A job holds a stack and a buffer for each of its loads, and an overload would fill all threads with more than a disk takes.
var mostJobs = [efforts]int{oneHead: 12, scan: 8}

const maxSpareJobs = 64

// load is an owner's read of the store.
type load struct {
	slot   *slot
	effort effort
	read   func(state.Reader) error
	done   func()
	// These are set for manyPages.
	sender call.Sender
	pages  int
	wanted func() bool
}

// loads are those of all lanes that are in no job yet.
type loads struct {
	waiting [efforts][]load
	jobs    [efforts]int
	// long has those of manyPages, until their turns come.
	long  fair.Lines[*load]
	spare []*loadJob
}

func (l *lane) queueHead(shard uint32, read func(state.Reader) error, done func()) {
	l.queue(load{slot: l.slot(shard), effort: oneHead, read: read, done: done})
}

func (l *lane) queueLoad(shard uint32, read func(state.Reader) error, done func()) {
	l.queue(load{slot: l.slot(shard), effort: fewPacks, read: read, done: done})
}

func (l *lane) queueScan(shard uint32, read func(state.Reader) error, done func()) {
	l.queue(load{slot: l.slot(shard), effort: scan, read: read, done: done})
}

func (l *lane) queue(load load) {
	load.slot.loading++
	l.loads = append(l.loads, load)
}

// collectLoads runs between lanes' runs.
func (l *lane) collectLoads() {
	waiting := &l.core.loads.waiting
	for _, load := range l.loads {
		if load.effort == manyPages {
			l.core.loads.long.Push(load.sender, new(load))
		} else {
			waiting[load.effort] = append(waiting[load.effort], load)
		}
	}
	l.loads = emptied(l.loads)
}

func (c *Core) startLoads() {
	c.startLongLoads()
	for effort := range efforts {
		waiting, started := c.loads.waiting[effort], 0
		for job := range slices.Chunk(waiting, loadsPerJob[effort]) {
			if most := mostJobs[effort]; most > 0 && c.loads.jobs[effort] == most {
				break
			}
			c.startLoadJob(effort, job)
			started += len(job)
		}
		c.loads.waiting[effort] = slices.Delete(waiting, 0, started)
	}
}

// A loadJob serves one batch of loads after another, as nearly every write to an old store needs a load.
type loadJob struct {
	effort effort
	loads  []load
	began  time.Duration
	read   func() error
	done   func()
}

// startLoadJob copies the list.
func (c *Core) startLoadJob(effort effort, loads []load) {
	c.loads.jobs[effort]++
	job := c.newLoadJob()
	job.effort, job.loads, job.began = effort, append(job.loads, loads...), c.now.Mono
	c.host.Load(job.read, job.done)
}

func (c *Core) newLoadJob() *loadJob {
	if last := len(c.loads.spare) - 1; last >= 0 {
		job := c.loads.spare[last]
		c.loads.spare = c.loads.spare[:last]
		return job
	}
	job := new(loadJob)
	readOne := func(i int, store state.Reader) error { return job.loads[i].read(store) }
	job.read = func() error { return c.config.Store.Together(len(job.loads), readOne) }
	job.done = func() {
		if job.effort != scan {
			c.observer.Read(len(job.loads), job.began)
		}
		c.loads.jobs[job.effort]--
		for _, load := range job.loads {
			c.endLoad(load)
		}
		if job.loads = emptied(job.loads); len(c.loads.spare) < maxSpareJobs {
			c.loads.spare = append(c.loads.spare, job)
		}
	}
	return job
}

func (c *Core) endLoad(load load) {
	if load.effort == manyPages {
		c.loads.long.Done(load.sender)
	}
	l := load.slot.lane
	l.loaded = append(l.loaded, load)
}

// finishLoads gives the owners what has been read for them.
func (l *lane) finishLoads() {
	for _, load := range l.loaded {
		load.slot.loading--
		load.done()
		load.slot.touch()
	}
}
