package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/limit"
)

var histories = flag.Uint64("histories", 300, "how many random histories to compare with the Raft library")

// Replicas meet random elections, losses, slow disks and messages from any time in the past.
// On the fast path each must do what the library does, and in the end all must apply the same log.
func TestFastPathAgreesWithTheLibrary(t *testing.T) {
	var runs, fallbacks uint64
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, []int{3, 3, 3, 3, 5, 5, 2, 1, 7}[dice.IntN(9)])
			if dice.IntN(2) == 0 {
				r.limits.Set(limit.MessageBytes, 1+dice.IntN(300))
				r.limits.Set(limit.AheadEntries, 1+dice.IntN(8))
			}
			for range 400 {
				r.act(dice)
			}
			r.heal()
			runs++
			for _, m := range r.members {
				fallbacks += m.env.Fallbacks
			}
		})
	}
	require.Greater(t, fallbacks, 5*runs, "the histories hardly meet the fast path")
}

func (r *rig) act(dice *rand.Rand) {
	m := r.members[dice.IntN(len(r.members))]
	leader := m
	for _, i := range dice.Perm(len(r.members)) {
		if r.members[i].raft.Leads() {
			leader = r.members[i]
		}
	}
	most := slices.DeleteFunc(slices.Clone(r.members), func(other *member) bool { return other != m && dice.IntN(4) == 0 })

	switch n := dice.IntN(100); {
	case n < 25 && len(r.flying) > 0:
		i := dice.IntN(1 + dice.IntN(len(r.flying)))
		message := r.flying[i]
		r.flying = slices.Delete(r.flying, i, i+1)
		if dice.IntN(10) > 0 {
			r.deliver(message)
		}
	case n < 30 && len(r.sent) > 0:
		r.deliver(r.sent[len(r.sent)-1-dice.IntN(1+dice.IntN(len(r.sent)))])
	case n < 42:
		m.sync(dice.IntN(len(m.unsynced) + 1))
	case n < 58:
		_ = leader.propose(1 << dice.IntN(12)) // It fails without a leader.
	case n < 66:
		m.tick()
	case n < 78:
		for _, m := range most {
			m.advance()
			m.tryFastPath()
		}
	case n < 84:
		r.settle(most...)
	case n < 87:
		m.campaign(most...)
		r.settle(most...)
	case n < 89:
		m.campaign(most...)
	case n < 91:
		m.fallBack()
	case n < 92 && leader.raft.Leads():
		leader.raft.StepDown()
		leader.advance()
	case n < 93:
		leader.fetch()
	case n < 97:
		m.away, m.full, m.slow = dice.IntN(3) == 0, dice.IntN(3) == 0, dice.IntN(3) == 0
	case n < 98:
		leader.toggleLearner()
	case n < 99 && leader.raft.Leads():
		leader.raft.TransferLeadership(m.id)
		leader.advance()
	default:
		_ = m.propose(1)
	}
}

// heal ends all faults. A leader must then bring every member up to date, with no more than ticks.
func (r *rig) heal() {
	for _, m := range r.members {
		m.away, m.full, m.slow = false, false, false
	}
	r.pass(2*QuorumTicks, r.members...)
	leads := func(m *member) bool { return m.raft.Leads() }
	campaign := func(m *member) {
		if !slices.ContainsFunc(r.members, leads) {
			m.campaign(r.members...)
			r.settle(r.members...)
		}
	}
	for _, m := range r.voters() {
		term := m.raft.Term()
		campaign(m)
		// A campaign from an old term only teaches its candidate the present one. No other failure earns a second.
		if m.raft.Term() > term {
			campaign(m)
		}
	}
	r.pass(4*HeartbeatTicks, r.members...)
	leader := r.members[slices.IndexFunc(r.members, leads)]
	for _, listed := range leader.group.Members {
		m := r.member(listed.ID)
		m.must(m.raft.log.Applied() == leader.raft.Last().Index, "it is left behind, at entry %d", m.raft.log.Applied())
	}
}
