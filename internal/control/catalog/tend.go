package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/catalog/member"
)

const (
	checkEvery   = 5 * time.Second
	recheckEvery = 200 * time.Millisecond
	// strikeLimit is how many checks in a row a member may fail, while the
	// others pass them, before it counts as broken.
	strikeLimit = 20
	// After strikesToWait of them, the node is not ready.
	strikesToWait = 3
)

// errLeftOut means that the other members work, and this one is not among them.
var errLeftOut = errors.New("the catalog goes on without this member")

// serve runs the member and watches over it. It returns nil if it stopped the
// member for no fault of the member's.
func (s *seat) serve(ctx context.Context, cl claim) error {
	cfg, trustChanged := s.c.cfg, s.c.net.trustChanged()
	process, err := member.Start(member.Spec{
		Name: cfg.Name, Dir: s.etcdDir(), MarkFile: s.markPath(),
		Endpoints: s.c.net.endpoints(cfg.Listen, cfg.Advertise),
		Catalog:   cl.Charter, Peers: cl.Peers, Founding: cl.Founding,
	}, s.c.log)
	if err != nil {
		return err
	}
	defer process.Stop()
	s.runs.Store(true)
	defer s.runs.Store(false)

	running, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for !s.suspended() {
			select {
			case <-s.wake:
			case <-trustChanged:
				return
			case <-process.Done():
				return
			case <-running.Done():
				return
			}
		}
	}()
	err = s.tend(running, cl)
	select {
	case <-process.Done():
		return process.Err()
	default:
		return err
	}
}

// tend reads the state through this node's member, whenever it changes and
// every little while. That keeps the node's map fresh, and tests the member.
func (s *seat) tend(ctx context.Context, cl claim) error {
	// The node's name may lead to another member, and this connection is kept.
	client, err := s.c.net.dialEtcd(numeric(s.c.cfg.Listen))
	if err != nil {
		return err
	}
	defer client.Close()
	own := &conn{Client: client}
	var edits clientv3.WatchChan
	var seats []cluster.NodeID
	chores := time.NewTicker(checkEvery)
	defer chores.Stop()
	for strikes := 0; ctx.Err() == nil; {
		known := s.c.State()
		if known.Charter.ID != cl.Charter {
			return nil
		}
		err := own.read(ctx, known)
		if errors.Is(err, errBadValue) && known.Revision == known.Charter.Revision && own.version == 0 {
			// A new etcd cluster is empty until one of its members fills it.
			if own.put(ctx, known, nil) == nil {
				continue
			}
			err = own.read(ctx, known)
		}
		if err != nil {
			s.warnOf(ctx, "mend the catalog", s.c.mendForgotten(ctx, own, known, err))
			if err := s.secondOpinion(ctx, err, &strikes); err != nil {
				return err
			}
			_ = sleep.For(ctx, recheckEvery)
			continue
		}
		strikes = 0
		s.brokenSince.Store(nil)
		s.empty.Store(false)
		s.unseen.Store(false)
		s.readAt.Store(new(time.Now()))
		s.has.Store(own.state.Revision)
		_ = s.c.adopt(own.state) // The node then halts, or goes without a catalog.
		if !slices.Equal(seats, own.state.Seats) {
			seats = own.state.Seats
			s.keepHouse(ctx, own)
		}
		if edits == nil {
			edits = own.Watch(ctx, stateKey, clientv3.WithRev(own.version+1))
		}
		select {
		case _, open := <-edits:
			if !open {
				edits = nil
				_ = sleep.For(ctx, recheckEvery)
			}
		case <-chores.C:
			s.keepHouse(ctx, own)
		case <-ctx.Done():
		}
	}
	return nil
}

