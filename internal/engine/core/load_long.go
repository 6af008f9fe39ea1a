package core

import (
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Admission can't know what a record's events will cost, and lets in hundreds of reads that each take as long as a hundred.
// Together they would take all threads, and starve the rounds. So only a few such jobs run at once, and senders take turns at them.

// pagesPerJob closes such a job, after some milliseconds of work. With less, processors would stand idle between the rounds.
const pagesPerJob = 1024

// queueLong is queueLoad for a sender's read that costs so many pages. If it is no longer wanted when its turn comes, only done is called.
func (l *lane) queueLong(shard uint32, sender call.Sender, pages int, wanted func() bool, read func(state.Reader) error, done func()) {
	l.queue(load{slot: l.slot(shard), effort: manyPages, read: read, done: done, sender: sender, pages: pages, wanted: wanted})
}

// startLongLoads gives each processor a second job, as it takes a round to replace one that has ended.
func (c *Core) startLongLoads() {
	const most = 24
	for long := &c.loads.long; long.Len() > 0 && c.loads.jobs[manyPages] < min(2*len(c.lanes), most); {
		var job []load
		for pages := 0; pages < pagesPerJob && long.Len() > 0; {
			if next := long.Pop(); next.wanted() {
				job, pages = append(job, *next), pages+next.pages
			} else {
				c.endLoad(*next)
			}
		}
		if len(job) > 0 {
			c.startLoadJob(manyPages, job)
		}
	}
}
