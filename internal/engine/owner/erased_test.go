package owner_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// restoreCensored gives a new owner the entries that are not yet applied, with their outcomes as a late image has them.
func (r *rig) restoreCensored() {
	censor := once.NewCensor(&entry.Times{Horizon: math.MaxUint64}, 1<<10)
	for _, pass := range []func(*entry.Write){
		func(w *entry.Write) { censor.Preview(w.Seq, w.Answer) },
		func(w *entry.Write) {
			if bytes.Equal(w.Client, once.Erasures[:]) {
				censor.Learn(w.Seq, w.Completion)
			}
		},
		func(w *entry.Write) { w.Answer = censor.Revise(w.Seq, w.Answer) },
	} {
		for i, data := range r.log {
			reader := entry.Read(data)
			r.log[i] = entry.AppendTimes(nil, reader.Times)
			for w := (entry.Write{}); reader.Next(&w); {
				pass(&w)
				r.log[i] = entry.AppendWrite(r.log[i], &w)
			}
		}
	}
	r.failOver(len(r.log))
}

func TestOnlyAnErasedRecordsStatesAreMissingAfterARestore(t *testing.T) {
	r := newRig(t)
	r.settled(r.read())
	erased := r.change("hub", client.Set("note", "secret"), client.Add("bags", 7))
	erasure := r.change("hub", client.Delete("note"), client.Delete("bags"))
	// Its seq is below that of the erasure's note.
	live := r.change("hub", client.Set("note", "anew"))
	r.wait(time.Second)
	for _, w := range []*api.WriteRequest{erased, erasure, live} {
		r.send(w)
	}
	r.propose()
	r.restoreCensored()

	for _, a := range []*attempt{r.lookUp(erased.Seq), r.cancel(erased.Seq)} {
		results := r.settled(a).answer().Results
		require.Len(t, results, 2)
		require.Nil(t, results[0].Result)
		require.EqualValues(t, 7, results[1].GetTotal())
	}
	require.Equal(t, "anew", r.settled(r.lookUp(live.Seq)).answer().Results[0].GetState())
	require.Equal(t, "secret", r.settled(r.send(erased)).answer().Results[0].GetState())
	r.outage(time.Hour)
	require.Equal(t, "secret", r.settled(r.send(erased)).answer().Original.Results[0].GetState())
}

func TestAnEarlierOwnersErasureTakesNoLaterWritesText(t *testing.T) {
	r := newRig(t)
	late := r.change("hub", client.Set("note", "anew"))
	late.Client = "van"
	r.do(client.Set("note", "secret"))
	r.do(client.Delete("note"))
	erasedAt := r.applied.Highest
	r.failOver(0)
	r.settled(r.send(late))
	found, err := r.store.Find(0, state.Query{Client: late.Client, Seq: late.Seq})
	require.NoError(t, err)

	censor := once.NewCensor(&entry.Times{Horizon: math.MaxUint64}, 1<<10)
	censor.Preview(late.Seq, found.Record.Answer)
	censor.Learn(erasedAt, once.ErasureOf([]byte("hub")))
	require.Contains(t, string(censor.Revise(late.Seq, found.Record.Answer)), "anew")
	r.do(client.Delete("note"))
	censor.Learn(r.applied.Highest, once.ErasureOf([]byte("hub")))
	require.NotContains(t, string(censor.Revise(late.Seq, found.Record.Answer)), "anew")
}
