package peer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func (n *node) countLoans() (busy, quiet int) {
	n.loans.mu.Lock()
	defer n.loans.mu.Unlock()
	return len(n.loans.all), len(n.loans.quiet.byKey)
}

func (n *node) awaitLoans(t *testing.T, busy, quiet int) {
	t.Helper()
	eventually(t, func() bool {
		isBusy, isQuiet := n.countLoans()
		return isBusy == busy && isQuiet == quiet
	})
}

// lendBoth has node 2 borrow a busy link from node 1, and a quiet one from node 3. A link's first packet never makes it busy.
func lendBoth(t *testing.T, options ...func(*node)) (busy, borrower, quiet *node) {
	var w network
	options = append([]func(*node){lending}, options...)
	busy, borrower, quiet = w.start(t, 1, options...), w.start(t, 2, options...), w.start(t, 3, options...)
	lend(t, busy, borrower)
	connect(t, quiet, borrower)
	borrower.awaitLoans(t, 1, 1)
	return busy, borrower, quiet
}

func TestQuietLoanKeepsPacketsWholeAndInOrderUntilItIsBusy(t *testing.T) {
	for _, options := range [][]func(*node){nil, {withTLS}} {
		_, borrower, quiet := lendBoth(t, options...)
		for i := range busyStreak {
			borrower.awaitLoans(t, 1, 1)
			packet := bytes.Repeat([]byte{byte(i)}, 1+i%2*100_000)
			quiet.Send(2, bytes.Clone(packet))
			require.Equal(t, [][]byte{packet}, borrower.take(1))
		}
		borrower.awaitLoans(t, 2, 0)
	}
}

func TestQuietLoanEnds(t *testing.T) {
	for name, cause := range map[string]func(t *testing.T, busy, borrower *node){
		"when the borrowing ends": func(_ *testing.T, _, borrower *node) { borrower.Borrow(false) },
		"when no busy link keeps the rounds coming": func(t *testing.T, busy, borrower *node) {
			busy.stop()
			eventually(t, func() bool { return !borrower.Borrow(true) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			busy, borrower, quiet := lendBoth(t)
			quiet.Send(2, []byte("waits"))
			select {
			case <-borrower.packets:
				require.Fail(t, "a packet woke a lent link's goroutine")
			case <-time.After(30 * time.Millisecond):
			}
			cause(t, busy, borrower)
			require.Equal(t, "waits", string(await(t, borrower.packets)))
			_, left := borrower.countLoans()
			require.Zero(t, left)
		})
	}
}

func TestRoundFindsADeathOnAQuietLoan(t *testing.T) {
	_, borrower, quiet := lendBoth(t)
	quiet.stop()
	eventually(t, func() bool {
		borrower.Collect(worthWaking, func(cluster.NodeID, []byte) {})
		_, left := borrower.countLoans()
		return left == 0
	})
	require.EqualValues(t, 3, await(t, borrower.gone))
}

func TestHangingUpEndsAQuietLoan(t *testing.T) {
	_, borrower, _ := lendBoth(t)
	borrower.HangUp(3)
	borrower.awaitLoans(t, 1, 0)
}
