package owner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
)

func (r *rig) writeStrictly(seq, after uint64) *attempt {
	w := addOne("scanner", seq, after)
	w.Strict = true
	return r.send(w)
}

func TestAChainOfStrictWritesHasNoGap(t *testing.T) {
	for _, ring := range []int{0, 1 << 16} {
		for _, failOver := range []bool{false, true} {
			t.Run(fmt.Sprint(ring, failOver), func(t *testing.T) {
				r := newRig(t)
				r.env.Records = once.NewRecords(ring)
				r.wait(time.Second)
				meanwhile := func() {
					if failOver {
						r.settle()
						r.failOver(0)
					}
				}
				second := r.writeStrictly(start+2, start+1)
				r.writeStrictly(start+1, 0)
				meanwhile()
				require.EqualValues(t, 3, r.settled(r.writeStrictly(start+3, start+2)).total())
				require.EqualValues(t, 2, second.total())

				held := r.writeStrictly(start+7, start+6)
				r.cancel(start + 5)
				behind := r.settled(r.writeStrictly(start+6, start+5))
				meanwhile()
				late, shutOut, retry := r.settled(r.writeStrictly(start+8, start+7)), r.writeStrictly(start+9, start+4), r.write(start+6, 0)
				for _, a := range []*attempt{behind, held, late, shutOut, retry} {
					require.Equal(t, api.Cause_AFTER_FAILED, r.settled(a).answer().Cause)
				}
				require.EqualValues(t, 4, r.settled(r.write(start+10, start+9)).total())
			})
		}
	}
}

func TestAStrictWriteDoesNotPassOneThatHasExpired(t *testing.T) {
	r := newRig(t)
	sent := r.catchDeliveries(2)
	r.wait(window + window/15 + time.Second)
	w := r.withFollowUp(addOne("scanner", start+2_000_000, start), 1)
	w.Strict = true
	require.Equal(t, api.Cause_AFTER_FAILED, r.settled(r.send(w)).answer().Cause)
	require.Zero(t, r.bags())
	require.Empty(t, *sent)
}
