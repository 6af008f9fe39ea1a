package token

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/parcelwise/waybill/api"
)

// Checker checks tokens. Its parts may give other answers as time passes.
type Checker struct {
	Keys        func() []ed25519.PublicKey
	Revocations Revocations
	// These, if set, return microseconds since 1970, or 0 while that is unknown.
	// Walls is what most of the nodes' wall clocks show. Witnessed has surely passed, whatever any clock shows now.
	// Reckoned has passed by this machine's monotonic clocks, which count only while cluster time is unknown.
	ClusterTime, Walls, Witnessed, Reckoned func() uint64
	// Rebooted, if set, reports whether only this node's wall clock says how long it was off.
	Rebooted func() bool

	writers writers
}

// Revocations knows which tokens have been taken back.
type Revocations interface {
	// Known is false until the node has asked what it missed while it was away.
	Known() bool
	Revoked(Claims) bool
	// CutOff is told when a name that could write is shut out by a retired key. It must not block.
	CutOff(name string, at time.Time)
}

// Check returns a token's grant, or the refusal.
func (c *Checker) Check(text string, now time.Time) (*Grant, *api.Answer) {
	if text == "" {
		return nil, unauthenticated(`this cluster needs a token: send the header "Authorization: Bearer TOKEN"`)
	}
	if !c.Revocations.Known() {
		return nil, api.Refusal(api.Cause_NOT_SERVING, "this node is starting")
	}
	return c.CheckAlone(text, now)
}

// CheckAlone goes by the revocations that the node has, though it may have missed some.
func (c *Checker) CheckAlone(text string, now time.Time) (*Grant, *api.Answer) {
	keys, at := c.Keys(), c.At(now)
	grant, err := verify(text, keys)
	if err != nil {
		if old, err := verify(text, c.writers.retired(keys)); err == nil {
			at.noteRetired(old)
		}
		return nil, unauthenticated("the token is no good: %.200v", err)
	}
	if refusal := at.Lapsed(grant); refusal != nil {
		return nil, refusal
	}
	if grant.Role >= Write {
		c.writers.add(grant, at.earlier)
		at.noteHeld(grant)
	}
	return grant, nil
}

func verify(text string, keys []ed25519.PublicKey) (*Grant, error) {
	for _, key := range keys {
		var p payload
		_, err := parser.ParseWithClaims(text, &p, func(*jwt.Token) (any, error) { return key, nil })
		if errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			continue
		} else if err != nil {
			return nil, err
		}
		claims, err := p.claims()
		return &Grant{Claims: claims, signer: key}, err
	}
	return nil, errors.New("this cluster's key did not sign it")
}

// Lapsed returns the refusal if a grant no longer holds. It checks no signature.
func (c *Checker) Lapsed(g *Grant, now time.Time) *api.Answer {
	at := c.At(now)
	return at.Lapsed(g)
}

// A Moment has the clocks' readings, which cost more than all the rest of checking a grant.
type Moment struct {
	checker                                  *Checker
	knowsTime                                bool
	earlier, witnessed, reckoned, latestDate time.Time
}

// At reads the clocks once, for many grants.
func (c *Checker) At(now time.Time) Moment {
	m := Moment{checker: c, knowsTime: c.KnowsTime(), latestDate: c.LatestDate(now)}
	m.earlier, _ = c.clocks(now)
	m.witnessed, m.reckoned = readOr(c.Witnessed, time.Time{}), readOr(c.Reckoned, time.Time{})
	return m
}

func (m *Moment) later() time.Time { return m.latestDate.Add(-MaxAhead) }

