package route_test

import (
	"testing"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

func TestARefusalHasNoOldTime(t *testing.T) {
	for now, want := range map[clock.Now]uint64{{}: epoch, {Stale: true}: 0, {Late: true}: 0} {
		r := newRig(t)
		got := r.submit(write(1, 1))
		r.env.Now.Cluster, r.env.Now.Stale, r.env.Now.Late = epoch, now.Stale, now.Late
		r.wait(2 * timeout.Call)
		r.Len(*got, 1)
		r.Equal(api.Outcome_UNKNOWN, (*got)[0].GetAnswer().Outcome)
		r.Equal(want, (*got)[0].Now)
	}
}
