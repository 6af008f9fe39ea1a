package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// allSeries is archive.AllSeries, with the key to read them by.
func allSeries(ctx context.Context, in bucket.Bucket, key *archive.Key, say func(string)) ([]archive.Series, error) {
	all, err := archive.AllSeries(ctx, in, say)
	for i := range all {
		all[i].Key = key
	}
	return all, err
}

func checkKey(ctx context.Context, in bucket.Bucket, key *archive.Key, cluster string) error {
	err := archive.CheckKey(ctx, in, key, cluster)
	if err == nil {
		return nil
	}
	if !errors.Is(err, archive.ErrKey) && !errors.Is(err, archive.ErrWithheld) {
		err = destination(fmt.Errorf("looking for earlier backups, whose key must fit: %w", err))
	}
	return fmt.Errorf("%w\nNothing was written", err)
}

// seriesOf returns the finished series of one cluster. It never guesses, as the newest may be a test's, or an empty replacement's.
func seriesOf(ctx context.Context, from bucket.Bucket, key *archive.Key, cluster string, say func(string)) (series []archive.Series, err error) {
	all, err := allSeries(ctx, from, key, say)
	if err != nil {
		return nil, err
	}
	var clusters, latest []string
	for _, s := range all {
		id, err := s.ClusterID(ctx)
		if err != nil {
			return nil, err
		}
		if cluster != "" && id != "" && cluster != id && cluster != s.Cluster {
			continue
		}
		if rehearsal, _ := archive.IsRehearsal(ctx, from, id); rehearsal {
			say(fmt.Sprintf("%v is the backup of a rehearsal, and is used only if --cluster names it", s))
			if cluster == "" {
				continue
			}
		}
		cuts, err := s.Cuts(ctx)
		if err != nil {
			return nil, err
		}
		if len(cuts) == 0 {
			say(fmt.Sprintf("passing over %v, which did not finish or has lost its manifest", s))
			continue
		}
		if id == "" && cluster != "" {
			// Nothing can be restored from it, but if it is the latest it must stop the restore.
			say(fmt.Sprintf("%v has no sound manifest to tell whose it is, so it counts as this cluster's", s))
		} else {
			clusters = append(clusters, id)
		}
		series = append(series, s)
		latest = append(latest, fmt.Sprintf("  %v, up to %s", s, archive.Describe(cuts[len(cuts)-1].Time)))
	}
	switch {
	case len(series) == 0:
		return nil, errNoBackup
	case len(slices.Compact(clusters)) <= 1:
		return series, nil
	}
	return nil, fmt.Errorf("there are backups of several clusters. Name one with --cluster:\n%s", strings.Join(latest, "\n"))
}

var errNoBackup = errors.New("there is no complete backup there: its manifest is missing, or it never finished")
