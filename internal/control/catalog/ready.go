package catalog

// An operator who sees a node ready may take the next one away. So a node waits for the votes that a working catalog
// lacks on its account: that of its own member, and the others' if the catalog began here with one. It serves
// meanwhile. It gives up on a catalog that is down, which must not stop a roll-out.

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/placement"
)

var (
	errUnseen  = cluster.TakesTraffic.Because("this node's catalog member is starting")
	errMending = cluster.TakesTraffic.Because("this node's catalog member is rejoining")
	errGrowing = cluster.TakesTraffic.Because("this node has rebuilt or moved the catalog, and the other members are rejoining")
)

// Ready returns nil unless the node waits for a vote in the catalog.
func (c *Catalog) Ready() error {
	s := c.State()
	switch since := c.seat.brokenSince.Load(); {
	case s == nil || !c.seated(s):
	case since != nil && time.Since(*since) <= mendingLimit:
		return errMending
	case c.isGrowing(s.Charter):
		return errGrowing
	case c.seat.unseen.Load():
		return errUnseen
	}
	return nil
}

// Member says how this node's stands. Unlike Ready it never gives up, as a seat is just as empty when the catalog returns.
func (c *Catalog) Member() cluster.Member {
	at := c.seat.reachedAt.Load()
	leftOut := at != nil && time.Since(*at) < mendingLimit && !c.MemberWorks()
	inRepair, suspended := c.seat.brokenSince.Load() != nil || leftOut, c.seat.suspended()
	switch {
	case !c.seated(c.State()) || c.seat.empty.Load() || inRepair && suspended:
		return cluster.NoMember
	case inRepair:
		return cluster.MemberInRepair
	case suspended:
		return cluster.MemberSuspended
	}
	return cluster.MemberVotes
}

// watchVotes keeps Ready true from now on.
func (c *Catalog) watchVotes() {
	if s := c.State(); len(s.Seats) >= placement.SeatsNeeded(&s.Map) {
		c.grown.Store(&s.Charter.ID)
	}
	c.workers.Go(c.awaitOwnVote)
	c.workers.Go(func() {
		for c.ctx.Err() == nil {
			s, newer := c.Watch()
			if c.beganHere(s.Charter) {
				c.awaitVoters(s.Charter.ID)
			}
			for c.ctx.Err() == nil && c.State().Charter.ID == s.Charter.ID {
				select {
				case <-newer:
					_, newer = c.Watch()
				case <-c.ctx.Done():
				}
			}
		}
	})
}

// awaitOwnVote ends the wait for a member that has just started, once the others are found to have no majority either.
func (c *Catalog) awaitOwnVote() {
	defer c.seat.unseen.Store(false)
	for c.seat.unseen.Load() && c.seated(c.State()) {
		s := c.State()
		me, _ := c.self(s)
		others, err := c.connect(c.ctx, s, me.ID)
		if err != nil {
			return
		}
		others.Close()
		_ = sleep.For(c.ctx, recheckEvery)
	}
}

// beganHere reports whether this node has rebuilt or moved the catalog.
func (c *Catalog) beganHere(charter Charter) bool {
	return len(charter.Earlier) > 0 && charter.Revision > 1 && strings.HasPrefix(charter.Peers, c.cfg.Name+"=")
}

func (c *Catalog) isGrowing(charter Charter) bool {
	grown := c.grown.Load()
	return c.beganHere(charter) && (grown == nil || *grown != charter.ID)
}

// awaitVoters follows a catalog that began here until it has all its votes. Nodes that are gone can give none, and are not waited for.
func (c *Catalog) awaitVoters(charter string) {
	workedAt, pause := time.Now(), recheckEvery
	for sleep.For(c.ctx, pause) == nil && c.State().Charter.ID == charter && c.seated(c.State()) {
		needed := placement.SeatsNeeded(c.Map())
		votes, err := c.countVotes(c.ctx)
		if err == nil {
			workedAt = time.Now()
		}
		switch pause = recheckEvery; {
		case err == nil && votes >= needed:
			c.grown.Store(&charter)
			return
		case err == nil && votes < c.countCandidates(c.ctx):
			c.grown.Store(nil)
		case err == nil || time.Since(workedAt) > mendingLimit:
			c.grown.Store(&charter)
			pause = time.Second
		}
	}
	if c.State().Charter.ID == charter {
		c.grown.Store(&charter)
	}
}

func (c *Catalog) countVotes(ctx context.Context) (int, error) {
	own, err := c.connectTo(ctx, c.cfg.Advertise, c.State())
	if err != nil {
		return 0, err
	}
	defer own.Close()
	voters, err := c.voters(ctx, own.Client)
	return len(voters), err
}

// countCandidates counts this node, and those of a sample that run and could be given a seat.
func (c *Catalog) countCandidates(ctx context.Context) int {
	s := c.State()
	var addrs []string
	for _, n := range s.Nodes {
		if n.Name != c.cfg.Name && !n.Draining {
			addrs = append(addrs, n.ClientAddr)
		}
	}
	var running atomic.Int32
	var calls sync.WaitGroup
	for _, addr := range sample(addrs) {
		calls.Go(func() {
			if h, err := c.greet(ctx, addr); err == nil && h.Cluster == s.ID {
				running.Add(1)
			}
		})
	}
	calls.Wait()
	return 1 + int(running.Load())
}
