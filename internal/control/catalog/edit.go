package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	stateKey    = "waybill/state"
	editTimeout = 10 * time.Second
)

var (
	// ErrDown means that no majority of the catalog's members answered. An edit
	// that ends with it may or may not have been made.
	ErrDown = errors.New("the catalog is not available")
	// ErrDeposed means that another balancer may have been elected. The edit may have been made before that.
	ErrDeposed = errors.New("no longer the elected balancer")

	errBadValue = errors.New("the member holds a wrong value")
	errConflict = errors.New("another edit came first")
)

// Edit changes the state. change is given a copy of the newest state, and is
// called again if another edit comes first. If it fails, nothing is changed.
func (c *Catalog) Edit(ctx context.Context, change func(*State) error) (*State, error) {
	return c.edit(ctx, c.State(), nil, change)
}

// Check reports whether the catalog could take an edit now, and brings State
// up to date if so.
func (c *Catalog) Check(ctx context.Context) error {
	conn, err := c.connect(ctx, c.State(), 0)
	if err != nil {
		return err
	}
	return conn.Close()
}

// edit is Edit from a known state, and only while fence holds.
func (c *Catalog) edit(ctx context.Context, known *State, fence []clientv3.Cmp, change func(*State) error) (*State, error) {
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	e := editor{author: &c.author, change: change, fence: fence}
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		conn, err := c.connect(ctx, known, 0)
		if err == nil {
			// The node may have learnt meanwhile of an edit that the catalog has forgotten. Another in its place would hide that.
			if latest := c.State(); latest != nil && latest.Charter.ID == known.Charter.ID && latest.Revision > conn.state.Revision {
				err = conn.read(ctx, latest)
			}
			if err == nil {
				err = e.try(ctx, conn)
			}
			conn.Close()
		}
		if err == nil {
			return e.sent, c.confirm(e.sent)
		}
		if refused, is := errors.AsType[changeError](err); is {
			return nil, refused.error
		}
		if errors.Is(err, ErrDeposed) {
			return nil, err
		}
		if sleep.For(ctx, rand.N(pause)) != nil {
			if !errors.Is(err, ErrDown) {
				err = fmt.Errorf("%w: %v", ErrDown, err)
			}
			return nil, err
		}
	}
}

// confirm takes the state that an edit made. It fails if the node has meanwhile moved to a catalog without that edit.
func (c *Catalog) confirm(made *State) error {
	if err := c.adopt(made); err != nil {
		return err
	}
	if s := c.State(); s != nil && s.Charter.ID != made.Charter.ID && !s.includes(made) {
		return fmt.Errorf("%w: this node has moved to another one", ErrDown)
	}
	return nil
}

// editor makes one edit at most once. A transaction that got no answer may have committed, or may yet. So
// the same draft is sent until the state that it was made from is replaced, and etcd's history says by what.
type editor struct {
	author *author
	change func(*State) error
	fence  []clientv3.Cmp
	// sent is the draft whose fate is open, if any, and over the version that it would replace.
	sent *State
	over int64
}

// changeError is the failure of an edit's own function.
type changeError struct{ error }

// try returns nil if sent has committed.
func (e *editor) try(ctx context.Context, conn *conn) error {
	if e.sent != nil && conn.version != e.over {
		next, err := conn.valueAfter(ctx, e.over)
		if err != nil || bytes.Equal(next, e.sent.encoded) {
			return err
		}
		e.sent = nil
	}
	if e.sent != nil {
		return conn.put(ctx, e.sent, e.fence)
	}
	draft := conn.state.draft()
	if err := e.change(draft); err != nil {
		return changeError{err}
	}
	e.author.succeed(draft, conn.state)
	err := conn.put(ctx, draft.seal(), e.fence)
	if !errors.Is(err, errConflict) {
		e.sent, e.over = draft, conn.version
	}
	return err
}

// conn is a connection to one etcd member, and what was last read through it.
type conn struct {
	*clientv3.Client
	state *State
	// version is etcd's revision of the state's key.
	version int64
}

