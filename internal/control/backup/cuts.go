package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// makeCuts reads the log, and completes a cut whenever it can.
func (t *taker) makeCuts(ctx context.Context) error {
	var failingSince time.Time
	for silences := 0; ; {
		began := time.Now()
		t.startAgainIfSpoilt()
		t.replaceDamaged()
		// A node that is only slow must get the time that it needs in the end.
		patience := min(timeout.Extract<<(silences/3), timeout.Stuck)
		unshared := t.shareImages(ctx, patience)
		more, err := t.followLogs(ctx, patience)
		passed := time.Now()
		cut, failure := t.cut(ctx)
		if cut && !t.Follow {
			return nil
		}
		// The view may be out of date. A look takes a second or more while a node is silent, so it follows the cut, whose glance often spares it.
		if err != nil {
			err = errors.Join(err, t.cluster.lookSince(ctx, passed))
		}
		if err = errors.Join(unshared, err, failure); err == nil {
			silences, failingSince = 0, time.Time{}
		} else if failingSince.IsZero() {
			failingSince = began
		}
		if errors.Is(err, errSilent) {
			silences = min(silences+1, 12)
		}
		if t.note(err) || err != nil && !t.Follow && time.Since(failingSince) > timeout.Outage {
			return err
		}
		pause := t.pause(time.Since(began), cut, err)
		if more {
			pause = 0
		}
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

// pause returns the time until the next pass.
func (t *taker) pause(took time.Duration, cut bool, failure error) time.Duration {
	switch {
	case failure != nil || !cut && t.imagesLeft() == 0:
		return retryPause
	case !cut || t.saved == 0:
		// The log that follows new images must be read before the nodes drop that too.
		return min(t.Interval-took, 2*retryPause)
	}
	return t.Interval - took
}

// errDestination marks a failure of the bucket.
var errDestination = errors.New("cannot write to the destination")

func destination(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errDestination, err)
}

// note keeps an error for the next line of progress, and reports whether it ends the
// backup. Once one that follows has worked, it waits for its destination as for its cluster.
func (t *taker) note(err error) (fatal bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.trouble = err
	}
	refused := errors.Is(err, errDestination)
	t.refused = t.refused || refused
	return isFinal(err) || refused && t.cuts == 0 && !t.proven
}

// cut writes a manifest, if there is a new time that every shard's log has passed and has an image for.
func (t *taker) cut(ctx context.Context) (bool, error) {
	m, needs, complete := t.draft()
	if !complete {
		return false, nil
	}
	// The manifest must tell of any outage or jump of the time that its log has passed.
	view, err := t.cluster.glance(ctx)
	if err != nil {
		return false, fmt.Errorf("asking how the clocks stand: %w", err)
	}
	m.Addrs, m.Ahead, m.Settings, m.Recap = nodeAddrs(view), aheadOfClocks(view, time.Now()), view.Settings, t.recap.Due()
	if m.Boot = dateByBoot(view); view.Restore != nil {
		m.RestoredFrom = view.Restore.Source
	}
	m.Predecessors, m.Past = view.Predecessors, pastOf(view, m.Cursors)
	if err := t.readRevoked(ctx); err != nil {
		return false, fmt.Errorf("reading what is revoked: %w", err)
	}
	m.Revoked, m.TokenKeys, m.RevokedCertificates = t.revoked, t.tokenKeys, t.certificates
	last, err := t.series.Commit(ctx, m, needs)
	if err == nil || errors.Is(err, archive.ErrBroken) {
		_ = t.series.Withdraw(ctx, t.offersOf(m.Images)) // What stays is dropped with its parts.
	}
	if errors.Is(err, archive.ErrBroken) {
		t.mu.Lock()
		t.spoilt = err
		t.mu.Unlock()
	}
	if err != nil {
		return false, destination(err)
	}
	t.mu.Lock()
	for _, image := range m.Images {
		t.shards[image.Shard].image, t.shards[image.Shard].newer = image, nil
	}
	t.stamp, t.dropping, t.last, t.next.Log, t.refused = m.Cut, max(t.dropping, m.KeptFrom), last, nil, false
	stale, _ := slices.BinarySearch(t.stamps, needs)
	t.stamps, t.latestCut, t.next.LogBytes = append(t.stamps[stale:], m.Cut), m.Cut, 0
	t.next.Leaps = t.next.Leaps.Beyond(m.Cut)
	t.recap.Add(&m)
	t.cuts++
	t.renewImagesIfDue()
	sound := !t.unchecked && !t.stuck && t.spoilt == nil && t.damaged == nil && t.isCurrent(m.Cut)
	if sound {
		t.saved = m.Cut
	}
	t.mu.Unlock()
	if sound {
		t.announce(m.Cut)
	}
	return true, nil
}

func (t *taker) offersOf(images []*archive.Image) (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, image := range images {
		if name := t.shards[image.Shard].offer; name != "" {
			names = append(names, name)
		}
	}
	return names
}

func (t *taker) draft() (m archive.Manifest, needs uint64, complete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m = t.next
	m.Parent, m.Cut, needs = t.last.Name, math.MaxUint64, math.MaxUint64
	for _, s := range t.shards {
		if !s.following || s.reached == 0 {
			return m, 0, false
		}
		// Further entries may have the very time that was reached.
		m.Cut = min(m.Cut, s.reached-1)
	}
	if leap, inside := m.Leaps.Around(m.Cut); inside {
		m.Cut = leap.After
	}
	for _, s := range t.shards {
		image := s.image
		if s.newer != nil && s.newer.Time <= m.Cut {
			image, m.Images = s.newer, append(m.Images, s.newer)
		}
		if image == nil {
			return m, 0, false
		}
		needs, m.Cursors, m.Logged = min(needs, image.Stamp), append(m.Cursors, s.cursor), append(m.Logged, s.logged)
	}
	// To catch up after a long pause may take hours, so cuts on the way keep what has been read.
	return m, needs, m.Cut > t.stamp && (m.Parent != "" || t.isCurrent(m.Cut))
}

// isCurrent reports whether a cut has every write that was acknowledged before the start. The caller holds t.mu.
func (t *taker) isCurrent(cut uint64) bool {
	return cut >= t.floor && !slices.ContainsFunc(t.shards, func(s shardState) bool { return !s.current })
}

func (t *taker) progress() string {
	left := t.imagesLeft()
	t.mu.Lock()
	defer t.mu.Unlock()
	var line string
	if !t.leads {
		if t.crew.isBusy() {
			line = fmt.Sprintf("taking images; %v", t.meter)
		}
	} else if left > 0 {
		line = fmt.Sprintf("images of %d of %d shards; %v", len(t.shards)-left, len(t.shards), t.meter)
	} else if t.unchecked {
		line = "reading back what earlier runs saved, before any cut is called saved"
	}
	if t.trouble != nil {
		line, t.trouble = fmt.Sprintf("trying again: %v", t.trouble), nil
	}
	return line
}
