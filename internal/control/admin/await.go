package admin

// The operations that take time. Each makes its edit and then watches. If the
// caller gives up, the cluster carries on, and calling again resumes the watch.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

const (
	pollEvery = 100 * time.Millisecond
	// outageLimit is how long calls may keep failing before an operation gives up.
	outageLimit = time.Minute
	// transferWait is how long a finished move waits for its preferred owner.
	transferWait = 5 * time.Second
)

// Init founds a cluster, unless there is one. It waits for founders that are still starting.
func (c *Client) Init(ctx context.Context) (founding catalog.Founding, err error) {
	err = c.await(ctx, func() (string, bool, error) {
		err := c.call(ctx, "POST", "init", nil, &founding)
		if errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*tls.CertificateVerificationError)) {
			err = final{err}
		}
		return "", true, err
	})
	return founding, err
}

// AwaitReady returns once a new cluster has lacked nothing for timeout.Behind, which a replica that can't keep up takes to show.
// It also waits for as long as shards are passing to their preferred owners, as a new owner can't vouch for its followers at once.
// It fails once the cluster has got no further for outageLimit.
func (c *Client) AwaitReady(ctx context.Context) error {
	fewestLent, passedAt := math.MaxInt, time.Now()
	var wholeSince time.Time
	seen, mostOwned, newsAt := map[string]bool{}, 0, time.Now()
	return c.await(ctx, func() (string, bool, error) {
		s, err := c.Status(ctx)
		lack := s.lack()
		if lack != "" {
			fewestLent = math.MaxInt
		} else if s.ShardsLent < fewestLent {
			fewestLent, passedAt = s.ShardsLent, time.Now()
		}
		if lack == "" && s.ShardsLent > 0 && time.Since(passedAt) <= transferWait {
			lack = fmt.Sprintf("%d of %d shards are passing to their owners", s.ShardsLent, s.Shards)
		}
		// No node is ready until all its shards have owners, so the first lack may hide progress.
		if !seen[lack] || s.ShardsOwned > mostOwned {
			seen[lack], mostOwned, newsAt = true, max(mostOwned, s.ShardsOwned), time.Now()
		} else if err == nil && s.lack() != "" && time.Since(newsAt) > outageLimit {
			return "", false, final{fmt.Errorf("the cluster is founded, but has got no further for %v: %s. See `waybill node list` and the nodes' logs", outageLimit, lack)}
		}
		if lack != "" || err != nil {
			wholeSince = time.Time{}
			return lack, false, err
		}
		if wholeSince.IsZero() {
			wholeSince = time.Now()
		}
		return fmt.Sprintf("%d of %d nodes are ready", s.NodesReady, s.Nodes), time.Since(wholeSince) >= timeout.Behind, nil
	})
}

// lack names the first thing that a new cluster has yet to get, if any. It never gets replicas that there are no nodes for.
func (s *Status) lack() string {
	switch {
	case s.NodesReady < s.Nodes:
		return fmt.Sprintf("%d of %d nodes are ready", s.NodesReady, s.Nodes)
	case s.ShardsOwned < s.Shards:
		return fmt.Sprintf("%d of %d shards have an owner", s.ShardsOwned, s.Shards)
	case s.ShardsDegraded > 0 && s.Nodes >= s.Replicas:
		return fmt.Sprintf("%d of %d shards are short of a replica", s.ShardsDegraded, s.Shards)
	case s.NodesSearching > 0:
		return fmt.Sprintf("%d of %d nodes are searching their stores for damage", s.NodesSearching, s.Nodes)
	case len(s.Catalog.Down) > 0:
		return "the catalog's member is starting on " + strings.Join(s.Catalog.Down, ",")
	}
	return ""
}