// Lapsed is the Checker's, as of that moment.
func (m *Moment) Lapsed(g *Grant) *api.Answer {
	c, earlier := m.checker, m.earlier
	expired := !earlier.Before(g.Expires) || !m.witnessed.Before(g.Expires)
	early := g.Issued.After(m.latestDate)
	switch {
	case (expired || early || !m.reckoned.Before(g.Expires)) && !m.knowsTime:
		// Only this node says so, and another node may take the token.
		return api.Refusal(api.Cause_NOT_SERVING, "this node is starting, and can't yet tell whether the token's times are good. If that lasts, check its clock")
	case expired && earlier.Before(g.Expires):
		return unauthenticated("the token expired at %s by cluster time, which is %v ahead of the nodes' clocks: a new one must last longer than that",
			g.Expires.UTC().Format(time.RFC3339), m.witnessed.Sub(earlier).Round(time.Second))
	case expired:
		return unauthenticated("the token expired at %s", g.Expires.UTC().Format(time.RFC3339))
	case early:
		return unauthenticated("the token was issued in the future, by the cluster's clocks")
	case c.Revocations.Revoked(g.Claims):
		return unauthenticated("the token has been revoked, and a new one for its name may need `token issue --replace`")
	case !hasKey(c.Keys(), g.signer):
		m.noteRetired(g)
		return unauthenticated("the key that signed the token has been retired")
	}
	m.noteHeld(g)
	return nil
}

// slowestClock is how slow a lone node's clock may be, and let no expired token change anything. A wrong zone or day is less.
const slowestClock = 48 * time.Hour

// MayHaveEnded returns a refusal with the given cause if a grant that holds does so only by a clock that may be slow.
func (c *Checker) MayHaveEnded(g *Grant, now time.Time, cause api.Cause) *api.Answer {
	needed := slowestClock + max(readOr(c.Reckoned, now).Sub(now), 0)
	if c.Rebooted == nil || !c.Rebooted() || g.Expires.Sub(now) > needed {
		return nil
	}
	return api.Refusal(cause, fmt.Sprintf("this node has not had the cluster's time since it started, and its clock may be slow. "+
		"So this needs half of the nodes up, or a token that lasts for over %v more: get one with `waybill token issue NAME --role admin --for %dh`",
		needed.Round(time.Second), int(needed.Hours())+24))
}

// noteRetired leaves out a revoked token, whose holder was cut off earlier.
func (m *Moment) noteRetired(g *Grant) {
	if c := m.checker; m.knowsTime && !c.wasRevoked(g) && c.writers.remove(g) {
		c.Revocations.CutOff(g.Name, m.later())
	}
}

// wasRevoked is for a token of a retired key, which vouches for no former names.
func (c *Checker) wasRevoked(g *Grant) bool {
	claims := g.Claims
	claims.Formerly = nil
	return c.Revocations.Revoked(claims)
}

// KnowsTime is false while the node has only its own clock to go by.
func (c *Checker) KnowsTime() bool { return c.ClusterTime == nil || c.ClusterTime() != 0 }

// LatestDate returns the latest time of issue that a token may have now. To revoke all
// the tokens that work, one must revoke up to that: their issuer's clock may be fast.
func (c *Checker) LatestDate(now time.Time) time.Time {
	_, later := c.clocks(now)
	return later.Add(MaxAhead)
}

// clocks returns cluster time and that of most wall clocks, in order. Until it is witnessed, a token's
// time counts against it only if both say so. Wall clocks can be stepped together, and cluster time stays wrong for long
// after a start on wrong ones. This node's own clock only stands in for what is unknown.
func (c *Checker) clocks(own time.Time) (earlier, later time.Time) {
	agreed, walls := readOr(c.ClusterTime, own), readOr(c.Walls, own)
	if agreed.Before(walls) {
		return agreed, walls
	}
	return walls, agreed
}

func readOr(clock func() uint64, otherwise time.Time) time.Time {
	if clock != nil {
		if micros := clock(); micros != 0 {
			return time.UnixMicro(int64(micros))
		}
	}
	return otherwise
}

func unauthenticated(format string, args ...any) *api.Answer {
	return api.Refusal(api.Cause_UNAUTHENTICATED, fmt.Sprintf(format, args...)+
		". If this request was a retry, an earlier copy may have applied: send the same id with a good token")
}
