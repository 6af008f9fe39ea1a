package drill

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// The final reads go to owners, so a follower could lack events unnoticed. The drill therefore ends by exporting all histories,
// and reading each from every replica. A stale read is answered from the asked node's own copy, if that is fresh enough.

const historiesAtOnce, readsAtOnce = 200, 8

// provenStaleness is the max_stale from which a replica answers even the first read itself.
const provenStaleness = 6 * time.Second

type replicaCheck struct {
	*prober
	// began is after the last write.
	began time.Time
	read  atomic.Int64
}

// checkReplicas needs every shard to have its copies.
func (p *prober) checkReplicas(ctx context.Context) error {
	c, holders := &replicaCheck{prober: p, began: time.Now()}, make([][]string, p.Shards)
	if err := p.awaitEveryShard(ctx, func(s admin.Shard) bool { holders[s.Shard] = s.Replicas; return s.Owner != "" }); err != nil {
		return err
	}
	if err := sleep.For(ctx, provenStaleness-time.Since(c.began)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	batches := map[*node][]*api.KeyedRecord{}
	flush := func(n *node) {
		batch := batches[n]
		delete(batches, n)
		group.Go(func() error { return c.compare(ctx, n, batch) })
	}
	members := p.members()
	err := p.eachExported(ctx, func(r *api.KeyedRecord) {
		for _, n := range members {
			if len(r.Events) > 0 && slices.Contains(holders[api.ShardOf(r.Key, p.Shards)], n.Name) {
				if batches[n] = append(batches[n], r); len(batches[n]) == historiesAtOnce {
					flush(n)
				}
			}
		}
	})
	for n := range batches {
		flush(n)
	}
	if err = errors.Join(group.Wait(), err); err != nil {
		return fmt.Errorf("reading all histories from every replica: %w", err)
	}
	p.say("Read %d copies of histories from their replicas.", c.read.Load())
	return nil
}

func (d *drill) eachExported(ctx context.Context, visit func(*api.KeyedRecord)) error {
	export := exec.CommandContext(ctx, d.Binary, "export", "--events", "--addr", d.members()[0].URL())
	export.Env = d.operatorEnv()
	out, err := export.StdoutPipe()
	if err != nil {
		return err
	} else if err := export.Start(); err != nil {
		return err
	}
	var malformed error
	for lines := bufio.NewReader(out); err == nil; {
		var line []byte
		if line, err = lines.ReadBytes('\n'); err == nil && malformed == nil {
			r := new(api.KeyedRecord)
			malformed = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(line, r)
			visit(r)
		}
	}
	if err == io.EOF {
		err = nil
	}
	return errors.Join(err, malformed, export.Wait())
}

// maxStale takes in every write.
func (c *replicaCheck) maxStale() string {
	return fmt.Sprint(max(time.Since(c.began).Milliseconds(), 1), "ms")
}

// compare reads a history page by page only if one request has not shown it to be the same. It may be long, or have expired since.
func (c *replicaCheck) compare(ctx context.Context, n *node, exported []*api.KeyedRecord) error {
	request, batch := &api.RecordsRequest{Last: api.MaxPageEvents, Partial: true, MaxStale: c.maxStale()}, new(api.RecordBatch)
	for _, r := range exported {
		request.Keys = append(request.Keys, r.Key)
	}
	if err := c.get(ctx, n, "/v1/records", nil, request, batch); err != nil {
		return err
	} else if len(batch.Records) != len(exported) {
		return fmt.Errorf("%s gave %d records for %d keys", n.Name, len(batch.Records), len(exported))
	}
	for i, r := range exported {
		for field, page := range r.Events {
			if c.read.Add(1); sameEvents(page.Events, batch.Records[i].Events[field].GetEvents()) {
				continue
			}
			held, err := c.history(ctx, n, r.Key, field, true)
			if err != nil {
				return err
			} else if sameEvents(page.Events, held) {
				continue
			}
			if now, err := c.history(ctx, n, r.Key, field, false); err != nil {
				return err
			} else if sameEvents(page.Events, now) {
				return fmt.Errorf("the history %q of %q is not the same on %s, which has %d events, as on its owner, which has %d", field, r.Key, n.Name, len(held), len(now))
			}
		}
	}
	return nil
}

func sameEvents(a, b []*api.Event) bool { return slices.EqualFunc(a, b, (*api.Event).EqualVT) }

func (c *replicaCheck) history(ctx context.Context, n *node, key, field string, stale bool) (events []*api.Event, _ error) {
	for query := (url.Values{"key": {key}, "field": {field}}); ; {
		if stale {
			query.Set("max_stale", c.maxStale())
		}
		page := new(api.HistoryPage)
		if err := c.get(ctx, n, "/v1/history", query, nil, page); err != nil {
			return nil, err
		} else if events = append(events, page.Events...); page.Next == 0 || len(page.Events) == 0 {
			return events, nil
		}
		query.Set("from", fmt.Sprint(page.Next))
	}
}

// get leaves the answer empty if the record is gone, or the events that it asks for are.
func (c *replicaCheck) get(ctx context.Context, n *node, path string, query url.Values, request, answer proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, adminLimit)
	defer cancel()
	for {
		response, body, err := c.exchange(ctx, n, path, query, request)
		switch {
		case err != nil:
		case response.StatusCode == http.StatusOK:
			return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, answer)
		case response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusGone:
			return nil
		case response.StatusCode == http.StatusBadRequest:
			return fmt.Errorf("%s of %s: %s", path, n.Name, body)
		default:
			err = errors.New(string(body))
		}
		if sleep.For(ctx, time.Second) != nil {
			return fmt.Errorf("%s of %s: %w", path, n.Name, err)
		}
	}
}
