package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// A restored cluster often has the old one's keys, and would take the tokens that the old one had revoked. So each manifest has that list, and the keys that it is for.

// revocations returns the cluster's list, or nil if it has no tokens.
func (r *remote) revocations(ctx context.Context, patience time.Duration) (entries revocation.Entries, _ error) {
	_, err := r.callAny(ctx, "GET", "revocations", patience, nil, &entries)
	if refusedWith(err, http.StatusConflict) {
		return nil, nil
	}
	return entries.With(nil), err
}

// tokenKeys returns the keys that the cluster takes tokens of.
func (r *remote) tokenKeys(ctx context.Context) (keys []string, _ error) {
	_, err := r.callAny(ctx, "GET", "token-keys", timeout.Longest, nil, &keys)
	return keys, err
}

func refusedWith(err error, status int) bool {
	refusal, ok := errors.AsType[*admin.Error](err)
	return ok && !refusal.Foreign && refusal.Status == status
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// readRevoked is for the next manifest. It keeps what it had, as the node that it asks may be behind.
func (t *taker) readRevoked(ctx context.Context) error {
	if t.tokenless {
		return nil
	}
	entries, err := t.cluster.revocations(ctx, timeout.Longest)
	if err != nil {
		return err
	}
	if t.tokenless = entries == nil; t.tokenless {
		return nil
	}
	certificates, err := t.cluster.revokedCertificates(ctx, timeout.Longest)
	if err != nil {
		return err
	}
	t.certificates = t.certificates.With(certificates)
	entries.DropCutOffs() // No restore uses them, and a key may cut off a whole fleet.
	if t.revoked = t.revoked.With(entries); len(t.revoked) == 0 {
		return nil
	}
	keys, err := t.cluster.tokenKeys(ctx)
	t.tokenKeys = union(t.tokenKeys, keys)
	return err
}

// readLatest reads the latest manifest of each series. To go back to a time undoes no revocation, and nothing that the clocks did.
func (r *restorer) readLatest(ctx context.Context, series []archive.Series) error {
	for _, s := range series {
		m, err := s.Latest(ctx)
		if err != nil {
			return err
		}
		if m != nil && m.Cut > r.lastCut {
			r.lastCut, r.wasAhead = m.Cut, time.Duration(m.Ahead)*time.Microsecond
			if r.cutAge, err = ageOfCut(ctx, s, m); err != nil {
				return err
			}
		}
		if m != nil && m.Revoked != nil {
			r.revoked, r.revokedAt = r.revoked.With(m.Revoked), max(r.revokedAt, m.Cut)
			r.oldKeys = union(r.oldKeys, m.TokenKeys)
			r.certificates = r.certificates.With(m.RevokedCertificates)
		}
	}
	return nil
}

// revokeAgain comes before the cluster has any data. It says what it cannot know.
func (r *restorer) revokeAgain(ctx context.Context) error {
	var has revocation.Entries
	var keys []string
	err := r.cluster.persist(ctx, func() (err error) {
		if has, err = r.cluster.revocations(ctx, timeout.Stuck); has != nil && err == nil {
			keys, err = r.cluster.tokenKeys(ctx)
		}
		return err
	})
	if err != nil || has == nil {
		return err
	}
	allNew := func(oldKeys []string) bool {
		return len(keys) > 0 && len(oldKeys) > 0 && !slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(oldKeys, key) })
	}
	if allNew(r.oldKeys) {
		r.Say("this cluster has none of the old one's token keys, so the list of revoked tokens is not carried over")
		r.revoked = nil
	}
	for _, m := range r.successors {
		if len(m.Revoked) > 0 && !allNew(m.TokenKeys) {
			r.revoked, r.revokedAt = r.revoked.With(m.Revoked), max(r.revokedAt, m.Cut)
		}
	}
	if r.revoked == nil && allNew(r.oldKeys) {
		return nil
	}

	var news []revocation.Revocation
	own, _ := token.Peek(r.Client.Token) // The cluster has just taken it.
	for _, old := range r.revoked.Revocations() {
		if has.Has(old) {
			continue
		}
		if old.Entries().Ends(own) {
			r.Say(fmt.Sprintf("the old cluster had revoked the tokens of %q. This restore has one, which it revokes as its last step", own.Name))
			r.revokeLast = r.revokeLast.With(old.Entries())
			old = revocation.Revocation{Name: own.Name, Until: time.Unix(min(old.Until.Unix(), own.Issued.Unix()-1), 0)}
		}
		news = append(news, old)
	}
	if err := r.revoke(ctx, news); err != nil {
		return err
	}
	const advice = "If this cluster has the old token keys, those work again until you run `waybill token revoke` here"
	if r.revokedAt == 0 {
		r.Say("the backup does not say which tokens were revoked. " + advice)
	} else {
		r.Say(fmt.Sprintf("revoked names in the backup: %d. It knows of no tokens that were revoked after %s. %s", r.revoked.Names(), archive.Describe(r.revokedAt), advice))
	}
	return nil
}

// ownTokensEnd is revokeLast without dates in the future, which would lock the name out. A node adds it unchecked.
func (r *restorer) ownTokensEnd(now time.Time) (entries revocation.Entries) {
	own, _ := token.Peek(r.Client.Token) // Without one, nothing is left to revoke.
	for _, last := range r.revokeLast.Revocations() {
		last.Until = time.Unix(min(last.Until.Unix(), max(now.Unix(), own.Issued.Unix())), 0)
		if last.Made.After(now) {
			last.Made = now
		}
		entries = entries.With(last.Entries())
	}
	return entries
}

// revoke carries over as much as the cluster takes, and says what is left. No list may keep the data from being restored.
func (r *restorer) revoke(ctx context.Context, entries []revocation.Revocation) error {
	send := func(request admin.RevokeRequest) error {
		request.TokensOnly, request.CarriedOver = true, true
		return r.cluster.persist(ctx, func() error { return r.cluster.call(ctx, "revocations", request, new(admin.Revoked)) })
	}
	leftOut := 0
	for i, entry := range entries {
		r.show(func() string { return fmt.Sprintf("revoked %d of %d names again", i, len(entries)) })
		name, until := entry.Name, entry.Until
		entry.DatesOnly = entry.Made.IsZero()
		err := send(entry)
		if refusedWith(err, http.StatusBadRequest) {
			// The old cluster's clocks were ahead of these. Without a date, it covers all the tokens that work here.
			if err = send(admin.RevokeRequest{Name: name, AnyDate: entry.AnyDate}); err == nil {
				r.Say(fmt.Sprintf("%q was revoked up to %s, which is in the future here. Its tokens that work now are revoked: if it has any that are dated later, revoke it again at that time",
					name, until.UTC().Format(time.RFC3339)))
			}
		}
		if refusedWith(err, http.StatusConflict) {
			leftOut++
		} else if err != nil {
			return fmt.Errorf("revoking %q: %w", name, err)
		}
	}
	if leftOut > 0 {
		r.Say(fmt.Sprintf("%d names are NOT revoked here, as %v", leftOut, revocation.ErrFull))
	}
	return nil
}
