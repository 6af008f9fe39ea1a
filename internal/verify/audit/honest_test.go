package audit_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// toy is a one-copy store that tells a story of overlapping calls, with one
// of them taking effect each millisecond.
type toy struct {
	story
	random  *rand.Rand
	records map[string]*api.Record
	// lossy leaves some writes unanswered.
	lossy bool
}

func (t *toy) blur(x *trace.Exchange, now int) {
	x.Sent, x.Received = ms(now-t.random.IntN(20)), ms(now+t.random.IntN(20))
}

// write makes a random write, and applies it to the store `times` times.
func (t *toy) write(now int, key string, times int) {
	r := t.records[key]
	amount, from, to := 1+t.random.Int64N(9), r.States["s"], fmt.Sprint(now)
	if key[0] == 'r' { // These keys' values come round again.
		amount, to = []int64{-2, -1, 1, 2}[amount%4], fmt.Sprint(now%3)
	}
	w := write(fmt.Sprint("client", t.random.IntN(5)), now, key, add(amount), move(from, to), event)
	w.Ops = w.Ops[:1+int(key[1])%3]
	if times == 1 && len(w.Ops) > 1 && t.random.IntN(10) == 0 {
		w.Ops[1] = move("never", to)
		t.blur(t.send(now, w, refusal(api.Cause_CONDITION_FAILED)), now)
		return
	}
	results := []any{int(r.Counters["c"] + amount), to, uint(r.Histories["h"] + 1)}
	x := t.send(now, w, applied(results[:len(w.Ops)]...))
	t.blur(x, now)
	if t.lossy && t.random.IntN(30) == 0 {
		x.Response, times = nil, t.random.IntN(2)
	} else if t.random.IntN(10) == 0 {
		t.send(now+100, w, x.Response).Kind = trace.Probe
	}
	for range times {
		r.Counters["c"] += amount
		if len(w.Ops) > 1 {
			r.States["s"] = to
		}
		if len(w.Ops) > 2 {
			r.Histories["h"]++
		}
	}
}

func (t *toy) snapshot(now int, key string) *trace.Exchange {
	r := t.records[key]
	return t.read(now, key, &api.Record{Counters: maps.Clone(r.Counters), States: maps.Clone(r.States), Histories: maps.Clone(r.Histories)})
}

// randomStory applies the write at the given step `times` times, and all others once.
func randomStory(seed uint64, lossy bool, step, times int) *story {
	t := &toy{random: rand.New(rand.NewPCG(seed, 0)), records: map[string]*api.Record{}, lossy: lossy}
	keys := strings.Fields("r0 r1 r2 r3 r4 r5 u0 u1 u2 u3 u4 u5")
	for _, key := range keys {
		t.records[key] = &api.Record{Counters: map[string]int64{}, States: map[string]string{}, Histories: map[string]uint64{}}
	}
	for now := range 600 {
		switch key := keys[t.random.IntN(len(keys))]; {
		case now == step:
			t.write(now, key, times)
		case t.random.IntN(4) == 0:
			t.blur(t.snapshot(now, key), now)
		default:
			t.write(now, key, 1)
		}
	}
	for _, key := range keys {
		t.snapshot(1000, key).Kind = trace.Final
	}
	return &t.story
}

func TestAnHonestStoreRaisesNoAlarm(t *testing.T) {
	for seed := range uint64(40) {
		report := randomStory(seed, seed%2 == 0, -1, 1).audit(t)
		require.Empty(t, report.Broken(), "seed %d: %+v", seed, report.Verdicts)
		for _, p := range []audit.Promise{audit.Saved, audit.Once, audit.SameAnswer, audit.FreshReads, audit.KeyOrder, audit.Linearizable} {
			require.Equal(t, "kept", report.Verdicts[p].Status(), "seed %d: %v", seed, p)
		}
	}
}

// The ledger must find these alone, since Porcupine sees only a sample of a large trace.
func TestOneLostOrDoubledWriteIsFoundAnywhere(t *testing.T) {
	for seed := range uint64(60) {
		report := randomStory(seed, false, int(seed)*10, int(seed%2)*2).audit(t)
		found := report.Verdicts[audit.Saved].Violations + report.Verdicts[audit.Once].Violations + report.Verdicts[audit.NeverApplied].Violations
		require.Positive(t, found, "seed %d", seed)
	}
}

func TestTheAuditorKnowsOnlyTheSchema(t *testing.T) {
	imports, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	for _, path := range strings.Fields(string(imports)) {
		if own, ok := strings.CutPrefix(path, "github.com/parcelwise/waybill/"); ok {
			require.Contains(t, []string{"api", "internal/verify/trace", "internal/verify/audit"}, own)
		}
	}
}