// Move moves a shard to the named nodes, and returns when it is there.
func (c *Client) Move(ctx context.Context, shard int, to []string) error {
	path := fmt.Sprint("shards/", shard)
	var edited Edited
	if err := c.submit(ctx, "POST", path+"/move", MoveRequest{To: to}, &edited); err != nil {
		return err
	}
	var settledAt time.Time
	return watch(ctx, c, path, func(s Shard) (string, bool, error) {
		if s.Revision < edited.Revision {
			return "", false, errLags
		}
		if !slices.Equal(s.Placement, to) {
			return "", false, refuse(http.StatusConflict, "shard %d has since been sent to %s%s", shard, strings.Join(s.Placement, ","), describeRoom(s))
		}
		// A search of a whole store may take hours, and is no part of a move.
		there := s.Placed && len(s.Missing) == 0
		if there && settledAt.IsZero() {
			settledAt = time.Now()
		}
		done := there && (s.Owner == to[0] || time.Since(settledAt) > transferWait)
		return describeMove(s), done, nil
	})
}

func describeMove(s Shard) string {
	if s.Owner == "" {
		return fmt.Sprintf("shard %d: between owners", s.Shard)
	}
	text := fmt.Sprintf("shard %d: on %s, owned by %s", s.Shard, strings.Join(s.Replicas, ","), s.Owner)
	if len(s.Learners) > 0 {
		text += ", copying to " + strings.Join(s.Learners, ",")
	}
	if len(s.Missing) > 0 {
		text += ", waiting for " + strings.Join(s.Missing, ",")
	}
	return text + describeRoom(s)
}

func describeRoom(s Shard) string {
	if len(s.NoRoom) == 0 {
		return ""
	}
	return ": there was no room for it on the disk of " + strings.Join(s.NoRoom, ",")
}

// Drain returns when the named nodes hold nothing.
func (c *Client) Drain(ctx context.Context, names ...string) error {
	var edited Edited
	if err := c.submit(ctx, "POST", "nodes/drain", DrainRequest{Nodes: names}, &edited); err != nil {
		return err
	}
	return watch(ctx, c, fmt.Sprint("nodes?revision=", edited.Revision), func(nodes []Node) (string, bool, error) {
		var left []string
		for _, name := range names {
			switch i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name }); {
			case i < 0: // It has been removed since.
			case !nodes[i].Draining:
				return "", false, refuse(http.StatusConflict, "the drain of %s was called off", name)
			case !nodes[i].Empty:
				left = append(left, describeDrain(nodes[i]))
			}
		}
		return strings.Join(left, "; "), len(left) == 0, nil
	})
}

func describeDrain(n Node) string {
	switch {
	case n.Shards > 0:
		return fmt.Sprintf("%s: %d shards to go", n.Name, n.Shards)
	case n.Replicas > 0:
		return fmt.Sprintf("%s: deleting %d replicas", n.Name, n.Replicas)
	case n.Catalog:
		return n.Name + ": handing over its seat in the catalog"
	}
	return n.Name + ": waiting until every shard has an owner"
}

// Remove drains the named nodes, and then takes them out of the cluster.
func (c *Client) Remove(ctx context.Context, names ...string) error {
	if err := c.Drain(ctx, names...); statusOf(err) == http.StatusNotFound {
		return c.resumeRemoval(ctx, names, err)
	} else if err != nil {
		return err
	}
	var silent []string
	for _, name := range c.askedLast(ctx, names) {
		err := c.await(ctx, func() (string, bool, error) {
			err := c.forget(ctx, name, &silent)
			if statusOf(err) == http.StatusNotFound { // An earlier try may have got through, and its answer been lost.
				err = nil
			}
			return "", true, err
		})
		if err != nil {
			return err
		}
	}
	return checkNoneSilent(silent, names)
}

// forget takes a drained node out of the map, and revokes its certificates. It adds the nodes that did not say which they know to silent.
func (c *Client) forget(ctx context.Context, name string, silent *[]string) error {
	var answer Removed
	err := c.call(ctx, "DELETE", "nodes/"+url.PathEscape(name), nil, &answer)
	if caveat := answer.caveat(name); caveat != "" && c.Warn != nil {
		c.Warn(caveat)
	}
	*silent = append(*silent, answer.Silent...)
	return err
}

