// Package desk shares out the pieces of a backup or a restore among any number of workers.
//
// Each node has a desk in its memory, and workers go to that of the first node that answers. They tell it
// every second what they hold and what they know to be done, so a desk that is lost is soon rebuilt elsewhere.
//
// A desk only saves work. If two workers have the same piece, as after a pause or a partition, one's work is in vain, and no data is wrong.
package desk

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

const (
	// Lease is how long a silent worker keeps its pieces.
	Lease = 8 * time.Second
	// PerNode is how many pieces may use one node at once.
	PerNode = 8

	maxJobs, maxWorkers = 16, 1024
)

// Claim names a piece of work.
type Claim struct {
	Piece uint32 `json:"p"`
	// Round is how often it had been done when it was found to be wanted. It is not given out if it has been done since.
	Round uint32 `json:"r,omitempty"`
	// Node is the one that it uses, if any.
	Node cluster.NodeID `json:"n,omitempty"`
}

// Request is all that a worker has to say.
type Request struct {
	Job    string `json:"job"`
	Worker string `json:"worker"`
	// Desk is that of the last answer, if any.
	Desk string `json:"desk,omitempty"`
	// Rounds has, for each piece of the job, how often it is known to have been done.
	Rounds []uint32 `json:"rounds"`
	// Holds are the pieces that it goes on with. It also asks for up to Most of Wants, and prefers the first.
	Holds []Claim `json:"holds,omitempty"`
	Wants []Claim `json:"wants,omitempty"`
	Most  int     `json:"most,omitempty"`
	// Notice, if any, is for all workers to read, for as long as this one repeats it.
	Notice json.RawMessage `json:"notice,omitempty"`
	Leaves bool            `json:"leaves,omitempty"`
}

// Answer is how the job stands.
type Answer struct {
	// Desk changes if the job's record was lost.
	Desk   string   `json:"desk"`
	Rounds []uint32 `json:"rounds"`
	// Granted are the worker's new pieces, and Others all that other workers hold.
	Granted []Claim         `json:"granted,omitempty"`
	Others  []Claim         `json:"others,omitempty"`
	Notice  json.RawMessage `json:"notice,omitempty"`
}

// Desk knows the jobs that have workers. The zero Desk is ready for use.
type Desk struct {
	mu   sync.Mutex
	jobs map[string]*job
}

type job struct {
	id      string
	workers map[string]*worker
	rounds  []uint32
	began   time.Time
	// moved is set if the job has had another record. Nothing is then given out until all workers have had the time to say what they hold.
	moved bool
}

type worker struct {
	heard    time.Time
	holds    []Claim
	notice   json.RawMessage
	admitted bool
}

// Serve answers a request that came at a time.
func (d *Desk) Serve(req *Request, now time.Time) (Answer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	j, err := d.find(req, now)
	if err != nil {
		return Answer{}, err
	}
	admitted := j.admit(req)
	j.moved = j.moved || req.Desk != "" && req.Desk != j.id
	delete(j.workers, req.Worker)

	answer := Answer{Desk: j.id}
	if admitted {
		answer.Rounds = slices.Clone(j.rounds)
	}
	taken, using := map[uint32]bool{}, map[cluster.NodeID]int{}
	take := func(into *[]Claim, c Claim) {
		*into, taken[c.Piece] = append(*into, c), true
		using[c.Node]++
	}
	var noticed time.Time
	for _, other := range j.workers {
		for _, c := range other.holds {
			take(&answer.Others, c)
		}
		if other.notice != nil && other.heard.After(noticed) {
			answer.Notice, noticed = other.notice, other.heard
		}
	}
	if req.Leaves {
		return answer, nil
	}
	self := &worker{heard: now, notice: req.Notice, admitted: admitted}
	for _, c := range req.Holds {
		if !taken[c.Piece] {
			take(&self.holds, c)
		}
	}
	// A worker asks for a place as it gives one up. Without a share, the first would keep all that it had.
	share, own := (PerNode+len(j.workers))/(len(j.workers)+1), map[cluster.NodeID]int{}
	for _, c := range self.holds {
		own[c.Node]++
	}
	for _, c := range req.Wants {
		if !admitted || len(answer.Granted) >= req.Most || j.moved && now.Sub(j.began) < Lease {
			break
		}
		if !taken[c.Piece] && c.Round == j.rounds[c.Piece] && (c.Node == 0 || using[c.Node] < PerNode && own[c.Node] < share) {
			take(&answer.Granted, c)
			own[c.Node]++
		}
	}
	self.holds, j.workers[req.Worker] = append(self.holds, answer.Granted...), self
	return answer, nil
}

// admit has a newcomer wait until a worker of the job shows that it is alive. Otherwise a restore would
// count on the checks of a run that had ended before it began, and the backup may have changed between them.
func (j *job) admit(req *Request) bool {
	if w := j.workers[req.Worker]; w == nil || !w.admitted {
		for _, other := range j.workers {
			if other.admitted {
				return false
			}
		}
		clear(j.rounds)
	}
	for _, w := range j.workers {
		w.admitted = true
	}
	for piece, round := range req.Rounds {
		j.rounds[piece] = max(j.rounds[piece], round)
	}
	return true
}

// find also forgets silent workers, and the jobs that have no others.
func (d *Desk) find(req *Request, now time.Time) (*job, error) {
	maps.DeleteFunc(d.jobs, func(_ string, j *job) bool {
		maps.DeleteFunc(j.workers, func(_ string, w *worker) bool { return now.Sub(w.heard) > Lease })
		return len(j.workers) == 0
	})
	j := d.jobs[req.Job]
	if j == nil {
		if len(d.jobs) >= maxJobs {
			return nil, errors.New("too many backups and restores are under way")
		}
		j = &job{id: rand.Text(), workers: map[string]*worker{}, rounds: make([]uint32, len(req.Rounds)), began: now}
	}
	outside := func(c Claim) bool { return int(c.Piece) >= len(j.rounds) }
	switch {
	case len(req.Rounds) != len(j.rounds) || slices.ContainsFunc(req.Holds, outside) || slices.ContainsFunc(req.Wants, outside):
		return nil, errors.New("the job has other pieces than this worker names")
	case j.workers[req.Worker] == nil && len(j.workers) >= maxWorkers:
		return nil, errors.New("the job has as many workers as it can take")
	}
	if d.jobs == nil {
		d.jobs = map[string]*job{}
	}
	d.jobs[req.Job] = j
	return j, nil
}
