package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/catalog/member"
)

const (
	// crashLimit is how many times a member may fail, without a calm spell in
	// between, before it is replaced.
	crashLimit = 2
	calmSpell  = time.Minute
	// mendingLimit is how long a repair may hold up the node's readiness while the other members don't answer.
	// The last of five may stand back for all its turns first.
	mendingLimit = 5*turnTime + 15*time.Second
)

// seat runs this node's etcd member, if it should have one, and repairs it.
//
// There is one repair for every fault: have the other members remove this one,
// delete its files, and come back as a new learner. Removal takes a majority of
// the others, so files are deleted only when they are proven not to be needed.
type seat struct {
	c *Catalog
	// ticket and used are what the directory held at start-up.
	ticket string
	used   bool
	// suspendedUntil is set by a drill.
	suspendedUntil atomic.Pointer[time.Time]
	// brokenSince is set from when the member is found missing or broken until it votes again. It is renewed while a repair is possible.
	brokenSince atomic.Pointer[time.Time]
	// empty is set from when the node has no member, with or without a seat, until one votes.
	empty atomic.Bool
	// unseen is set from the start until the member has voted, or the catalog was found down.
	unseen atomic.Bool
	// readAt is when the member last gave a state that a majority vouched for.
	readAt atomic.Pointer[time.Time]
	// has is the revision of that state, or of the map that the node started on. Runs is set while its process does.
	has  atomic.Uint64
	runs atomic.Bool
	// reachedAt is when this node last reached the other members, which it does only while its own does not work.
	reachedAt atomic.Pointer[time.Time]
	// rebuilding is the id of a charter whose first member this node is to be.
	rebuilding atomic.Pointer[string]
	// replaceable is set by ReplaceWaitingMember, and replaced once the member's files are gone.
	replaceable, replaced atomic.Bool
	// wake tells a running member's watcher that suspendedUntil has changed.
	wake chan struct{}

	// crashes and damaged belong to run.
	crashes int
	damaged bool
}

func newSeat(c *Catalog) (*seat, error) {
	s := &seat{c: c, wake: make(chan struct{}, 1)}
	if c.loaded != nil {
		s.has.Store(c.loaded.Revision)
	}
	cl := s.readClaim()
	_, noMark := os.Stat(s.markPath())
	s.ticket, s.used = cl.Ticket, cl.Charter != "" || noMark == nil
	if s.ticket != "" || s.used || c.State() != nil || c.cfg.Join != "" {
		return s, nil
	}
	var err error
	s.ticket, err = s.newTicket()
	return s, err
}

// MemberWorks reports whether this node runs a member that has lately reached a majority. It asks nobody.
func (c *Catalog) MemberWorks() bool {
	at := c.seat.readAt.Load()
	self, _ := c.self(c.State())
	return at != nil && time.Since(*at) < 3*checkEvery && c.State().Seated(self.ID)
}

// ReplaceWaitingMember is for a node whose replicas have gone on without a peer that its member still waits for. The member's
// files are never trusted without that peer. But as soon as the other members work, they remove this one, and it joins anew.
func (c *Catalog) ReplaceWaitingMember() { c.seat.replaceable.Store(true) }

// ReplacedWaitingMember reports whether that has happened.
func (c *Catalog) ReplacedWaitingMember() bool { return c.seat.replaced.Load() }

// HasSeat reports whether this node should run a member.
func (c *Catalog) HasSeat() bool { return c.seated(c.State()) }

// start notes a member that may not vote before it returns, so that Ready is never early.
func (s *seat) start() {
	// One that has joined may be a learner still, and a copy's may have been replaced since.
	if cl, isMember := s.claimFor(s.c.State().Charter); !isMember || !cl.Founding || s.c.cfg.Copied {
		s.brokenSince.Store(new(time.Now()))
	}
	s.unseen.Store(true)
	s.c.workers.Go(s.run)
}

// keepMending starts the time for a repair afresh, if one is needed.
func (s *seat) keepMending() {
	if s.brokenSince.Load() != nil {
		s.brokenSince.Store(new(time.Now()))
	}
}

