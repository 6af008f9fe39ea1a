package outbox_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

// planVariable turns the test's binary into a scanner, for one life.
const planVariable = "OUTBOX_TEST_PLAN"

// death is where a life ends. Each is a SIGKILL.
type death string

const (
	atAnyTime    death = "at any time"           // in Open, a commit, or wherever it then is
	beforeSend   death = "as a write leaves"     // its id is on disk
	beforeAnswer death = "as an answer arrives"  // the write has applied
	beforeForget death = "as a result is noted"  // the application has it, and the outbox too
	never        death = "when all is delivered" // the last life
)

type plan struct {
	Name, Path string
	Addrs      []string
	Offline    bool
	Death      death
	Count      int32         // of such points until the fatal one
	After      time.Duration // for atAnyTime
}

// report is a line of a scanner's output: a Put that returned, a result, or
// an answer that shows which way a write went.
type report struct {
	Queued uint64 `json:",omitempty"`
	Heard  string `json:",omitempty"`

	Number, Seq, Position uint64 `json:",omitempty"`
	Total                 int64  `json:",omitempty"`
	Client, Err           string `json:",omitempty"`
}

// parcels is few, so that writes queue up behind each other.
const parcels = 5

// scan returns a scanner's write of the given number. It has no condition, so
// nothing but the outbox keeps it from applying twice or out of turn.
func scan(name string, number uint64) outbox.Write {
	return outbox.Write{
		Key: fmt.Sprintf("%s/parcel-%d", name, rand.New(rand.NewPCG(number, 0)).IntN(parcels)),
		Ops: []client.Op{client.Add("cod_cents", int64(number)), client.Append("history", fmt.Sprint(number))},
	}
}

type scanner struct {
	plan
	box    *outbox.Outbox
	passed atomic.Int32
	// writes has the tags of its writes, and lookUps those of the look-ups of ids that are past the window.
	writes, lookUps sync.Map
}

func runScanner(encoded string) {
	s := &scanner{}
	must(json.Unmarshal([]byte(encoded), &s.plan))
	if s.Death == atAnyTime {
		time.AfterFunc(s.After, die)
	}
	time.AfterFunc(patience, func() { log.Fatalf("%+v is stuck", s.plan) })
	config := outbox.Config{Path: s.Path, Client: client.Config{Name: s.Name, Addrs: s.Addrs}}
	config.Client.Tap = tap{request: s.sending, response: s.hearing}
	if s.Offline {
		config.Client.Dialer = noNetwork
	}
	var err error
	s.box, err = outbox.Open(config)
	must(err)
	if s.Death != never {
		go s.scanForEver()
	}
	for status := s.status(); s.Death != never || status.Unsettled+status.Settled > 0; status = s.status() {
		s.collectResults()
	}
	must(s.box.Close())
}

func (s *scanner) scanForEver() {
	for number := s.status().Last + 1; ; number++ {
		given, err := s.box.Put(scan(s.Name, number))
		must(err)
		if given != number {
			log.Fatalf("write %d got the number %d", number, given)
		}
		tell(report{Queued: number})
		time.Sleep(rand.N(10 * time.Millisecond))
	}
}

func (s *scanner) collectResults() {
	results, err := s.box.Results(context.Background(), 100)
	must(err)
	var numbers []uint64
	for _, result := range results {
		r := report{Number: result.Number, Client: result.ID.Client, Seq: result.ID.Seq}
		if result.Err != nil {
			r.Err = result.Err.Error()
		} else {
			r.Total, r.Position = result.Results[0].GetTotal(), result.Results[1].GetPosition()
		}
		tell(r)
		s.pass(beforeForget)
		numbers = append(numbers, result.Number)
	}
	must(s.box.Forget(numbers...))
}

func (s *scanner) sending(r *api.Request) bool {
	if r.GetWrite() != nil && !api.IsClaim(r.Key()) {
		s.writes.Store(r.Tag, true)
		s.pass(beforeSend)
	}
	if id := r.GetOutcome(); id.GetLineage() != "" && time.Since(time.UnixMicro(int64(id.Seq))) > window {
		s.lookUps.Store(r.Tag, true)
	}
	return true
}

func (s *scanner) hearing(r *api.Response) bool {
	_, write := s.writes.Load(r.Tag)
	_, lookUp := s.lookUps.Load(r.Tag)
	switch answer := r.GetAnswer(); {
	case write && answer.GetOutcome() == api.Outcome_APPLIED:
		s.pass(beforeAnswer)
	case lookUp && answer.GetOutcome() == api.Outcome_APPLIED:
		tell(report{Heard: answer.Outcome.String()})
	case lookUp:
		tell(report{Heard: answer.GetCause().String()})
	}
	return true
}

func (s *scanner) status() outbox.Status {
	status, err := s.box.Status()
	must(err)
	return status
}

func (s *scanner) pass(point death) {
	if s.Death == point && s.passed.Add(1) >= s.Count {
		die()
	}
}

func die() {
	must(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	select {}
}

// tell makes one short write to a pipe, which a kill cannot tear.
func tell(r report) { must(json.NewEncoder(os.Stdout).Encode(r)) }

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
