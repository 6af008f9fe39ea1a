// Package backup copies a cluster's data out, and back in: the verbs backup, restore, export and import.
// A forced recovery (recover.go) is a restore from a surviving replica.
//
// It is a client with an admin token, so nodes need no way to the destination. It takes an image
// of each shard (images.go) and follows its committed log from there (log.go). A cut is a shard
// time that all shards' logs have passed (take.go). What images and entries hold is the engine's affair.
//
// Any number of workers share a backup or a restore (crew.go). In a backup, one of them makes the cuts
// (lead.go), from images that the others offer it through the destination (offers.go).
package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// perNode is how many shards go to or from one node at once. A token may have 16 connections to it.
const perNode = desk.PerNode

// remote is a cluster, and where its shards were last seen.
type remote struct {
	client admin.Client
	scheme string

	mu   sync.Mutex
	seen *admin.Whereabouts
	// lookedAt is when that was asked for.
	lookedAt time.Time
	// addrs has all the nodes that were ever known. One that fails a request goes to the end.
	addrs []string

	// looking is held during a look.
	looking sync.Mutex
}

func connect(ctx context.Context, client *admin.Client) (*remote, error) {
	r := &remote{client: *client, addrs: strings.Split(client.Addr, ",")}
	if scheme, _, ok := strings.Cut(r.addrs[0], "://"); ok {
		r.scheme = scheme + "://"
	}
	transport := &http.Transport{}
	if client.HTTP != nil {
		theirs := client.HTTP.Transport
		if follow, ok := theirs.(byname.Follow); ok {
			theirs = follow.RoundTripper
		}
		transport = theirs.(*http.Transport).Clone()
	}
	transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = perNode+2, timeout.Stuck
	r.client.HTTP = byname.Client(transport)
	err := r.look(ctx)
	if err == nil && r.view().Protocol != peer.Protocol {
		err = final{errors.New("the cluster runs another version of Waybill: use the program that its nodes run")}
	}
	return r, err
}

func (r *remote) close() { r.client.HTTP.CloseIdleConnections() }

// call makes an edit of the catalog, which must be safe to make twice.
func (r *remote) call(ctx context.Context, path string, request, answer any) error {
	_, err := r.callAny(ctx, "POST", path, timeout.Stuck, request, answer)
	return err
}

// callAny goes from node to node until one answers, or refuses for good. It returns that one's address.
// A whole zone may be silent, so a GET goes to more nodes each time that those which have it are overdue.
func (r *remote) callAny(ctx context.Context, method, path string, patience time.Duration, request, answer any) (_ string, failure error) {
	type reply struct {
		addr string
		body json.RawMessage
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left, open := r.addresses(), map[string]bool{}
	replies := make(chan reply, len(left))
	ask := func(count int) {
		for ; count > 0 && len(left) > 0; count, left = count-1, left[1:] {
			open[left[0]] = true
			go func(got reply) {
				got.err = r.callNode(ctx, got.addr, method, path, patience, request, &got.body)
				replies <- got
			}(reply{addr: left[0]})
		}
	}
	for ask(1); len(open) > 0; {
		var got reply
		var overdue <-chan time.Time
		if method == "GET" && len(left) > 0 {
			overdue = time.After(timeout.SecondOpinion)
		}
		select {
		case got = <-replies:
		case <-overdue:
			for addr := range open {
				r.avoid(addr)
			}
			ask(3 * len(open))
			continue
		}
		addr, err := got.addr, got.err
		if delete(open, addr); err == nil {
			err = json.Unmarshal(got.body, answer)
		}
		if err == nil {
			return addr, nil
		}
		r.avoid(addr)
		refused := errors.As(err, new(*admin.Error))
		if refused && isFinal(err) {
			return addr, err
		}
		// A node's reason says more than another's silence.
		if refused || !errors.As(failure, new(*admin.Error)) {
			failure = err
		}
		ask(1)
	}
	return "", failure
}

func (r *remote) addresses() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.addrs)
}

func (r *remote) avoid(addr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addrs = append(slices.DeleteFunc(r.addrs, func(other string) bool { return other == addr }), addr)
}

func (r *remote) callNode(ctx context.Context, addr, method, path string, patience time.Duration, request, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := r.client.Open(ctx, addr, method, path, asJSON(request))
	if err != nil {
		return err
	}
	defer response.Close()
	return json.NewDecoder(response).Decode(answer)
}

