package backup

import (
	"context"
	"fmt"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// readSuccessors finds the latest manifests of the clusters that descend from one by restores. To go back behind a restore undoes none of their revocations.
// It leaves out rehearsals, but not a real restore of one.
func (r *restorer) readSuccessors(ctx context.Context, cluster string) error {
	all, err := allSeries(ctx, r.From, r.Key, func(string) {})
	if err != nil {
		return err
	}
	bySource := map[string][]*archive.Manifest{}
	for _, s := range all {
		if s.Cluster == cluster {
			continue
		}
		// Another cluster's backup must not keep this one from being restored.
		if m, err := s.Latest(ctx); m != nil {
			bySource[m.RestoredFrom], r.others = append(bySource[m.RestoredFrom], m), append(r.others, m)
		} else if err != nil {
			r.Say(fmt.Sprintf("passing over what %v may have revoked: %v", s, err))
		}
	}
	for sources := []string{cluster}; len(sources) > 0; sources = sources[1:] {
		for _, m := range bySource[sources[0]] {
			sources = append(sources, m.Cluster)
			// One that can't be told counts, as it is worse to let a stolen token work again.
			if rehearsal, _ := archive.IsRehearsal(ctx, r.From, m.Cluster); rehearsal {
				r.Say(fmt.Sprintf("passing over cluster %s and what it has revoked, as it was a rehearsal", m.Cluster))
				continue
			}
			r.successors = append(r.successors, m)
			r.certificates = r.certificates.With(m.RevokedCertificates)
		}
		delete(bySource, sources[0])
	}
	return ctx.Err()
}
