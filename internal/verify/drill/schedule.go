package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// A script's faults are further apart than a random schedule's, so that each
// one's figures are its own.
const scriptCalm = 6 * time.Second

// strike is one fault as it is made.
type strike struct {
	*drill
	ctx    context.Context
	random *rand.Rand
	fault  trace.Fault
	// turn is when a fault in two parts began its second.
	turn time.Time
	// recovery is how long the nodes took to be ready once it was undone.
	recovery time.Duration
	// figures are measurements for a scenario to print.
	figures []figure
	hot     *hotShard
}

// schedule makes one fault at a time until the end, or until the cluster fails to recover.
func (d *drill) schedule(ctx context.Context, kinds []*kind, end time.Time) {
	if len(d.scenario.script) > 0 {
		d.playScript(ctx, kinds, end)
		return
	}
	random := rand.New(rand.NewPCG(d.Seed, 0))
	calm := func() error { return sleep.For(ctx, time.Second+time.Duration(random.Int64N(int64(2*time.Second)))) }
	if d.scenario.watch != nil {
		_ = sleep.For(ctx, time.Until(d.zero))
		d.scenario.watch(ctx, d, end)
	}
	// Every kind comes up once before any comes up twice.
	for made := sleep.For(ctx, time.Until(d.zero)) == nil; made; {
		made = false
		for _, i := range random.Perm(len(kinds)) {
			if time.Until(end) < kinds[i].takes {
				continue
			}
			if calm() != nil || !d.strike(ctx, kinds[i]) {
				return
			}
			made = true
		}
	}
	_ = sleep.For(ctx, time.Until(end))
}

// scriptLimit bounds the load under a script, which stops it sooner if all goes well.
func scriptLimit(kinds []*kind) time.Duration {
	limit := readyLimit
	for _, k := range kinds {
		limit += 2*k.takes + scriptCalm
	}
	return limit
}

func (d *drill) playScript(ctx context.Context, kinds []*kind, end time.Time) {
	_ = sleep.For(ctx, time.Until(d.zero))
	for _, k := range kinds {
		if time.Until(end) < k.takes+2*scriptCalm {
			d.findLate("recoveries took so long that the load ended before %s", k.name)
			return
		}
		if sleep.For(ctx, scriptCalm) != nil || !d.strike(ctx, k) {
			return
		}
	}
	_ = sleep.For(ctx, scriptCalm)
}

// strike makes one fault, and reports whether every node was ready again after it.
func (d *drill) strike(ctx context.Context, k *kind) bool {
	s := &strike{drill: d, ctx: ctx, random: rand.New(rand.NewPCG(d.Seed, uint64(len(d.strikes)+1)))}
	s.fault.Kind = k.name
	d.strikes = append(d.strikes, s)
	err := k.make(s)
	if s.fault.Start.IsZero() {
		s.begin()
	}
	s.end()
	find := d.find
	if err = errors.Join(err, d.mend()); err == nil {
		find, err = d.findLate, d.cluster.WaitReady(ctx) // A node that dies meanwhile is a finding of its own.
	}
	s.recovery = audit.Forever
	if err == nil {
		s.recovery = time.Since(s.fault.End)
		s.note("ready after %.1fs", s.recovery.Seconds())
	}
	d.trace.Fault(s.fault)
	d.say("%7s %s", "", s.fault.Detail)
	if err != nil && ctx.Err() == nil {
		find("after %s %s at %.1fs: %v", k.name, strings.Join(s.fault.Nodes, ","), s.fault.Start.Sub(d.zero).Seconds(), err)
	}
	return err == nil
}

// begin marks the moment of harm.
func (s *strike) begin(victims ...*node) {
	for _, n := range victims {
		s.fault.Nodes = append(s.fault.Nodes, n.Name)
	}
	s.fault.Start = time.Now()
	s.say("%6.1fs %s %s (%s)", s.fault.Start.Sub(s.zero).Seconds(), s.fault.Kind, strings.Join(s.fault.Nodes, ","), s.fault.Start.Format("15:04:05.000"))
}

// end marks the moment when the harm is undone, unless that is marked already.
// Once a fault returns, mend undoes what is left.
func (s *strike) end() {
	if s.fault.End.IsZero() {
		s.fault.End = time.Now()
	}
}

func (s *strike) note(format string, args ...any) {
	if s.fault.Detail != "" {
		s.fault.Detail += "; "
	}
	s.fault.Detail += fmt.Sprintf(format, args...)
}

func (s *strike) between(least, most time.Duration) time.Duration {
	return least + time.Duration(s.random.Int64N(int64(most-least)))
}

// hold lets a fault last. Under a script it outlasts any failover that meets the target.
func (s *strike) hold() error {
	if s.Scenario != "" {
		return sleep.For(s.ctx, 6*time.Second)
	}
	return sleep.For(s.ctx, s.between(500*time.Millisecond, 5*time.Second))
}

func (s *strike) anyOf(nodes []*node) *node { return nodes[s.random.IntN(len(nodes))] }

// victim draws a node. It passes over those that own nothing, whose loss would test little.
func (s *strike) victim() *node {
	members := s.members()
	first := s.random.IntN(len(members))
	owners, err := s.owners(s.ctx, members[first])
	if err != nil {
		s.note("its shards are unknown (%v)", err)
		return members[first]
	}
	for _, n := range slices.Concat(members[first:], members[:first]) {
		if count := len(owners.shardsOf(n)); count > 0 {
			s.note("owned %d shards", count)
			return n
		}
	}
	return members[first]
}