func asJSON(value any) io.Reader {
	if value == nil {
		return nil
	}
	data, _ := json.Marshal(value) // These are plain structs.
	return bytes.NewReader(data)
}

// A request is for one node's own replicas.
type request struct {
	node         cluster.NodeID
	method, path string
	query        url.Values
	body         io.Reader
	// patience is how long the node may take or give no byte.
	patience time.Duration
	// overdue, if set, is called whenever that has lasted for timeout.SecondOpinion.
	overdue func()
}

var errSilent = errors.New("the node has stopped answering")

// stream makes a request, and has read take the answer.
func (r *remote) stream(ctx context.Context, req request, read func(io.Reader) error) error {
	view := r.view()
	addr, up := view.Addrs[req.node]
	if !up {
		return errors.New("it has no owner, or its nodes are down")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(req.patience, func() { cancel(errSilent) })
	reminder := time.AfterFunc(timeout.SecondOpinion, func() {
		if req.overdue != nil {
			req.overdue()
		}
	})
	stop := func() { watchdog.Stop(); reminder.Stop() }
	start := func() { watchdog.Reset(req.patience); reminder.Reset(timeout.SecondOpinion) }
	defer stop()
	if req.body != nil {
		req.body = watched{req.body, stop, start}
	}
	req.query.Set("cluster", view.Cluster)
	req.query.Set(feed.Protocol, peer.Protocol)
	response, err := r.client.Open(ctx, r.scheme+addr, req.method, req.path+"?"+req.query.Encode(), req.body)
	isNew := req.path == feed.ImportPath || req.path == feed.EventsPath
	if refusal, ok := errors.AsType[*admin.Error](err); ok && isNew && refusal.Status == http.StatusNotFound {
		return final{fmt.Errorf("%s has no import or export of events: upgrade the nodes to this version of Waybill first", addr)}
	} else if err != nil {
		r.avoid(r.scheme + addr)
		return err
	}
	defer response.Close()
	stop()
	if err = read(watched{response, start, stop}); err == nil {
		start()
		_, _ = io.Copy(io.Discard, response) // Only a connection that was read to its end is used again.
	}
	return err
}

// watched keeps the time that we take ourselves from counting against a node.
type watched struct {
	io.Reader
	before, after func()
}

func (w watched) Read(p []byte) (int, error) {
	w.before()
	defer w.after()
	return w.Reader.Read(p)
}

func shardQuery(shard uint32) url.Values { return url.Values{"shard": {fmt.Sprint(shard)}} }

// final marks an error that trying the cluster again will not mend.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// isFinal goes by what the cluster has said. A wrong certificate, or a gateway's 502, is only the word of one address, which a stale name may have led to.
func isFinal(err error) bool {
	refusal, refused := errors.AsType[*admin.Error](err)
	return refused && !refusal.Foreign && refusal.Status < http.StatusInternalServerError || errors.As(err, new(final)) || errors.Is(err, archive.ErrKey)
}

// retryPause is about the time between two tries of the cluster.
const retryPause = 200 * time.Millisecond

// persist tries until it succeeds, with a new look at the cluster each time.
func (r *remote) persist(ctx context.Context, try func() error) error {
	for outage, last := time.Duration(0), time.Now(); ; {
		err := try()
		// A try that went on for long was at work for most of that time, and then met a failover.
		outage, last = outage+min(time.Since(last), timeout.Stuck/3), time.Now()
		if err == nil || isFinal(err) || outage > timeout.Outage {
			return err
		}
		if err := sleep.For(ctx, retryPause/2+rand.N(retryPause)); err != nil {
			return err
		}
		if err := r.look(ctx); isFinal(err) {
			return err
		}
	}
}

// watch looks at the cluster until step is done, or has failed for too long.
func (r *remote) watch(ctx context.Context, step func(*admin.Whereabouts) (done bool, err error)) error {
	for done := false; ; {
		err := r.persist(ctx, func() (err error) {
			if err = r.look(ctx); err == nil {
				done, err = step(r.view())
			}
			return err
		})
		if done || err != nil {
			return err
		}
		if err := sleep.For(ctx, retryPause); err != nil {
			return err
		}
	}
}