// secondOpinion asks the other members why this one failed a check. It promotes
// a learner, and returns an error if the member should be given up. While the
// others fail too, the member is not to blame.
func (s *seat) secondOpinion(ctx context.Context, failure error, strikes *int) error {
	others, err := s.connectOthers(ctx)
	if err != nil {
		return nil
	}
	defer others.Close()
	if errors.Is(failure, errBadValue) && others.state.Revision > others.state.Charter.Revision {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	list, err := others.MemberList(ctx)
	if err != nil {
		return nil
	}
	i := slices.IndexFunc(list.Members, s.isMine)
	if i < 0 {
		return errLeftOut
	}
	// etcd refuses to promote a learner that is behind. One with a name has started.
	if m := list.Members[i]; m.IsLearner && m.Name != "" {
		if _, err := others.MemberPromote(ctx, m.ID); err == nil {
			s.c.log.Info("this node's catalog member has caught up, and votes")
		}
	}
	s.correctURL(ctx, others, list.Members[i])
	if *strikes++; *strikes >= strikesToWait {
		s.brokenSince.CompareAndSwap(nil, new(time.Now()))
	}
	if *strikes >= strikeLimit {
		return fmt.Errorf("%w: %v", errLeftOut, failure)
	}
	return nil
}

// keepHouse does a sound member's chores. What fails is tried again next time.
func (s *seat) keepHouse(ctx context.Context, own *conn) {
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	if list, err := own.MemberList(ctx, clientv3.WithSerializable()); err == nil {
		if i := slices.IndexFunc(list.Members, s.isMine); i >= 0 {
			s.correctURL(ctx, own, list.Members[i])
		}
		s.removeUnseated(ctx, own, list.Members)
		s.removeRevoked(ctx, own, list.Members)
	}
	// Status costs no entry in the log, as AlarmList does.
	if status, err := own.Status(ctx, own.Endpoints()[0]); err != nil || len(status.Errors) == 0 {
		return
	}
	alarms, err := own.AlarmList(ctx)
	if err != nil {
		return
	}
	full := slices.DeleteFunc(alarms.Alarms, func(a *etcdserverpb.AlarmMember) bool { return a.Alarm != etcdserverpb.AlarmType_NOSPACE })
	if len(full) > 0 {
		s.makeRoom(ctx, own, full)
	}
}

// makeRoom shrinks this member. etcd refuses writes from the moment that one is over its quota until that one's alarm is
// disarmed. A member that answers sees to its own, and needs it to know that it must. Any other would stop all edits for good.
func (s *seat) makeRoom(ctx context.Context, own *conn, alarms []*etcdserverpb.AlarmMember) {
	status, err := own.Status(ctx, own.Endpoints()[0])
	if err != nil {
		return
	}
	s.c.log.Warn("the catalog is over its quota; compacting it")
	// Another member may have come first.
	if _, err := own.Compact(ctx, status.Header.Revision, clientv3.WithCompactPhysical()); !errors.Is(err, rpctypes.ErrCompacted) {
		s.warnOf(ctx, "compact the catalog", err)
	}
	if _, err := own.Defragment(ctx, own.Endpoints()[0]); err != nil {
		s.warnOf(ctx, "shrink the catalog's file", err)
		return
	}
	list, err := own.MemberList(ctx)
	if err != nil {
		return
	}
	for _, alarm := range alarms {
		itsOwnTask := func(m *etcdserverpb.Member) bool {
			return m.ID == alarm.MemberID && !s.isMine(m) && s.c.memberWorksOn(ctx, s.c.nodeOf(own.state, m))
		}
		if !slices.ContainsFunc(list.Members, itsOwnTask) {
			_, err := own.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm))
			s.warnOf(ctx, "let the catalog take edits again", err)
		}
	}
}

func (c *Catalog) memberWorksOn(ctx context.Context, node cluster.Node) bool {
	if node.ID == 0 {
		return false
	}
	conn, err := c.connectTo(ctx, node.ClientAddr, c.State())
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// removeUnseated removes a member whose node has lost its seat. etcd can't fence
// a removal, so the balancer makes only the edit, and the members do the rest.
func (s *seat) removeUnseated(ctx context.Context, own *conn, members []*etcdserverpb.Member) {
	// Read after the list was, so that a member that was just added has its seat.
	if own.read(ctx, s.c.State()) != nil {
		return
	}
	for _, m := range members {
		if node := s.c.nodeOf(own.state, m); !own.state.Seated(node.ID) {
			if _, err := own.MemberRemove(ctx, m.ID); err == nil {
				s.c.log.Info("removed a catalog member that has no seat", "member", m.Name)
			}
			return
		}
	}
}

// correctURL tells etcd if this node has come back at a new address.
func (s *seat) correctURL(ctx context.Context, via *conn, mine *etcdserverpb.Member) {
	if !mine.IsLearner && !slices.Contains(mine.PeerURLs, s.peerURL()) {
		_, err := via.MemberUpdate(ctx, mine.ID, []string{s.peerURL()})
		s.warnOf(ctx, "tell the catalog's members of this one's new address", err)
	}
}

// warnOf logs the failure of a chore, unless the member is being stopped.
func (s *seat) warnOf(ctx context.Context, chore string, err error) {
	if err != nil && ctx.Err() != context.Canceled {
		s.c.log.Warn("can't "+chore+" yet", "error", err)
	}
}
