package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// overload keeps calls waiting for some shards, in rounds that each take overhead and their calls' time.
// It returns the share of the time that went to calls, and the longest round.
func (r *rig) overload(length, overhead time.Duration, shards int) (share float64, longest time.Duration) {
	began, admitted := r.now.Mono, len(r.order)
	for r.now.Mono < began+length {
		for shard := 0; r.waiting < 2*maxRound; shard++ {
			r.offerWrites(shard%shards, batch)
		}
		r.took += overhead
		longest = max(longest, r.took)
		r.round(r.took)
		r.finishAll()
	}
	return float64(len(r.order)-admitted) * r.cost.Seconds() / (r.now.Mono - began).Seconds(), longest
}

func TestCallsGetTheirShareWhateverARoundCostsWithoutThem(t *testing.T) {
	for _, overhead := range []time.Duration{6 * time.Millisecond, 9 * time.Millisecond, 18 * time.Millisecond, 70 * time.Millisecond} {
		for _, shards := range []int{1, 100} {
			t.Run(fmt.Sprint(overhead, shards), func(t *testing.T) {
				r := newRig(t, shards, 1<<30)
				r.cost = 50 * time.Microsecond
				r.overload(time.Second, 0, shards)
				r.overload(5*time.Second, overhead, shards)
				share, longest := r.overload(5*time.Second, overhead, shards)
				r.Greater(share, 0.45)
				r.Less(longest, overhead+timeout.Heartbeat+roundTime)

				r.overload(5*time.Second, 0, shards)
				_, longest = r.overload(time.Second, 0, shards)
				r.Less(longest, 3*roundTime, "rounds are short again once the overhead has gone")
			})
		}
	}
}

func TestDearCallsAreNotTakenForAnOverhead(t *testing.T) {
	r := newRig(t, 100, 1<<30)
	r.cost = 2 * time.Millisecond
	r.overload(5*time.Second, 0, 100)
	_, longest := r.overload(time.Minute, 0, 100)
	r.Equal(minRound*r.cost, longest)
}

// On a starved machine one round takes ten times as long as the next, and a trial's few rounds prove nothing.
func TestAnOverheadThatTheHostSeesIsAllowedForAtOnce(t *testing.T) {
	for _, shards := range []int{1, 100} {
		r := newRig(t, shards, 1<<30)
		r.cost = 50 * time.Microsecond
		r.overload(time.Second, 0, shards)
		random, began, admitted := rand.New(rand.NewPCG(1, 2)), r.now.Mono, len(r.order)
		for r.now.Mono < began+2*time.Second {
			r.beside = time.Duration(random.ExpFloat64() * float64(30*time.Millisecond))
			r.overload(1, r.beside, shards)
		}
		r.Greater(time.Duration(len(r.order)-admitted)*r.cost, (r.now.Mono-began)/2)

		r.beside = 0
		r.overload(time.Second, 0, shards)
		_, longest := r.overload(time.Second, 0, shards)
		r.Less(longest, 3*roundTime)
		r.Zero(r.Pressure().Prolonged)
	}
}
