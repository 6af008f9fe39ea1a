package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

// adminLimit is how long a move or a drain may take, harm included.
const adminLimit = 2 * time.Minute

func (s *strike) move() error {
	if err := s.ensureSpare(); err != nil {
		return err
	}
	members := s.members()
	var moves [][]string
	for _, shard := range s.random.Perm(s.Shards)[:min(s.Shards, 4)] {
		var names []string
		for _, i := range s.random.Perm(len(members))[:replicas] {
			names = append(names, members[i].Name)
		}
		moves = append(moves, []string{"shard", "move", strconv.Itoa(shard), "--to", strings.Join(names, ",")})
		s.note("%d to %s", shard, strings.Join(names, ","))
	}
	s.begin()
	var group errgroup.Group
	for _, args := range moves {
		group.Go(func() error { return s.admin(members, args...) })
	}
	return errors.Join(s.interfere(300*time.Millisecond), group.Wait())
}

func (s *strike) join() error {
	if len(s.members()) >= s.Nodes+2 {
		s.fault.Kind = "drain" // The cluster has grown enough.
		return s.drain()
	}
	s.begin()
	n, err := s.cluster.AddNode(s.ctx)
	if err != nil {
		return err
	}
	s.fault.Nodes = []string{n.Name}
	return s.interfere(time.Second) // Replicas are now on their way to it.
}

func (s *strike) drain() error {
	if err := s.ensureSpare(); err != nil {
		return err
	}
	n := s.anyOf(s.members())
	staying := s.others(n)
	s.begin(n)
	drained := make(chan error, 1)
	go func() { drained <- s.admin(staying, "node", "drain", n.Name) }()
	if err := errors.Join(s.interfere(time.Second), <-drained); err != nil {
		return err
	}
	s.note("drained in %.1fs", time.Since(s.fault.Start).Seconds())
	s.retire(n)
	return errors.Join(s.admin(staying, "node", "remove", n.Name), n.StopRemoved())
}

// destroy loses a node for good, and has its replicas rebuilt from the rest.
func (s *strike) destroy() error {
	if err := s.ensureSpare(); err != nil {
		return err
	}
	n := s.victim()
	s.begin(n)
	s.retire(n)
	n.Kill()
	return errors.Join(s.hold(), s.admin(s.members(), "node", "remove", n.Name))
}

// ensureSpare adds a node if replicas would have nowhere to go.
func (s *strike) ensureSpare() error {
	if len(s.members()) > replicas {
		return nil
	}
	n, err := s.cluster.AddNode(s.ctx)
	if err == nil {
		s.note("%s joined first", n.Name)
	}
	return err
}

// interfere kills or cuts off any one node soon, and undoes that.
func (s *strike) interfere(within time.Duration) error {
	n, cut := s.anyOf(s.members()), s.random.IntN(2) == 0
	err := sleep.For(s.ctx, s.between(0, within))
	if cut && s.firewall != nil {
		s.note("cut %s meanwhile", n.Name)
		err = errors.Join(err, s.firewall.Drop(s.around(n)...))
	} else {
		s.note("killed %s meanwhile", n.Name)
		n.Kill()
	}
	return errors.Join(err, sleep.For(s.ctx, s.between(500*time.Millisecond, 3*time.Second)), s.mend())
}

// admin runs a waybill command until it succeeds, as an operator would if the
// node that it spoke to had died.
func (s *strike) admin(through []*node, args ...string) error {
	ctx, cancel := context.WithTimeout(s.ctx, adminLimit)
	defer cancel()
	var said []byte
	for {
		cmd := exec.CommandContext(ctx, s.Binary, args...)
		cmd.Args = append(cmd.Args, "--addr", through[rand.IntN(len(through))].URL())
		cmd.Env = s.operatorEnv()
		output, err := cmd.CombinedOutput()
		if err == nil {
			return nil
		}
		output = bytes.TrimSpace(output)
		if len(output) > 0 {
			said = output[max(0, len(output)-500):]
		}
		if sleep.For(ctx, 500*time.Millisecond) != nil {
			return fmt.Errorf("`waybill %s` did not succeed within %v: %s", strings.Join(args, " "), adminLimit, said)
		}
	}
}
