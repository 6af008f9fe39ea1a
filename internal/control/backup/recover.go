package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// Loss is a shard that can never have a majority again.
type Loss struct {
	Shard uint32
	// Survivor names the node with its most advanced replica, and is empty if none is left.
	Survivor string
	// Time is the latest shard time that the survivor has.
	Time uint64
	// MissingFrom is the shard time of its last entry that is known to have committed. Writes from then on may be missing.
	// Its later entries show nothing, as a deposed owner may have logged them after its successor had acknowledged other writes.
	MissingFrom uint64
	// Unsure has the writes that the survivor has, and that none knows to have committed.
	Unsure []shard.UnsureWrite
	// Overwritten counts the survivor's writes that another node knows never to have committed. They are left out.
	Overwritten int
	// HasHoles means that the survivor lacks some events. EachHole lists those that no other copy can give it.
	HasHoles bool
	// OldEvents is set by the caller of Recover, if some of those are in doubt.
	OldEvents feed.OldEvents
	// SetAside says which nodes may have more of it in data that they set aside. It is the same for all the losses of one look.
	SetAside []string

	node       cluster.NodeID
	generation uint64
	// founded is the survivor's generation. It is the lower one from when a recovery has given the shard up until it has revived it.
	founded uint64
	// committed is the last index that is not in doubt.
	committed uint64
	// kept is the last index that the recovery keeps, or shard.WholeLog.
	kept uint64
	// by and machines are the same for all the losses of one look.
	by       *admin.Answers
	machines machineCount
}

// InDoubt is what a recovery does with the writes in doubt. Nothing that is left can tell which is right.
type InDoubt bool

const (
	// Keep applies them, though one may since have been refused. Their ids get LOST.
	Keep InDoubt = false
	// Drop gives them up as lost, though most have been acknowledged.
	Drop InDoubt = true
)

// Losses returns the shards that have lost their majority. It changes nothing, and waits for nodes that are starting.
func Losses(ctx context.Context, client *admin.Client, inDoubt InDoubt) ([]Loss, error) {
	r, err := connect(ctx, client)
	if err != nil {
		return nil, err
	}
	defer r.close()
	for began, startsEnd := time.Now(), time.Now().Add(startPatience); ; {
		losses, err := r.losses(ctx, inDoubt)
		if time.Now().Before(startsEnd) && r.silentNodesRun(ctx) {
			began = time.Now()
		}
		patience := 2 * timeout.Longest
		if errors.Is(err, errOldMap) {
			patience = mapPatience
		}
		if err == nil || isFinal(err) || time.Since(began) > patience {
			return losses, err
		}
		if err := errors.Join(sleep.For(ctx, retryPause), r.look(ctx)); err != nil {
			return nil, err
		}
	}
}

// mapPatience is for a node that answers, and so will get the map. After a rebuild, it first makes sure that its old catalog is dead.
const mapPatience = time.Minute

// startPatience is for a node that runs, and has yet to open its data. A decision on a rival map restarts nodes just before a recovery.
const startPatience = 2 * time.Minute

var (
	errOldMap  = errors.New("does not have the latest map yet")
	errOldView = fmt.Errorf("the node that was asked %w", errOldMap)
)

// ErrMoving means that all nodes are accounted for, but some can't answer until the catalog has their new addresses.
var ErrMoving = errors.New("are at new addresses, which no catalog has recorded. --accept-loss first rebuilds it, as does `waybill catalog rebuild`")

