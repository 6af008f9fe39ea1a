package admin

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// A restore is these steps. Each may be taken again.
//
//	replicas the cluster gets as many as the cut had, if that is more
//	close    no shard serves any more; undone if some node then turns out to hold data
//	issue    shards get a new generation, which one node then founds from the backup
//	fence    all are whole; this only names a fence, for the verb to wait out
//	open     the shards get that fence and the cut's other settings, and serve; only this one cannot be undone

// Origin is what is restored.
type Origin struct {
	Cluster  string           `json:"cluster"`
	Cut      uint64           `json:"cut"`
	Format   cluster.Format   `json:"format"`
	Settings cluster.Settings `json:"settings"`
	// Generation is the highest of any shard in it.
	Generation uint64 `json:"generation"`
	// Skip is for the catalog's record.
	Skip cluster.Skip `json:"skip,omitzero"`
	// Replaced becomes the map's Predecessors. It is sent only to a cluster that has format 9.
	Replaced cluster.Predecessors `json:"replaced,omitzero"`
	// Past is for the catalog's record. It is sent only to a cluster that has format 10.
	Past cluster.Past `json:"past,omitzero"`
}

// Began reports whether a catalog's record is of restoring o.
func (o *Origin) Began(r *cluster.Restore) bool {
	return r != nil && r.Source == o.Cluster && r.Cut == o.Cut
}

// RestoreRequest is the body of each step.
type RestoreRequest struct {
	Origin Origin `json:"origin"`
	// Shards are those to issue a generation for. The first time, all get one.
	Shards []uint32 `json:"shards,omitempty"`
	// Fence is the one to open with.
	Fence uint64 `json:"fence,omitempty"`
	// Revokes is for the catalog's record.
	Revokes map[string]int64 `json:"revokes,omitempty"`
}

// Issued answers the step "issue".
type Issued struct {
	Generation uint64 `json:"generation"`
}

// Proposed answers the step "fence".
type Proposed struct {
	Fence uint64 `json:"fence"`
}

func (h *handler) restoreStep(step func(*http.Request, *RestoreRequest) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		var req RestoreRequest
		if err := decode(r, &req); err != nil {
			return nil, err
		}
		return step(r, &req)
	}
}

// checkRestore says whether a restore could begin, or go on.
func (h *handler) checkRestore(r *http.Request, req *RestoreRequest) (any, error) {
	if err := h.catalog.Check(r.Context()); err != nil {
		return nil, err
	}
	state, seen := h.look()
	if err := req.Origin.fits(state); err != nil || state.Restore != nil {
		return struct{}{}, err
	}
	return struct{}{}, checkBlank(state, seen, 0)
}

func (o *Origin) fits(s *catalog.State) error {
	switch {
	case s.Retired:
		return refuse(http.StatusConflict, "this cluster is retired: restore into a new one")
	case o.Format > s.Formats.AtLeastBase().InUse:
		return refuse(http.StatusConflict, "the backup has format %d, and this cluster only %d: restore it into a cluster of a later version", o.Format, s.Formats.InUse)
	case o.Format < cluster.OldestFormat:
		return refuse(http.StatusConflict, "the backup has format %d, which this version no longer reads: restore it with an earlier one, and upgrade", o.Format)
	case o.Settings.Shards != s.Shards:
		return refuse(http.StatusConflict, "the backup has %d shards, and this cluster %d: found one with --shards %[1]d", o.Settings.Shards, s.Shards)
	case s.Restoring() && s.Restore.First != 0 && slices.Contains(s.Predecessors.Clusters, s.ID) != slices.Contains(o.Replaced.Clusters, s.ID):
		// Clients may have been told which it is.
		return refuse(http.StatusConflict, "only one of this run and the one that began the restore has --rehearsal: give the first run's flags, or found a new cluster")
	}
	return CheckNotRestored(s.Restore)
}

// CheckNotRestored refuses a cluster that a restore has opened, whatever its cut. Clients may have written since.
func CheckNotRestored(r *cluster.Restore) error {
	if r == nil || r.Fence == 0 {
		return nil
	}
	return refuse(http.StatusConflict, "this cluster is not empty: it was already restored from cluster %s, as of %s, and is open",
		r.Source, time.UnixMicro(int64(r.Cut)).UTC().Format(time.RFC3339Nano))
}

// checkBlank demands that every node holds nothing, and has come to rest under the map that closed the cluster, if any.
func checkBlank(s *catalog.State, seen *survey.Survey, revision uint64) error {
	for _, n := range s.Nodes {
		if report := seen.Reports[n.ID]; report.Used > 0 {
			return refuse(http.StatusConflict, "this cluster is not empty: %d shards on %s have taken writes. Restore into a new cluster", report.Used, n.Name)
		}
	}
	for _, n := range s.Nodes {
		if report, ok := seen.Reports[n.ID]; !ok || report.Revision < revision || revision != 0 && !report.Idle {
			return refuse(http.StatusServiceUnavailable, "a restore needs every node, and %s does not answer or lags", n.Name)
		}
	}
	return nil
}