// connect returns a connection to whichever seated node, other than except,
// first gives a state that a majority vouches for.
func (c *Catalog) connect(ctx context.Context, known *State, except cluster.NodeID) (*conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	type result struct {
		conn *conn
		err  error
	}
	results := make(chan result, len(known.Seats))
	asked := 0
	for _, id := range known.Seats {
		if node, ok := known.Node(id); ok && id != except {
			asked++
			go func() {
				conn, err := c.connectTo(ctx, node.ClientAddr, known)
				results <- result{conn, err}
			}()
		}
	}
	var winner *conn
	err := errors.New("no other member")
	for range asked {
		switch r := <-results; {
		case errors.As(r.err, new(closedError)):
			// No member can do better, so a silent one is not waited for.
			cancel(r.err)
		case r.err != nil:
			err = r.err
		case winner == nil:
			winner = r.conn
			cancel(nil)
		default:
			r.conn.Close()
		}
	}
	if winner == nil {
		if closed, is := errors.AsType[closedError](context.Cause(ctx)); is {
			err = closed
		}
		return nil, fmt.Errorf("%w: %v", ErrDown, err)
	}
	if err := c.adopt(winner.state); err != nil {
		winner.Close()
		return nil, fmt.Errorf("%w: it has a map of another lineage: %v", ErrDown, err)
	}
	return winner, nil
}

func (c *Catalog) connectTo(ctx context.Context, addr string, known *State) (*conn, error) {
	client, err := c.net.dialEtcd(addr)
	if err != nil {
		return nil, err
	}
	conn := &conn{Client: client}
	if err := conn.read(ctx, known); err != nil {
		client.Close()
		return nil, err
	}
	return conn, nil
}

// read makes a linearizable read of the state. known was committed before the
// read began, so a member that gives anything older has lost or damaged data.
func (c *conn) read(ctx context.Context, known *State) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, err := c.Get(ctx, stateKey)
	if err != nil {
		return err
	}
	if len(resp.Kvs) == 0 {
		return fmt.Errorf("%w: none", errBadValue)
	}
	s := known
	if value := resp.Kvs[0].Value; string(value) != string(known.encoded) {
		if s, err = decodeState(value); err != nil {
			return fmt.Errorf("%w: %v", errBadValue, err)
		}
	}
	if s.Charter.ID == closedPrefix+known.Charter.ID {
		return fmt.Errorf("%w: %w", errBadValue, closedError{s, resp.Kvs[0].ModRevision})
	}
	if s.Charter.ID != known.Charter.ID {
		return fmt.Errorf("%w: revision %d of %s, after %d of %s", errBadValue, s.Revision, s.Charter.ID, known.Revision, known.Charter.ID)
	}
	if s.Revision < known.Revision {
		return fmt.Errorf("%w: %w", errBadValue, behindError{s, known.Revision, resp.Kvs[0].ModRevision})
	}
	c.state, c.version = s, resp.Kvs[0].ModRevision
	return nil
}

// valueAfter returns the state that replaced a version.
func (c *conn) valueAfter(ctx context.Context, version int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	changes := <-c.Watch(ctx, stateKey, clientv3.WithRev(version+1))
	if len(changes.Events) == 0 {
		return nil, fmt.Errorf("can't tell whether the edit was made: %w", cmp.Or(changes.Err(), ctx.Err(), ErrDown))
	}
	return changes.Events[0].Kv.Value, nil
}

// put stores s, if fence holds and the state is still the one last read.
func (c *conn) put(ctx context.Context, s *State, fence []clientv3.Cmp) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	unchanged := clientv3.Compare(clientv3.ModRevision(stateKey), "=", c.version)
	swap := clientv3.OpTxn([]clientv3.Cmp{unchanged}, []clientv3.Op{clientv3.OpPut(stateKey, string(s.encoded))}, nil)
	resp, err := c.Txn(ctx).If(fence...).Then(swap).Commit()
	switch {
	case err != nil:
		return err
	case !resp.Succeeded:
		return ErrDeposed
	case !resp.Responses[0].GetResponseTxn().Succeeded:
		return errConflict
	}
	return nil
}