// MendCatalog follows ErrMoving. It waits for the nodes to take the new map, and to start at their new addresses.
func MendCatalog(ctx context.Context, client *admin.Client, say func(string)) error {
	r, err := connect(ctx, client)
	if err != nil {
		return err
	}
	defer r.close()
	if _, err := r.mendCatalog(ctx, say); err != nil {
		return err
	}
	for began := time.Now(); len(r.view().Addrs) < len(r.view().Names) && time.Since(began) < mapPatience; {
		if err := errors.Join(sleep.For(ctx, retryPause), r.look(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// losses needs the word of every node. One that is only away may hold the rest of a majority, or a later part of the log.
func (r *remote) losses(ctx context.Context, inDoubt InDoubt) (losses []Loss, err error) {
	view := r.view()
	if view.Restore != nil && view.Restore.Fence == 0 {
		return nil, final{errors.New("the cluster is being restored: run `waybill restore` again")}
	}
	var silent []string
	for _, node := range slices.Sorted(maps.Keys(view.Names)) {
		if view.Addrs[node] == "" {
			silent = append(silent, view.Names[node])
		}
	}
	if len(silent) > 0 {
		movers := r.movers(ctx, view)
		if !slices.ContainsFunc(silent, func(name string) bool { return !slices.Contains(movers, name) }) {
			return nil, fmt.Errorf("%s %w", strings.Join(silent, ", "), ErrMoving)
		}
		return nil, fmt.Errorf("no answer from %s. Every node must say what it holds: if its disk is gone, start it on an empty directory, "+
			"also on another machine. If it runs, see its log", strings.Join(silent, ", "))
	}
	answers, err := r.gatherAnswers(ctx, view)
	if err != nil {
		return nil, err
	}
	by := &admin.Answers{Lineage: view.Lineage, Runs: map[cluster.NodeID]cluster.RunID{}}
	remains := make([][]shard.Remains, len(view.Shards))
	terms := map[uint32]shard.TermStarts{}
	for node, held := range answers {
		by.Runs[node] = held.Run
		for id, starts := range held.Terms {
			terms[id] = append(terms[id], starts...)
		}
		for _, replica := range held.Replicas {
			remains[replica.Shard] = append(remains[replica.Shard], replica)
		}
	}
	for i, all := range remains {
		loss := Loss{Shard: uint32(i), generation: view.Shards[i].Generation, by: by}
		best, lost := shard.Survivor(all, loss.generation)
		// A damaged copy with a longer log gets its missing events from the others, so it loses less than a sound one would.
		filled := shard.AllButEvents(all)
		if longer, _ := shard.Survivor(filled, loss.generation); best < 0 || all[best].Last.Before(filled[longer].Last) {
			all, best = filled, longer
		}
		if best >= 0 {
			loss.reviveFrom(all, best, terms[loss.Shard], inDoubt)
			loss.Survivor = view.Names[loss.node]
			loss.HasHoles = slices.ContainsFunc(all, func(r shard.Remains) bool { return r.Replica.Node() == loss.node && r.LacksOnlyEvents })
		}
		// The nodes answer one after another, and a shard that has an owner may be on the move between them.
		if lost && !view.Shards[i].Serves {
			losses = append(losses, loss)
		}
	}
	machines := countMachines(view.Names, answers, remains, losses)
	var setAside admin.SetAside
	for node, held := range answers {
		setAside.Add(view.Names[node], held.SetAside, slices.ContainsFunc(held.Replicas, func(r shard.Remains) bool { return r.Damaged }))
	}
	advice := setAside.Advice()
	for i := range losses {
		losses[i].machines, losses[i].SetAside = machines, advice
	}
	return losses, nil
}

// gatherAnswers needs nodes that all act on the view's map. A stranded map never spreads, so its losses are only good for listing.
func (r *remote) gatherAnswers(ctx context.Context, view *admin.Whereabouts) (map[cluster.NodeID]*feed.Held, error) {
	answers := map[cluster.NodeID]*feed.Held{}
	var mu sync.Mutex
	var group errgroup.Group
	for node, name := range view.Names {
		group.Go(func() error {
			var held feed.Held
			req := request{node: node, method: "GET", path: feed.RemainsPath, query: url.Values{}, patience: timeout.Stuck}
			if err := r.stream(ctx, req, func(in io.Reader) error { return feed.NewReader(in).JSON(&held) }); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if held.Revision < view.Revision && !view.Stranded || held.Lineage != view.Lineage {
				return fmt.Errorf("%s %w: `waybill status` says if it follows another catalog", name, errOldMap)
			}
			mu.Lock()
			defer mu.Unlock()
			answers[node] = &held
			return nil
		})
	}
	return answers, group.Wait()
}

// Gone has the shards with no replica left, in order. Recover fails with it once all others serve.
type Gone []int

func (g Gone) has(shard int) bool {
	_, found := slices.BinarySearch(g, shard)
	return found
}

func (g Gone) Error() string {
	return fmt.Sprintf("%d shards have no replica left, such as shard %d. Only a backup has their data", len(g), g[0])
}

// Recover revives the listed shards that have a survivor, and returns when all serve. It fails with ErrUnlisted if more is lost meanwhile.
// If it is interrupted, calling it again goes on from there. WasAhead is as in RestoreConfig.
func Recover(ctx context.Context, client *admin.Client, listed []Loss, inDoubt InDoubt, wasAhead *time.Duration, say func(string)) error {
	r, err := connect(ctx, client)
	if err != nil {
		return err
	}
	defer r.close()
	var toCopy, waiting atomic.Int64
	defer showProgress(say, func() string {
		if left := toCopy.Load(); left > 0 {
			return fmt.Sprintf("%d shards are still to be copied from their survivors", left)
		}
		// A shard that is not lost may wait too, and only the operator can end that.
		ctx, cancel := context.WithTimeout(ctx, timeout.Longest)
		defer cancel()
		if status, err := client.Status(ctx); err == nil && status.Waits != "" {
			return fmt.Sprintf("%d shards are not whole yet: %s", waiting.Load(), status.Waits)
		}
		return fmt.Sprintf("%d shards wait for their replicas, or for their fence", waiting.Load())
	})()
	consent := consentTo(listed, inDoubt)
	return r.watch(ctx, func(view *admin.Whereabouts) (done bool, err error) {
		losses, err := consent.losses(ctx, r)
		if err != nil {
			return false, err
		}
		var hopeless Gone
		for _, loss := range losses {
			if loss.Survivor == "" {
				hopeless = append(hopeless, int(loss.Shard))
			}
		}
		losses = slices.DeleteFunc(losses, func(l Loss) bool { return l.Survivor == "" })
		count := -len(hopeless)
		for _, s := range view.Shards {
			if !s.Serves || !s.Whole || s.Fence+uint64(clientsLag.Microseconds()) > view.Now {
				count++
			}
		}
		waiting.Store(int64(count))
		if toCopy.Store(int64(len(losses))); len(losses) > 0 {
			if err = r.revive(ctx, losses, consent, wasAhead, say, &toCopy); err != nil && !isFinal(err) {
				say("trying again: " + err.Error())
			}
			return false, err
		}
		if count == 0 && len(hopeless) > 0 {
			return false, final{hopeless}
		}
		return count == 0, nil
	})
}

// revive chooses the survivors only once every node knows of the new generation, as their logs then stand still.
func (r *remote) revive(ctx context.Context, losses []Loss, consent *consent, wasAhead *time.Duration, say func(string), left *atomic.Int64) error {
	if rebuilt, err := r.mendCatalog(ctx, say); rebuilt || err != nil {
		return err // All nodes answer again, under the new catalog's map.
	}
	if r.view().Stranded {
		return errOldView
	}
	req := admin.RecoverRequest{Answers: *losses[0].by, Generations: map[uint32]uint64{}}
	for _, loss := range losses {
		req.Generations[loss.Shard] = loss.generation
	}
	var issued admin.Issued
	if err := r.call(ctx, "shards/recover", req, &issued); err != nil {
		return err
	}
	first := losses[0].Shard
	err := r.persist(ctx, func() (err error) {
		if view := r.view(); view.Stranded || view.Shards[first].Generation < issued.Generation {
			return errOldView
		}
		losses, err = consent.losses(ctx, r)
		return err
	})
	if err != nil {
		return err
	}

	var group errgroup.Group
	group.SetLimit(perNode)
	for _, loss := range slices.DeleteFunc(losses, func(l Loss) bool { return l.generation != issued.Generation || l.Survivor == "" }) {
		group.Go(func() error {
			query := shardQuery(loss.Shard)
			query.Set("generation", fmt.Sprint(issued.Generation))
			query.Set(feed.Committed, fmt.Sprint(loss.committed))
			query.Set(feed.OldEventsChoice, string(consent.listed[loss.Shard].OldEvents))
			if loss.kept != shard.WholeLog {
				query.Set(feed.DropAfter, fmt.Sprint(loss.kept))
			}
			if wasAhead != nil {
				query.Set(feed.WasAhead, fmt.Sprint(wasAhead.Nanoseconds()))
			}
			req := request{node: loss.node, method: "POST", path: feed.RevivePath, query: query, patience: timeout.Stuck}
			err := r.stream(ctx, req, func(in io.Reader) error {
				_, err := io.Copy(io.Discard, feed.NewReader(in))
				return err
			})
			if errors.Is(err, io.ErrUnexpectedEOF) {
				err = errors.New("the node broke off, and its log says why; it needs room for a copy of the shard")
			}
			if err != nil {
				return fmt.Errorf("reviving shard %d on %s: %w", loss.Shard, loss.Survivor, err)
			}
			left.Add(-1)
			return nil
		})
	}
	return group.Wait()
}

// mendCatalog is for when the lost disks held the catalog's majority too. Every node has answered or has left its address, so no edit is hidden.
func (r *remote) mendCatalog(ctx context.Context, say func(string)) (rebuilt bool, _ error) {
	// The first of the operator's addresses may be of a node that is cut off from a catalog which is up.
	client := r.client
	client.Addr = strings.Join(r.addresses(), ",")
	status, err := client.Status(ctx)
	if err != nil || status.Catalog.Up {
		return false, err
	}
	say("the catalog has no majority either; rebuilding it")
	if err := client.RebuildCatalog(ctx); err != nil {
		return false, fmt.Errorf("rebuilding the catalog: %v", err) // It may have come back by itself, which the next try finds.
	}
	return true, nil
}