// resumeRemoval is for a name that the map lacks. An earlier run may have ended before it revoked that node's certificates.
func (c *Client) resumeRemoval(ctx context.Context, names []string, refusal error) error {
	nodes, err := c.Nodes(ctx)
	gone := slices.IndexFunc(names, func(name string) bool {
		return !slices.ContainsFunc(nodes, func(n Node) bool { return n.Name == name })
	})
	if err != nil || gone < 0 {
		return refusal
	}
	var silent []string
	err = c.await(ctx, func() (string, bool, error) { return "", true, c.forget(ctx, names[gone], &silent) })
	if err != nil && statusOf(err) != http.StatusNotFound {
		return err
	} else if len(names) == 1 {
		return errors.Join(err, checkNoneSilent(silent, names))
	}
	// A node that is wholly removed looks like a misspelt one. So it holds up no other, and still fails the call.
	if rest := c.Remove(ctx, slices.Delete(slices.Clone(names), gone, gone+1)...); rest != nil || err == nil {
		return errors.Join(err, rest)
	}
	return fmt.Errorf("%w\nThe other nodes are removed", err)
}

// askedLast puts the node that answers at the end of names. It stops once it is removed, and may be the only one that we can reach.
func (c *Client) askedLast(ctx context.Context, names []string) []string {
	if len(names) < 2 {
		return names
	}
	nodes, _ := c.Nodes(ctx) // The removals wait out a failure, or report it.
	for _, n := range nodes {
		if n.Asked && slices.Contains(names, n.Name) {
			return append(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == n.Name }), n.Name)
		}
	}
	return names
}

// RebuildCatalog starts a new catalog on the client's node, and returns when it works.
func (c *Client) RebuildCatalog(ctx context.Context) error { return c.rebuildCatalog(ctx, "") }

// RebuildCatalogWithLoss is RebuildCatalog, but lets a catalog that works take in nodes whose edits it lacks.
// The stopped nodes that only their map has must be named in without.
func (c *Client) RebuildCatalogWithLoss(ctx context.Context, without ...string) error {
	return c.rebuildCatalog(ctx, "?"+url.Values{"accept_loss": {"true"}, "without": without}.Encode())
}

func (c *Client) rebuildCatalog(ctx context.Context, query string) error {
	i, err := c.callAny(ctx, c.addrs(), "POST", "catalog/rebuild"+query, nil, new(Edited))
	if err != nil {
		return err
	}
	return c.await(ctx, func() (string, bool, error) {
		var status Status
		err := c.callNode(ctx, c.addrs()[i], "GET", "status", nil, &status)
		if status.Catalog.Stranded {
			err = final{errors.New("the node stopped as it began the new catalog, which must be rebuilt once more")}
		}
		return "starting the new catalog", status.Catalog.Up, err
	})
}

// submit makes an edit, and waits out a catalog that is briefly down. Every
// edit can safely be made twice.
func (c *Client) submit(ctx context.Context, method, path string, request, answer any) error {
	return c.await(ctx, func() (string, bool, error) {
		err := c.call(ctx, method, path, request, answer)
		if err != nil && statusOf(err) == 0 {
			err = final{err} // most likely a wrong address
		}
		return "", true, err
	})
}

// final marks an error that await must not wait out.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// await calls step until it is done. It rides out the node's restart.
func (c *Client) await(ctx context.Context, step func() (progress string, done bool, err error)) error {
	var shown string
	for lastGood := time.Now(); ; {
		progress, done, err := step()
		status := statusOf(err)
		switch {
		case err == nil:
			lastGood = time.Now()
		case status == 0 && errors.Is(ctx.Err(), context.Canceled): // It is not the node that has failed.
			progress, done = "", false
		case errors.As(err, new(final)), status != 0 && status != http.StatusServiceUnavailable, time.Since(lastGood) > outageLimit:
			return err
		default:
			progress, done = "waiting: "+err.Error(), false
		}
		if progress != shown && progress != "" && c.Progress != nil {
			c.Progress(progress)
			shown = progress
		}
		if done {
			return nil
		}
		if err := sleep.For(ctx, pollEvery); err != nil {
			return fmt.Errorf("stopped waiting, but the cluster carries on with what it has accepted: %w", err)
		}
	}
}

// statusOf returns the HTTP status of a refusal, or zero.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}
