package owner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/owner"
)

const parcels = 100

// coldRig has a new owner, whose shard has counted one bag in each of some parcels.
func coldRig(t *testing.T) *rig {
	r := newRig(t)
	for i := range parcels {
		r.settled(r.addTo(i))
	}
	r.env.WarmUp, r.env.Stats.HeadLoads = owner.WarmUp{After: 16, Size: 1 << 20}, 0
	r.failOver(0)
	return r
}

func (r *rig) addTo(parcel int) *attempt {
	r.now.Cluster++
	w := addOne("scanner", r.now.Cluster, 0)
	w.Key = fmt.Sprint("parcel/", parcel)
	return r.send(w)
}

// beginWarmUp writes to parcels until the owner reads many heads. It returns what delivers those.
func (r *rig) beginWarmUp() (deliver func()) {
	for parcel := 0; ; parcel++ {
		require.Less(r.t, parcel, parcels/2, "no warm-up began")
		r.addTo(parcel)
		if len(r.loads) == 2 {
			own := r.loads[0]
			r.loads = r.loads[1:]
			deliver = r.readDisk()
			r.loads = []load{own}
			r.settle()
			return deliver
		}
		r.settle()
	}
}

func TestBusyNewOwnerReadsItsHeadsTogether(t *testing.T) {
	r := coldRig(t)
	for ownership := range 20 {
		for i := range parcels {
			require.EqualValues(t, 2+ownership, r.settled(r.addTo(i)).total())
		}
		require.Less(t, r.env.Stats.HeadLoads, uint64(parcels/4), "ownership %d", ownership)
		r.env.Stats.HeadLoads = 0
		r.wait(time.Second)
		r.failOver(0)
	}
}

func TestWarmUpSparesAHeadThatChangedMeanwhile(t *testing.T) {
	r := coldRig(t)
	deliver := r.beginWarmUp()
	require.EqualValues(t, 2, r.settled(r.addTo(parcels-1)).total())
	deliver()
	require.EqualValues(t, 3, r.settled(r.addTo(parcels-1)).total())
}

func TestWarmUpSparesAHeadThatIsBeingLoaded(t *testing.T) {
	r := coldRig(t)
	deliver := r.beginWarmUp()
	first := r.addTo(parcels - 1)
	loaded := r.readDisk()
	deliver()
	second := r.addTo(parcels - 1)
	loaded()
	r.settle()
	require.EqualValues(t, 2, first.total())
	require.EqualValues(t, 3, second.total())
}

func TestWarmUpThatIsOvertakenTooOftenIsDropped(t *testing.T) {
	const many = 5000
	r := coldRig(t)
	deliver := r.beginWarmUp()
	for i := range many {
		r.addTo(parcels + i)
	}
	r.settle()
	require.EqualValues(t, 2, r.settled(r.addTo(parcels-1)).total())
	deliver()
	require.EqualValues(t, 3, r.settled(r.addTo(parcels-1)).total())
}

func TestWarmUpsHurryOnlyForABacklog(t *testing.T) {
	r := coldRig(t)
	loadsOfAnOwner := func() uint64 {
		r.failOver(0)
		r.env.Stats.HeadLoads = 0
		for i := range parcels {
			r.settled(r.addTo(i))
		}
		return r.env.Stats.HeadLoads
	}
	require.Less(t, loadsOfAnOwner(), uint64(parcels/4))
	require.EqualValues(t, parcels, loadsOfAnOwner())
	r.env.Overloaded = true
	require.Less(t, loadsOfAnOwner(), uint64(parcels/4))
}
