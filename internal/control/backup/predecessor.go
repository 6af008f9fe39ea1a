package backup

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// A restored cluster refuses for good the ids that it lacks. That is a lie while the old one can still apply
// them, so a restore looks for it first. Silence proves nothing: journal/bugs/old-cluster-serves-after-restore.md.

// nodeAddrs returns the client addresses of all a cluster's nodes.
func nodeAddrs(view *admin.Whereabouts) []string {
	addrs := slices.Concat(slices.Collect(maps.Values(view.Addrs)), view.Silent)
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// checkOldIsGone fails if a node of a cluster that the restore replaces answers, and is not retired.
func (r *restorer) checkOldIsGone(ctx context.Context) error {
	if !r.Replaces {
		return nil
	}
	ours := nodeAddrs(r.cluster.view())
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(256)
	addrs := slices.Clone(r.plan.Addrs)
	for _, m := range r.othersReplaced() {
		addrs = append(addrs, m.Addrs...)
	}
	slices.Sort(addrs)
	for _, addr := range slices.Compact(addrs) {
		if !slices.Contains(ours, addr) {
			group.Go(func() error { return r.checkOldNode(asking, addr) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.checkOldBackups(ctx)
}

func (r *restorer) checkOldNode(ctx context.Context, addr string) error {
	const advice = "If this restore is to replace it, stop it or run `waybill retire %s` there. If no client will write to the restored one, give --beside-old"
	var view admin.Whereabouts
	err := r.cluster.callNode(ctx, r.cluster.scheme+addr, "GET", "whereabouts", timeout.Longest, nil, &view)
	switch {
	case err == nil && slices.Contains(r.replaced().Clusters, view.Cluster) && !view.Retired:
		return fmt.Errorf("the old cluster still runs at %s, and could apply writes that the restored one refuses. "+advice, addr, view.Cluster)
	case err == nil && slices.Contains(r.replaced().Clusters, view.Cluster), mayBeANode(err) && admin.SaysRetired(ctx, addr):
		r.sawRetired.Store(addr, true)
	case mayBeANode(err):
		return fmt.Errorf("the old cluster may still run at %s, which answers but won't say, as if it had other keys or were starting (%v). "+
			"Stop it, or give --beside-old if you know that it is no such node, or if no client will write to the restored one", addr, err)
	}
	return nil
}

// mayBeANode reports whether an error is an answer all the same. No node lacks the path that was asked for.
func mayBeANode(err error) bool {
	refusal, refused := errors.AsType[*admin.Error](err)
	return refused && refusal.Status != http.StatusNotFound ||
		errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*tls.CertificateVerificationError))
}
