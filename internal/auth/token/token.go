// Package token issues and checks the tokens that clients show.
//
// A token is a JWT signed with Ed25519, so a node can check one and can't make
// one. Checking the signature gives a Grant, once for each connection. What is
// left for each request is to compare a role and a name, and for a narrow token its keys and operations.
package token

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MaxLifetime bounds a token's life, and so how long a revocation must be kept.
	MaxLifetime = 366 * 24 * time.Hour
	// MaxAhead is how far the clock of whoever issues tokens may be ahead of a node's.
	MaxAhead = 5 * time.Minute
	// MaxClients bounds Claims.Clients.
	MaxClients = 100_000

	maxNameSize = 64
	maxFormer   = 8
	audience    = "waybill"
	// narrowAudience has a program that knows no scopes refuse the token, which it would otherwise take for a wide one.
	narrowAudience = "waybill-narrow"
)

// Role says what a token allows. Each allows all that the one before it does.
type Role uint8

const (
	Read Role = iota + 1
	Write
	Admin
)

var roleNames = []string{Read: "read", Write: "write", Admin: "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole reads the name of a role.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > 0 {
		return Role(i), nil
	}
	return 0, fmt.Errorf("the role must be read, write or admin, not %.20q", name)
}

// Claims are what a token says. Its times are kept to the second.
type Claims struct {
	// Name has no slash, so no id falls under two names.
	Name string
	Role Role
	Scope
	Issued, Expires time.Time
	// Clients is how many clients share the name, as behind a gateway. A node's
	// limits on one client are multiplied by it. Zero means one.
	Clients int
	// Formerly has names that the holder once had. It may write as those too, so that the ids and claims in its outbox stay its own.
	Formerly []string
	// Follows is when the name was last given a token in place of revoked ones, if ever. Renewals
	// keep it, so no clock can carry them past a later revocation, as it can their time of issue.
	Follows time.Time
	// Made is what the issuer's clock showed, if the token was dated ahead of that to pass a revocation.
	Made time.Time
}

// payload is Claims as a JWT has them.
type payload struct {
	jwt.RegisteredClaims
	Role     string           `json:"role"`
	Prefixes []string         `json:"prefixes,omitempty"`
	Ops      []string         `json:"ops,omitempty"`
	Clients  int              `json:"clients,omitempty"`
	Formerly []string         `json:"formerly,omitempty"`
	Follows  *jwt.NumericDate `json:"follows,omitempty"`
	Made     *jwt.NumericDate `json:"made,omitempty"`
}

// CheckName says why a token can't have a name, or returns nil.
func CheckName(name string) error {
	odd := func(r rune) bool { return r == '/' || !unicode.IsPrint(r) }
	if name == "" || len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, odd) {
		return fmt.Errorf("a token's name must be 1 to %d bytes of text without a slash", maxNameSize)
	}
	return nil
}

func (c Claims) check() error {
	switch {
	case c.Role < Read || c.Role > Admin:
		return errors.New("a token needs a role")
	case !c.Expires.After(cmp.Or(c.Made, c.Issued)) || c.Expires.Sub(c.Issued) > MaxLifetime:
		return fmt.Errorf("a token must last for some time, and at most %.0f days", MaxLifetime.Hours()/24)
	case c.Clients < 0 || c.Clients > MaxClients:
		return fmt.Errorf("1 to %d clients may share a token", MaxClients)
	case len(c.Formerly) > maxFormer:
		return fmt.Errorf("a token may have %d former names", maxFormer)
	}
	for _, name := range c.Formerly {
		if err := CheckName(name); err != nil {
			return err
		}
	}
	return cmp.Or(CheckName(c.Name), c.Scope.check(c.Role))
}

// Issue signs claims.
func Issue(key ed25519.PrivateKey, c Claims) (string, error) {
	if err := c.check(); err != nil {
		return "", err
	}
	p := payload{
		RegisteredClaims: jwt.RegisteredClaims{
			Subject:   c.Name,
			Audience:  jwt.ClaimStrings{audience},
			IssuedAt:  jwt.NewNumericDate(c.Issued),
			ExpiresAt: jwt.NewNumericDate(c.Expires),
		},
		Role:     c.Role.String(),
		Clients:  c.Clients,
		Formerly: c.Formerly,
		Prefixes: c.Prefixes,
		Ops:      c.Ops.Names(),
	}
	if c.IsNarrow() {
		p.Audience = jwt.ClaimStrings{narrowAudience}
	}
	if !c.Follows.IsZero() {
		p.Follows = jwt.NewNumericDate(c.Follows)
	}
	if !c.Made.IsZero() {
		p.Made = jwt.NewNumericDate(c.Made)
	}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, p).SignedString(key)
}

func (p *payload) claims() (Claims, error) {
	meant := slices.Contains(p.Audience, audience) || slices.Contains(p.Audience, narrowAudience) && (p.Prefixes != nil || p.Ops != nil)
	if p.IssuedAt == nil || p.ExpiresAt == nil || p.NotBefore != nil || !meant {
		return Claims{}, fmt.Errorf(`a token must have "iat", "exp" and the "aud" %q, and no "nbf"`, audience)
	}
	role, err := ParseRole(p.Role)
	if err != nil {
		return Claims{}, err
	}
	c := Claims{Name: p.Subject, Role: role, Issued: p.IssuedAt.Time, Expires: p.ExpiresAt.Time, Clients: cmp.Or(p.Clients, 1), Formerly: p.Formerly}
	c.Prefixes = p.Prefixes
	if c.Ops, err = ParseOps(p.Ops); err != nil {
		return Claims{}, err
	}
	if p.Follows != nil {
		c.Follows = p.Follows.Time
	}
	if p.Made != nil {
		c.Made = p.Made.Time
	}
	return c, c.check()
}

// parser leaves the times to Checker.Lapsed, which also asks about them later.
var parser = jwt.NewParser(
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithStrictDecoding(),
	jwt.WithoutClaimsValidation(),
)

// Peek reads a token without checking its signature, for its holder to learn its name.
func Peek(text string) (Claims, error) {
	var p payload
	if _, _, err := parser.ParseUnverified(text, &p); err != nil {
		return Claims{}, err
	}
	return p.claims()
}
