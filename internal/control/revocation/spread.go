package revocation

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

const (
	peerPath = "/revocations"

	pullEvery   = time.Second
	callTimeout = 3 * time.Second
	// A node that starts asks this many others, and waits this long for them.
	catchUpNodes = 8
	catchUpTime  = time.Second
	maxPushes    = 64
	// owedAfter lets a restore see its cluster serve, before its token ends.
	owedAfter = timeout.Stuck
)

// Spreader keeps a List in step with those of other nodes. News is pushed to
// every node at once. One that missed it finds it by asking a random node every second.
type Spreader struct {
	List *List
	// Others returns the other nodes, in a slice that is the caller's to change.
	Others func() []cluster.Node
	// Cluster, if set, returns the id of the node's cluster, or "" while it has no map. A detached copy has another, and the same keys.
	Cluster func() string
	// Client reaches peer ports.
	Client *http.Client
	// ClusterTime, if set, returns one that has surely passed, in microseconds since 1970, or 0.
	ClusterTime func() uint64
	// Owed, if set, returns entries that a verb is about to add. Run adds them after owedAfter, in case that was killed.
	Owed func() Entries
}

// now returns a time that has surely come. By a fast clock alone, the node would forget revocations that still matter.
func (s *Spreader) now() time.Time {
	if s.ClusterTime == nil {
		return time.Now()
	}
	return time.UnixMicro(min(time.Now().UnixMicro(), int64(s.ClusterTime())))
}

// Register adds the handlers to the peer port.
func (s *Spreader) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET "+peerPath, func(w http.ResponseWriter, r *http.Request) {
		if s.refusesStranger(w, r) {
			return
		}
		if current := s.List.current.Load(); r.Header.Get("If-None-Match") == current.digest {
			w.WriteHeader(http.StatusNotModified)
		} else {
			_, _ = w.Write(sealed.Encode(current.entries)) // The caller will ask again.
		}
	})
	mux.HandleFunc("POST "+peerPath, func(w http.ResponseWriter, r *http.Request) {
		if s.refusesStranger(w, r) {
			return
		}
		if err := s.take(r.Body); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

func (s *Spreader) cluster() string {
	if s.Cluster == nil {
		return ""
	}
	return s.Cluster()
}

// refusesStranger lets a caller pass that names no cluster, as one without a map does.
func (s *Spreader) refusesStranger(w http.ResponseWriter, r *http.Request) bool {
	ours, theirs := s.cluster(), r.URL.Query().Get("cluster")
	if ours == "" || theirs == "" || ours == theirs {
		return false
	}
	http.Error(w, "this node is of another cluster", http.StatusConflict)
	return true
}

func (s *Spreader) take(body io.Reader) error {
	var news Entries
	if err := readSealed(body, &news); err != nil {
		return err
	}
	return s.List.merge(news, maxMerged, s.now())
}

// CatchUp asks for what the node missed while it was away. It does not insist:
// tokens must work while other nodes are down.
func (s *Spreader) CatchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	s.pull(ctx, catchUpNodes)
	s.List.known.Store(true)
}

// Run keeps the list in step until ctx ends.
func (s *Spreader) Run(ctx context.Context) {
	ticker := time.NewTicker(pullEvery)
	defer ticker.Stop()
	var owedFor time.Duration
	for failing := false; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if news := s.List.cutOffs.take(); news != nil {
			_, _ = s.spread(ctx, news) // A failure to save shows below.
		}
		s.pull(ctx, 1)
		if s.Owed != nil && len(s.Owed()) > 0 {
			if owedFor += pullEvery; owedFor == owedAfter {
				_ = s.List.merge(s.Owed(), maxMerged, s.now()) // A failure to save shows below.
			}
		}
		err := s.List.save()
		if err != nil && !failing {
			s.List.logger.Warn("revocations hold, but a restart would need other nodes to recall them", "error", err)
		}
		failing = err != nil
	}
}

// pull merges the lists of some random nodes. What fails is left to a later pull.
func (s *Spreader) pull(ctx context.Context, count int) {
	callEach(sample(s.Others(), count), func(node cluster.Node) error { return s.call(ctx, node, nil) })
}

// Revoke adds an entry on every node, and returns those that did not confirm that it is on their disk.
// Now is the cluster's time.
func (s *Spreader) Revoke(ctx context.Context, r Revocation, now time.Time) (missed []string, err error) {
	news := r.Entries()
	if !r.CarriedOver && !s.List.Entries().Has(r) && news.madeAt(r.Name).Unix() < now.Unix() {
		news[r.Name+cutOff] = now.Unix()
	}
	return s.spread(ctx, news)
}

func (s *Spreader) spread(ctx context.Context, news Entries) (missed []string, err error) {
	if err := s.List.merge(news, MaxNames, s.now()); err != nil {
		return nil, err
	}
	body := sealed.Encode(news)
	return callEach(s.Others(), func(node cluster.Node) error { return s.call(ctx, node, body) }), nil
}

func (s *Spreader) call(ctx context.Context, node cluster.Node, news []byte) error {
	_, err := exchange(ctx, s.Client, node, peerPath+"?cluster="+s.cluster(), s.List.current.Load().digest, news, s.take)
	return err
}
