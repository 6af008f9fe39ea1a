package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
)

func TestAFloodKeepsNoOtherNameWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workTime = 300 * time.Millisecond
		turns := NewTurns(2)
		var done atomic.Int64
		work := func(sender call.Sender) (waited time.Duration) {
			ctx, cancel := context.WithTimeout(Charge(t.Context(), sender, nil), 2*time.Second)
			defer cancel()
			began := time.Now()
			err := turns.Enter(ctx)
			if waited = time.Since(began); err == nil {
				time.Sleep(workTime)
				done.Add(1)
				turns.Leave(ctx)
			}
			return waited
		}
		flood := func(senders call.Sender, beside func()) int64 {
			var all sync.WaitGroup
			for n := range call.Sender(1000) {
				all.Go(func() { work(1 + n%senders) })
			}
			synctest.Wait()
			beside()
			all.Wait()
			require.Empty(t, turns.lines.bySender)
			return done.Swap(0)
		}
		require.EqualValues(t, 2*7, flood(1, func() {}), "a name that is alone has all the places, and no more")
		flood(1, func() { require.Zero(t, work(100)) })
		require.EqualValues(t, 3*7, flood(3, func() { require.LessOrEqual(t, work(100), 2*workTime) }))
	})
}

func TestTheSenderThatHoldsLeastGoesFirst(t *testing.T) {
	var lines Lines[string]
	for _, item := range []string{"a1", "a2", "a3", "a4", "b1", "b2", "b3"} {
		lines.Push(call.Sender(item[0]), item)
	}
	require.True(t, lines.Remove('a', "a3"))
	var order []string
	for lines.Len() > 0 {
		if order = append(order, lines.Pop()); order[len(order)-1][0] == 'b' {
			lines.Done('b')
		}
	}
	require.Equal(t, []string{"a1", "b1", "b2", "b3", "a2", "a4"}, order)
}

func TestTheNameThatHoldsMostGivesWay(t *testing.T) {
	const mib = 1 << 20
	m := &Memory{Limit: 100 * mib}
	var recalled []*Loan
	lend := func(sender call.Sender, sizes ...int64) {
		for _, size := range sizes {
			var l *Loan
			l = m.Open(sender).Lend(Charge(t.Context(), sender, func() { recalled = append(recalled, l) }))
			l.Resize(size * mib)
		}
	}
	lend(1, 10, 20, 15, 15, 10)
	lend(2, 30)
	require.False(t, m.Open(1).Claim(mib))
	require.False(t, m.Open(0).Claim(mib), "without tokens, nobody has a due")
	require.False(t, m.Open(3).Claim(30*mib))
	require.Empty(t, recalled)

	require.True(t, m.Open(3).Claim(5*mib))
	require.True(t, m.Open(3).Claim(10*mib))
	require.Len(t, recalled, 1, "what is on its way back is enough")
	require.EqualValues(t, 20*mib, recalled[0].Size())
	require.False(t, m.Open(3).Claim(20*mib), "the limit would be passed by too much")
	recalled[0].Resize(0)
	require.True(t, m.Open(3).Claim(20*mib))
	require.Len(t, recalled, 1)
	require.Zero(t, m.recalled)
}