func (s *seat) run() {
	ctx := s.c.ctx
	untrusted := s.c.cfg.Trusted
	var complained time.Time
	for failures := 0; ctx.Err() == nil; {
		state, newer := s.c.Watch()
		cl, isMember := s.claimFor(state.Charter)
		if !isMember {
			s.empty.Store(true)
		}
		var err error
		switch {
		case s.suspended():
			_ = sleep.For(ctx, 100*time.Millisecond)
		case untrusted != nil && !s.isRebuilding(state.Charter):
			select {
			case <-untrusted:
				untrusted = nil
				s.standBack(ctx)
				s.keepMending()
			case <-time.After(time.Second):
				if s.replaceable.Load() && s.c.seated(state) && s.retire(ctx) == nil {
					untrusted = nil
					s.brokenSince.Store(new(time.Now()))
					s.replaced.Store(true)
				}
			case <-newer:
			case <-ctx.Done():
			}
		case isMember:
			err = s.serveOrRetire(ctx, cl)
		case s.isRebuilding(state.Charter):
			// A new member has nothing that it could have forgotten, and the peers may need it to find this node.
			untrusted = nil
			err = s.startOver(claim{Charter: state.Charter.ID, Peers: state.Charter.Peers, Founding: true})
			s.rebuilding.Store(nil)
			s.crashes, s.damaged = 0, false
		case s.c.seated(state):
			err = s.rejoin(ctx)
		default:
			s.brokenSince.Store(nil) // A seat that it is given later replaces no vote of this node's.
			select {
			case <-newer:
			case <-ctx.Done():
			}
		}
		if err == nil {
			failures = 0
			continue
		}
		if failures > 0 && time.Since(complained) > 30*time.Second && ctx.Err() == nil {
			s.c.log.Warn("this node's catalog member is not running", "reason", err)
			complained = time.Now()
		}
		failures++
		_ = sleep.For(ctx, min(time.Duration(failures)*200*time.Millisecond, 5*time.Second))
	}
}

// serveOrRetire runs the member until it stops. One that keeps failing is
// retired if the others can do without it, and otherwise tried again.
func (s *seat) serveOrRetire(ctx context.Context, cl claim) error {
	if s.damaged || s.crashes >= crashLimit || s.crashes > 0 && !s.c.seated(s.c.State()) {
		if err := s.retire(ctx); err == nil {
			return nil
		}
	}
	began := time.Now()
	err := s.serve(ctx, cl)
	if err == nil {
		return nil
	}
	if time.Since(began) > calmSpell {
		s.crashes = 0
	}
	s.crashes++
	s.brokenSince.CompareAndSwap(nil, new(time.Now()))
	if s.crashes <= crashLimit {
		s.c.log.Warn("this node's catalog member stopped", "reason", err)
	}
	s.damaged = errors.Is(err, member.ErrDamaged) || errors.Is(err, errBadValue) || errors.Is(err, errLeftOut)
	if s.damaged {
		s.has.Store(0)
	}
	return err
}

// retire has the others remove any member of this node, and deletes its files.
func (s *seat) retire(ctx context.Context) error {
	others, err := s.connectOthers(ctx)
	if err != nil {
		return err
	}
	defer others.Close()
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	list, err := others.MemberList(ctx)
	if err != nil {
		return err
	}
	for _, m := range list.Members {
		if !s.isMine(m) {
			continue
		}
		if _, err := others.MemberRemove(ctx, m.ID); err != nil {
			return err
		}
		s.c.log.Info("removed this node's old catalog member")
	}
	s.crashes, s.damaged = 0, false
	return s.discard()
}

// rejoin makes this node a new learner, which votes only once it has caught up.
func (s *seat) rejoin(ctx context.Context) error {
	if err := s.retire(ctx); err != nil {
		return err
	}
	others, err := s.connectOthers(ctx)
	if err != nil {
		return err
	}
	defer others.Close()
	if !s.c.seated(others.state) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	added, err := others.MemberAddAsLearner(ctx, []string{s.peerURL()})
	if err != nil {
		return err
	}
	var peers []string
	for _, m := range added.Members {
		// Only this member's own name matters, and the others may have none yet.
		name := fmt.Sprintf("@%x", m.ID)
		if m.ID == added.Member.ID {
			name = s.c.cfg.Name
		}
		peers = append(peers, name+"="+m.PeerURLs[0])
	}
	s.c.log.Info("joining the catalog as a learner")
	return s.startOver(claim{Charter: others.state.Charter.ID, Peers: strings.Join(peers, ",")})
}

func (s *seat) connectOthers(ctx context.Context) (*conn, error) {
	state := s.c.State()
	me, _ := s.c.self(state)
	others, err := s.c.connect(ctx, state, me.ID)
	if err == nil {
		s.reachedAt.Store(new(time.Now()))
		s.keepMending()
	}
	return others, err
}

func (s *seat) peerURL() string { return s.c.net.url(s.c.cfg.Advertise, etcdPeerPort) }

// isMine knows a member by its name or, as it has none until it starts, its URL.
func (s *seat) isMine(m *etcdserverpb.Member) bool {
	return m.Name == s.c.cfg.Name || slices.Contains(m.PeerURLs, s.peerURL())
}
