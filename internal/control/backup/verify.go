package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// Verify reads every backup in a bucket, and writes a line about each that is sound. It needs no cluster.
func Verify(ctx context.Context, from bucket.Bucket, key *archive.Key, out io.Writer, say func(string)) (failures error) {
	all, err := allSeries(ctx, from, key, say)
	if err != nil {
		return err
	}
	sound := 0
	for _, series := range all {
		read := newMeter()
		stop := showProgress(say, func() string { return fmt.Sprintf("%v: read %v", series, read) })
		holds, err := series.Verify(ctx, read.add)
		var latest uint64
		if errors.Is(err, archive.ErrBroken) && series.Name == archive.Following {
			if cut, err := series.CheckLatest(ctx, read.add); err == nil {
				latest = cut
			}
		}
		stop()
		switch {
		case latest != 0:
			failures = errors.Join(failures, fmt.Errorf("%w. That spoils only earlier times: the latest cut, %s, restores", err, archive.Describe(latest)))
		case err != nil:
			failures = errors.Join(failures, err)
		case holds.Cuts == 0:
			fmt.Fprintf(out, "%v: did not finish, or has lost its manifest; it restores nothing\n", series)
		case holds.Cuts == 1:
			sound++
			fmt.Fprintf(out, "%v: sound; restores %s (read %v)\n", series, archive.Describe(holds.To), read)
		default:
			sound++
			for _, gap := range holds.Gaps {
				fmt.Fprintf(out, "%v: has a gap; no time between %s and %s restores\n", series, archive.Describe(gap.After), archive.Describe(gap.Before))
			}
			fmt.Fprintf(out, "%v: sound; %d cuts from %s to %s (read %v)\n", series, holds.Cuts, archive.Describe(holds.From), archive.Describe(holds.To), read)
		}
		if s := holds.Settings; err == nil && holds.Cuts > 0 {
			fmt.Fprintf(out, "  to restore it, found a cluster with --shards %d --window %v --keep-outcomes %v\n", s.Shards, s.Window, max(s.KeepOutcomes, s.Window))
		}
	}
	if sound == 0 && failures == nil {
		return errNoBackup
	}
	return failures
}