// closeBlank closes the cluster first and looks second, so that no write slips in between. It returns
// the runs that answered, unless the restore has issued a generation already.
func (h *handler) closeBlank(r *http.Request, o *Origin) (map[cluster.NodeID]cluster.RunID, error) {
	state := h.catalog.State()
	if state.Restore == nil {
		var err error
		state, err = h.catalog.Edit(r.Context(), func(s *catalog.State) error {
			if s.Restore == nil {
				s.Restore = &cluster.Restore{Source: o.Cluster, Cut: o.Cut}
			}
			return o.fits(s)
		})
		if err != nil {
			return nil, err
		}
	}
	if state.Restore.Last != 0 {
		return nil, nil
	}
	seen, runs := survey.Take(r.Context(), h.catalog, &state.Map), map[cluster.NodeID]cluster.RunID{}
	for node, report := range seen.Reports {
		runs[node] = report.Run
	}
	refusal := checkBlank(state, seen, state.Revision)
	if statusOf(refusal) != http.StatusConflict {
		return runs, refusal
	}
	_, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		if s.Restore != nil && s.Restore.Last == 0 {
			s.Restore = nil
		}
		return nil
	})
	return nil, cmp.Or(err, refusal)
}

func (h *handler) issue(r *http.Request, req *RestoreRequest) (any, error) {
	o := &req.Origin
	runs, err := h.closeBlank(r, o)
	if err != nil {
		return nil, err
	}
	var issued Issued
	_, err = h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		if !s.Restoring() {
			return refuse(http.StatusConflict, "another restore has ended meanwhile")
		}
		if err := o.fits(s); err != nil {
			return err
		}
		restore, shards := *s.Restore, req.Shards
		anew := restore.First == 0 || !o.Began(&restore)
		if anew {
			shards = allShards(s.Shards)
		}
		for _, shard := range shards {
			if int(shard) >= s.Shards {
				return refuse(http.StatusNotFound, "there is no shard %d", shard)
			}
		}
		issued.Generation = s.NewGeneration(shards, o.Generation)
		// The empty cluster may have been copied too, so its first generation extends the lineage as a recovery does.
		if restore.Last == 0 && !s.Recover(runs, 0) {
			return refuse(http.StatusServiceUnavailable, "a restore needs every node, and one has joined meanwhile")
		}
		if restore.Last = issued.Generation; anew {
			restore.Source, restore.Cut, restore.Skip, restore.First = o.Cluster, o.Cut, o.Skip, issued.Generation
			restore.Past = o.Past
			if s.Formats.Uses(cluster.Format9) {
				s.Predecessors = o.Replaced
			}
		}
		s.Restore = &restore
		return nil
	})
	return issued, err
}

func allShards(count int) []uint32 {
	shards := make([]uint32, count)
	for i := range shards {
		shards[i] = uint32(i)
	}
	return shards
}

func (h *handler) proposeFence(_ *http.Request, req *RestoreRequest) (any, error) {
	fence, err := req.Origin.fence(h.look())
	return Proposed{Fence: fence}, err
}

// fence returns the one for a restore that ends now, if it may.
func (o *Origin) fence(s *catalog.State, seen *survey.Survey) (uint64, error) {
	if !o.Began(s.Restore) || s.Restore.First == 0 {
		// Only an edit is sure to see the latest map.
		return 0, refuse(http.StatusServiceUnavailable, "another restore has taken over, or this node lags")
	}
	for i, shard := range seen.Shards {
		if shard.Generation != s.Generation(uint32(i)) || !seen.Whole(i) {
			return 0, refuse(http.StatusServiceUnavailable, "shard %d does not have all its replicas", i)
		}
	}
	if seen.Now() == 0 {
		return 0, refuse(http.StatusServiceUnavailable, "no node knows the time")
	}
	// It is the old cluster's owners whose decisions must be fenced, so their window counts.
	return once.Policy{Window: o.Settings.Window}.FenceAt(max(seen.Now(), o.Cut)), nil
}

func (h *handler) open(r *http.Request, req *RestoreRequest) (any, error) {
	if req.Fence == 0 {
		return nil, refuse(http.StatusBadRequest, "the request has no fence: restore with the program that the nodes run")
	}
	o := &req.Origin
	_, seen := h.look()
	var answer Reconfigured
	_, err := h.edit(r, func(s *catalog.State) error {
		if !o.Began(s.Restore) || s.Restore.First == 0 {
			return refuse(http.StatusConflict, "another restore has taken over")
		}
		restore := *s.Restore
		if restore.Fence != 0 {
			return nil
		}
		if _, err := o.fence(s, seen); err != nil {
			return err
		}
		restore.Fence = req.Fence
		s.Restore, restore.Revokes = &restore, req.Revokes
		// In an edit of their own, they would outlast a restore that is interrupted or taken over.
		answer = o.configure(&s.Map, func(name string) bool { return name != "replicas" })
		return nil
	})
	return answer, err
}
