package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	electionPrefix = "waybill/balancer"
	leaseSeconds   = 4
)

// Office is one node's spell as the elected balancer.
type Office struct {
	c     *Catalog
	own   *clientv3.Client
	fence []clientv3.Cmp
}

// Edit is Catalog.Edit, in a transaction that fails with ErrDeposed unless this
// node still holds the office. That, and not the lease's timing, is the fence.
func (o *Office) Edit(ctx context.Context, change func(*State) error) (*State, error) {
	return o.c.edit(ctx, o.c.State(), o.fence, change)
}

// Voters lists the nodes whose etcd members vote.
func (o *Office) Voters(ctx context.Context) ([]cluster.NodeID, error) {
	return o.c.voters(ctx, o.own)
}

// Lead campaigns whenever this node has a seat, until ctx ends. Each
// time that it wins it calls work, with a context that ends with the office.
func (c *Catalog) Lead(ctx context.Context, work func(context.Context, *Office)) {
	for ctx.Err() == nil {
		s, newer := c.Watch()
		if !c.seated(s) {
			select {
			case <-newer:
			case <-ctx.Done():
			}
			continue
		}
		if err := c.stand(ctx, work); err != nil {
			c.log.Debug("not standing for balancer", "reason", err)
		}
		_ = sleep.For(ctx, 250*time.Millisecond)
	}
}

func (c *Catalog) stand(ctx context.Context, work func(context.Context, *Office)) error {
	own, err := c.connectTo(ctx, c.cfg.Advertise, c.State())
	if err != nil {
		return err
	}
	defer own.Close()
	granting, cancel := context.WithTimeout(ctx, callTimeout)
	lease, err := own.Grant(granting, leaseSeconds)
	cancel()
	if err != nil {
		return err
	}
	defer func() {
		// So that a successor need not wait for the lease to run out.
		ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
		defer cancel()
		_, _ = own.Revoke(ctx, lease.ID)
	}()
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	session, err := concurrency.NewSession(own.Client, concurrency.WithLease(lease.ID), concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	go func() {
		defer cancel()
		for s, newer := c.Watch(); c.seated(s); s, newer = c.Watch() {
			select {
			case <-newer:
			case <-session.Done():
				return
			}
		}
	}()

	election := concurrency.NewElection(session, electionPrefix)
	// A campaign that is cancelled tries to withdraw, for as long as its client is open.
	keepOpen := context.AfterFunc(ctx, func() { time.AfterFunc(300*time.Millisecond, func() { own.Close() }) })
	err = election.Campaign(ctx, c.cfg.Name)
	keepOpen()
	if err != nil {
		return err
	}
	stillMine := clientv3.Compare(clientv3.CreateRevision(election.Key()), "=", election.Rev())
	work(ctx, &Office{c: c, own: own.Client, fence: []clientv3.Cmp{stillMine}})
	return nil
}

// Health is how the catalog stands.
type Health struct {
	// Voters are the seated nodes whose members have just answered. With none, the catalog is down.
	Voters []cluster.NodeID
	// Balancer is the name of the elected node, if any.
	Balancer string
	// Closed is true if it waits for an operator: see ErrClosed.
	Closed bool
}

// Health reads through each member, as only a voter with a majority behind it can.
// etcd's list of members would not do: a dead one stays on it.
func (c *Catalog) Health(ctx context.Context) Health {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var h Health
	var mu sync.Mutex
	var calls sync.WaitGroup
	s := c.State()
	for _, id := range s.Seats {
		node, _ := s.Node(id)
		calls.Go(func() {
			conn, err := c.connectTo(ctx, node.ClientAddr, s)
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				h.Closed = h.Closed || errors.As(err, new(closedError))
				return
			}
			defer conn.Close()
			if c.adopt(conn.state) != nil {
				return
			}
			first, err := conn.Get(ctx, electionPrefix, clientv3.WithFirstCreate()...)
			mu.Lock()
			defer mu.Unlock()
			h.Voters = append(h.Voters, id)
			if err == nil && len(first.Kvs) > 0 {
				h.Balancer = string(first.Kvs[0].Value)
			}
		})
	}
	calls.Wait()
	slices.Sort(h.Voters)
	// A dead balancer's lease takes a while to run out.
	if balancer, _ := s.NodeNamed(h.Balancer); !slices.Contains(h.Voters, balancer.ID) {
		h.Balancer = ""
	}
	return h
}

// voters gives zero for a member whose node is no longer in the map.
func (c *Catalog) voters(ctx context.Context, via *clientv3.Client) ([]cluster.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	list, err := via.MemberList(ctx)
	if err != nil {
		return nil, err
	}
	var voters []cluster.NodeID
	for _, m := range list.Members {
		if !m.IsLearner {
			voters = append(voters, c.nodeOf(c.State(), m).ID)
		}
	}
	slices.Sort(voters)
	return voters, nil
}

// nodeOf knows a member by its name or, as it has none until it starts, its URL.
func (c *Catalog) nodeOf(s *State, m *etcdserverpb.Member) cluster.Node {
	for _, n := range s.Nodes {
		if m.Name == n.Name || m.Name == "" && slices.Contains(m.PeerURLs, c.net.url(n.ClientAddr, etcdPeerPort)) {
			return n
		}
	}
	return cluster.Node{}
}
