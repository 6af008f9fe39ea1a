package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// A restored cluster often has the old one's keys, and would take the tokens that the old one had revoked. So each manifest has that list.

// revocations returns the cluster's list, or nil if it has no tokens.
func (r *remote) revocations(ctx context.Context) (entries revocation.Entries, _ error) {
	_, err := r.callAny(ctx, "GET", "revocations", timeout.Longest, nil, &entries)
	if refusal, ok := errors.AsType[*admin.Error](err); ok && refusal.Status == http.StatusConflict {
		return nil, nil
	}
	return entries.With(nil), err
}

// revocations returns the list for the next manifest. It keeps what it had, as the node that it asks may be behind.
func (t *taker) revocations(ctx context.Context) (revocation.Entries, error) {
	if t.tokenless {
		return nil, nil
	}
	entries, err := t.cluster.revocations(ctx)
	if err != nil {
		return nil, err
	}
	if t.tokenless = entries == nil; !t.tokenless {
		t.revoked = t.revoked.With(entries)
	}
	return t.revoked, nil
}

// findRevoked reads the latest list of each series. To go back to a time undoes no revocation.
func (r *restorer) findRevoked(ctx context.Context, series []archive.Series) error {
	for _, s := range series {
		m, err := s.Latest(ctx)
		if err != nil {
			return err
		}
		if m != nil && m.Revoked != nil {
			r.revoked, r.revokedAt = r.revoked.With(m.Revoked), max(r.revokedAt, m.Cut)
		}
	}
	return nil
}

// revokeAgain comes before the cluster has any data. It says what it cannot know.
func (r *restorer) revokeAgain(ctx context.Context) error {
	var has revocation.Entries
	err := r.cluster.persist(ctx, func() (err error) {
		has, err = r.cluster.revocations(ctx)
		return err
	})
	if err != nil || has == nil {
		return err
	}
	for name, until := range r.revoked {
		if has[name] >= until {
			continue
		}
		request := admin.RevokeRequest{Name: name, Until: time.Unix(until, 0)}
		if err := r.cluster.persist(ctx, func() error { return r.cluster.call(ctx, "revocations", request, new(admin.Revoked)) }); err != nil {
			return err
		}
	}
	const advice = "If this cluster has the old token keys, those work again until you run `waybill token revoke` here"
	if r.revokedAt == 0 {
		r.Say("the backup does not say which tokens were revoked. " + advice)
	} else {
		r.Say(fmt.Sprintf("revoked names carried over: %d. The backup knows of no tokens that were revoked after %s. %s", len(r.revoked), archive.Describe(r.revokedAt), advice))
	}
	return nil
}
