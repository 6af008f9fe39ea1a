package conformance

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// outboxOffline queues writes with no network, and loses it again at each moment that leaves one in doubt.
func outboxOffline(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	r.network.setOnline(false)
	d := r.start(settings)
	d.do("put", object{"key": parcel, "ops": collect("first"), "note": "stop 12"})
	d.do("put", object{"key": parcel, "ops": []object{move("state", "out", "delivered")}, "note": ""})
	d.do("put", object{"key": parcel, "ops": []object{add("cents", 1), move("cents", "", "x")}, "note": ""})
	d.do("put", object{"key": parcel, "ops": collect("last"), "note": ""})
	d.kill()

	for _, at := range []moment{leaving, answered} {
		d = r.start(settings)
		r.network.trap(at, d.kill)
		r.network.setOnline(true)
		_, replied := d.try("wait", object{"number": 1})
		require.False(t, replied)
		r.network.setOnline(false)
		time.Sleep(pastWindow)
	}

	r.network.setOnline(true)
	d = r.start(settings)
	requireApplied(t, d.do("wait", object{"number": 4}), collected(2)...)
	requireOutcome(t, d.do("wait", object{"number": 2}), "NOT_APPLIED", "CONDITION_FAILED")
	requireOutcome(t, d.do("wait", object{"number": 3}), "NOT_APPLIED", "CONDITION_FAILED")
	first := d.do("wait", object{"number": 1})
	requireApplied(t, first, collected(1)...)
	require.Equal(t, "stop 12", first.Note)
	r.requireStored(parcel, "first", "last")
}

// outboxMisused opens an outbox twice, and then damages it. A library may stop, or mend the file.
func outboxMisused(t *testing.T, r *rig) {
	path := filepath.Join(t.TempDir(), "outbox")
	r.network.setOnline(false)
	d := r.start(object{"outbox": path})
	d.do("put", object{"key": parcel, "ops": collect("first"), "note": ""})
	_, opened := r.tryStart(object{"outbox": path})
	require.NotEmpty(t, opened.Error, "two programs would each give the write an id")
	d.kill()

	file, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(file), "4000", "this case needs the amount in the file, as text")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(file, []byte("4000"), []byte("5000")), 0o600))
	r.network.setOnline(true)
	var applied []string
	if d, opened = r.tryStart(object{"outbox": path}); opened.Error == "" {
		if result, _ := d.ask("wait", object{"number": 1}); result.Outcome == "APPLIED" {
			applied = []string{"first"}
		}
	}
	r.requireStored(parcel, applied...)
}

// outboxKilledInTouch kills the program as a write is answered that got its id when it was put, so that no claim lists that.
func outboxKilledInTouch(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	d := r.start(settings)
	d.do("put", object{"key": parcel, "ops": collect("first"), "note": ""})
	requireApplied(t, d.do("wait", object{"number": 1}), collected(1)...)
	r.network.trap(answered, d.kill)
	if _, alive := d.try("put", object{"key": parcel, "ops": collect("second"), "note": ""}); alive {
		_, alive = d.try("wait", object{"number": 2})
		require.False(t, alive)
	}
	d.kill()
	if d = r.start(settings); d.do("last", object{}).Number == 1 { // A write of the outbox's own met the trap first.
		d.do("put", object{"key": parcel, "ops": collect("second"), "note": ""})
	}
	requireApplied(t, d.do("wait", object{"number": 2}), collected(2)...)
	r.requireStored(parcel, "first", "second")
}

// job has a write for each number, and knows what its result must be.
type job struct {
	write func(number int) object
	check func(t *testing.T, number int, got reply)
}

// collecting collects cash for a few parcels in turn.
var collecting = job{
	write: func(number int) object { return record(parcelOf(number), collect(fmt.Sprint(number))...) },
	check: func(t *testing.T, number int, got reply) {
		requireApplied(t, got, collected((number+parcels-1)/parcels)...)
	},
}

// scanner does a job, so a write's number tells all about it.
type scanner struct {
	t *testing.T
	job
	// queued and seen are the numbers of the last write that was surely queued, and of the last result.
	queued, seen int
}

const parcels = 3

func parcelOf(number int) string { return fmt.Sprint("parcel/", number%parcels) }

// work queues so many writes and checks every result, and returns false if the program was killed.
func (s *scanner) work(d *driver, writes int) (alive bool) {
	last, alive := d.try("last", object{})
	if !alive {
		return false
	}
	require.Contains(s.t, []int{s.queued, s.queued + 1}, last.Number, "only a put that was killed may be in doubt")
	s.queued = last.Number

	for range writes {
		number := s.queued + 1
		write := s.write(number)
		write["note"] = ""
		put, alive := d.try("put", write)
		if !alive {
			return false
		}
		require.Equal(s.t, number, put.Number)
		s.queued = number
	}
	for s.seen < s.queued {
		number := s.seen + 1
		result, alive := d.try("wait", object{"number": number})
		if !alive {
			return false
		}
		s.check(s.t, number, result)
		s.seen = number
		if _, alive := d.try("forget", object{"number": number}); !alive {
			return false
		}
	}
	return true
}

// workThroughKills kills the program again and again. Two kills in three are aimed at moments too short to leave to chance.
func (s *scanner) workThroughKills(r *rig, settings object) {
	r.network.change(func() { r.network.bad = true })
	for life := 1; life <= *kills; life++ {
		d := r.start(settings)
		if at := moment(life % 3); at <= answered {
			r.network.trap(at, d.kill)
		} else {
			time.AfterFunc(rand.N(500*time.Millisecond), d.kill)
		}
		for s.work(d, 1+rand.N(3)) {
		}
		d.kill()

		r.clock.step()
		if life%10 == 0 {
			r.killOwner(parcelOf(life))
		}
		if life%16 == 0 {
			time.Sleep(pastWindow)
		}
	}
	require.True(s.t, s.work(r.start(settings), 1))

	time.Sleep(pastWindow) // for the copies that are still on their way
	s.t.Logf("%d kills, %d writes", *kills, s.queued)
}

func outboxKilled(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	s := scanner{t: t, job: collecting}
	s.workThroughKills(r, settings)
	events := make(map[string][]string)
	for number := 1; number <= s.queued; number++ {
		events[parcelOf(number)] = append(events[parcelOf(number)], fmt.Sprint(number))
	}
	for key, its := range events {
		r.requireStored(key, its...)
	}
}
