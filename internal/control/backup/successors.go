package backup

import (
	"context"
	"fmt"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// noteDescent gives a manifest what tells a successor from a rehearsal.
func noteDescent(m *archive.Manifest, view *admin.Whereabouts) {
	if !view.Retired {
		m.ServedAt = m.Cut
	}
	if restore := view.Restore; restore != nil {
		if m.RestoredFrom = restore.Source; restore.Beside {
			m.BesideSince = restore.Fence
		}
	}
}

// readSuccessors finds the latest manifests of the clusters that descend from one by restores. To go back behind a restore undoes none of their revocations.
// It leaves out a rehearsal: one that was restored beside its source, which went on serving.
func (r *restorer) readSuccessors(ctx context.Context, cluster string) error {
	all, err := allSeries(ctx, r.From, r.Key, func(string) {})
	if err != nil {
		return err
	}
	bySource, servedAt := map[string][]*archive.Manifest{}, map[string]uint64{}
	for _, s := range all {
		// Another cluster's backup must not keep this one from being restored.
		if m, err := s.Latest(ctx); m != nil {
			bySource[m.RestoredFrom] = append(bySource[m.RestoredFrom], m)
			servedAt[m.Cluster] = max(servedAt[m.Cluster], m.ServedAt)
		} else if err != nil {
			r.Say(fmt.Sprintf("passing over what %v may have revoked: %v", s, err))
		}
	}
	told := map[string]bool{}
	for sources := []string{cluster}; len(sources) > 0; sources = sources[1:] {
		for _, m := range bySource[sources[0]] {
			if sources = append(sources, m.Cluster); m.BesideSince == 0 || servedAt[m.RestoredFrom] <= m.BesideSince {
				r.successors, r.certificates = append(r.successors, m), r.certificates.With(m.RevokedCertificates)
			} else if len(m.Revoked)+len(m.RevokedCertificates) > 0 && !told[m.Cluster] {
				told[m.Cluster] = true
				r.Say(fmt.Sprintf("passing over what %s has revoked: it counts as a rehearsal, as %s went on serving beside it", m.Cluster, m.RestoredFrom))
			}
		}
		delete(bySource, sources[0])
	}
	return ctx.Err()
}
