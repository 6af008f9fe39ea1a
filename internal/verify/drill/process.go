package drill

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

func (s *strike) kill() error {
	n := s.victim()
	s.begin(n)
	n.Kill()
	return s.hold()
}

func (s *strike) stop() error {
	n := s.victim()
	s.begin(n)
	return errors.Join(n.Stop(), s.hold())
}

func (s *strike) crashLoop() error {
	n := s.victim()
	s.begin(n)
	for range 4 {
		if err := errors.Join(n.Restart(), sleep.For(s.ctx, s.between(20*time.Millisecond, time.Second))); err != nil {
			return err
		}
	}
	n.Kill()
	return nil
}

// killRound leaves entries of many short terms in the logs, some of them never committed.
func (s *strike) killRound() error {
	s.fault.Outage = true // A majority is often still starting.
	s.begin(s.members()...)
	for range 8 {
		if err := errors.Join(s.anyOf(s.members()).Restart(), sleep.For(s.ctx, s.between(50*time.Millisecond, time.Second))); err != nil {
			return err
		}
	}
	return nil
}

func (s *strike) rollingRestart() error {
	s.begin(s.members()...)
	for _, n := range s.members() {
		if err := errors.Join(n.Stop(), n.Restart(), s.cluster.WaitReady(s.ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (s *strike) killAll() error { return s.outage(killNode) }

func killNode(n *node) error {
	n.Kill()
	return nil
}

func (s *strike) stopAll() error { return s.outage((*node).Stop) }

func (s *strike) outage(harm func(*node) error) error {
	s.fault.Outage = true
	s.begin(s.members()...)
	return errors.Join(together(s.members(), harm), sleep.For(s.ctx, s.between(0, time.Second)))
}

// blackout lasts long enough for every client to have backed off fully, with a backlog behind it.
func (s *strike) blackout() error {
	const length = 15 * time.Second
	return errors.Join(s.killAll(), sleep.For(s.ctx, time.Until(s.fault.Start.Add(length))))
}

func (s *strike) pause() error {
	n := s.victim()
	s.begin(n)
	if err := n.Pause(); err != nil {
		return err
	}
	// Half of the pauses end at about the time when a lease lapses.
	if s.Scenario == "" && s.random.IntN(2) == 0 {
		return sleep.For(s.ctx, s.between(300*time.Millisecond, 1800*time.Millisecond))
	}
	return s.hold()
}

func together(nodes []*node, do func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}
