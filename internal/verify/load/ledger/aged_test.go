package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// stored is a parcel as a right store holds it.
type stored struct {
	state   string
	events  []*api.Event
	expires uint64
}

func (s *stored) apply(id client.ID, ops []client.Op, life time.Duration) (results []*api.Result) {
	for _, op := range ops {
		switch {
		case op.GetMove() != nil:
			s.state = op.GetMove().GetTo()
			results = append(results, &api.Result{Result: &api.Result_State{State: s.state}})
		case op.GetAppend() != nil:
			position := uint64(len(s.events) + 1)
			s.events = append(s.events, &api.Event{Position: position, Event: op.GetAppend().GetEvent(), Client: id.Client, Seq: id.Seq})
			results = append(results, &api.Result{Result: &api.Result_Position{Position: position}})
		default:
			s.expires = uint64(time.Now().Add(life).UnixMicro())
			results = append(results, &api.Result{Result: &api.Result_ExpiresAt{ExpiresAt: s.expires}})
		}
	}
	return results
}

func (s *stored) record() *api.Record {
	return &api.Record{
		States: map[string]string{FieldState: s.state}, Histories: map[string]uint64{FieldHistory: uint64(len(s.events))}, ExpiresAt: s.expires,
	}
}

// filled returns a ledger of 1,000 parcels, of which 100 leave, and the store that holds them.
func filled(t *testing.T, passes int) (*Ledger, *Findings, map[Target]*stored) {
	l, findings, _ := newLedger(Config{LiveParcels: 900, Counters: 1, Stock: Stock{Parcels: 1000, Leaving: 100}})
	store := map[Target]*stored{}
	for pass := range passes {
		for n := range 1000 {
			if f, ok := l.Fill(n, pass, passes); ok {
				if store[f.Target] == nil {
					store[f.Target] = &stored{}
				}
				id := client.ID{Client: "filler", Seq: uint64(1 + pass*1000 + n)}
				l.Filled(f, id, store[f.Target].apply(id, f.Ops, Life))
			}
		}
	}
	require.Len(t, store, 1000)
	require.Zero(t, findings.Wrong().Count)
	return l, findings, store
}

func TestScansGoToAllThatStayAndRenewThem(t *testing.T) {
	for _, passes := range []int{1, 3, ScansPerParcel} {
		l, findings, store := filled(t, passes)
		_, _, random := newLedger(Config{})
		const scans = 5000
		untouched := map[Target]bool{}
		for target := range store {
			untouched[target] = !l.leaves(target) && len(store[target].events) < ScansPerParcel
		}
		for seq := range uint64(scans) {
			w, id := l.Begin(Scan, random), client.ID{Client: "hub", Seq: seq + 1}
			require.False(t, l.leaves(w.Target))
			if store[w.Target] == nil {
				store[w.Target] = &stored{}
			}
			l.Applied(w, id, store[w.Target].apply(id, l.Ops(w), Life))
			delete(untouched, w.Target)
		}
		missed := 0
		for target, s := range store {
			l.EndRead(l.BeginRead(target), s.record())
			l.EndHistory(l.BeginRead(target), s.events)
			l.StoredParcel(target, s.record(), s.events)
			if untouched[target] {
				missed++
			}
		}
		assert.Empty(t, findings.Wrong().Examples)
		assert.Less(t, missed, 20)
		assert.InEpsilon(t, scans/ScansPerParcel, l.Arrived(), 0.1)
	}
}

func TestWrongAnswersOfAnAgedStoreAreCaught(t *testing.T) {
	l, findings, store := filled(t, 2)
	caught := func(what string, answer func()) {
		before := findings.Wrong().Count
		answer()
		l.CheckPutOffs()
		assert.Equal(t, before+1, findings.Wrong().Count, what)
	}
	leave := func(n int, life time.Duration) (Target, *stored) {
		f := l.Leave(n, time.Now().Add(life))
		f.began, f.life = f.began.Add(min(0, life)), max(0, life)
		l.Filled(f, client.ID{}, store[f.Target].apply(client.ID{}, f.Ops, life))
		return f.Target, store[f.Target]
	}
	later, s := leave(0, time.Hour)
	past, gone := leave(1, -time.Hour)
	l.StoredParcel(past, nil, nil)
	require.Empty(t, findings.Wrong().Examples)
	assert.Equal(t, 1, l.Expiring(time.Now(), time.Now().Add(2*time.Hour)))

	caught("expired early", func() { l.StoredParcel(later, nil, nil) })
	caught("lost", func() { l.StoredParcel(l.parcels.stocked(100), nil, nil) })
	caught("never expired", func() { l.StoredDeadline(l.BeginRead(past), gone.record()) })
	for _, expires := range []uint64{0, s.expires - 2e6, s.expires + 2e6} {
		record := s.record()
		record.ExpiresAt = expires
		caught("another deadline", func() { l.EndRead(l.BeginRead(later), record) })
	}
	caught("a short history", func() { l.EndHistory(l.BeginRead(later), s.events[:9]) })
	caught("a long history", func() { l.EndHistory(l.BeginRead(later), append(slices.Clone(s.events), s.events[9])) })
	s.events[3].Event = s.events[4].Event
	caught("another text", func() { l.EndHistory(l.BeginRead(later), s.events) })
	f := l.Leave(2, time.Now().Add(time.Hour))
	caught("a time to live that was not set", func() { l.Filled(f, client.ID{}, store[f.Target].apply(client.ID{}, f.Ops, Life)) })
}
