package token

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

var (
	now            = time.Unix(1_800_000_000, 0)
	public, key, _ = ed25519.GenerateKey(nil)
)

// node stands for what a node knows.
type node struct {
	keys     []ed25519.PublicKey
	starting bool
	revoked  string
	cutOff   []string
	cutAt    map[string]time.Time
}

func (n *node) Known() bool           { return !n.starting }
func (n *node) Revoked(c Claims) bool { return c.Name == n.revoked }

func (n *node) CutOff(name string, at time.Time) {
	n.cutOff, n.cutAt[name] = append(n.cutOff, name), at
}

func newChecker() (*Checker, *node) {
	retiring, _, _ := ed25519.GenerateKey(nil)
	n := &node{keys: []ed25519.PublicKey{public, retiring}, cutAt: map[string]time.Time{}}
	return &Checker{Keys: func() []ed25519.PublicKey { return n.keys }, Revocations: n}, n
}

func goodClaims() jwt.MapClaims {
	return jwt.MapClaims{"sub": "scanner-17", "aud": "waybill", "role": "write", "iat": now.Unix(), "exp": now.Unix() + 60}
}

func signed(t testing.TB, method jwt.SigningMethod, key any, claims jwt.MapClaims) string {
	text, err := jwt.NewWithClaims(method, claims).SignedString(key)
	require.NoError(t, err)
	return text
}

func TestOneWrongClockRefusesNoToken(t *testing.T) {
	checker, _ := newChecker()
	text := signed(t, jwt.SigningMethodEdDSA, key, goodClaims())
	for _, wrong := range []time.Time{now.Add(-time.Hour), now.Add(time.Hour)} {
		checker.ClusterTime = func() uint64 { return uint64(now.UnixMicro()) }
		_, refusal := checker.Check(text, wrong)
		require.Nil(t, refusal)

		for agreed, want := range map[uint64]api.Cause{0: api.Cause_NOT_SERVING, uint64(wrong.UnixMicro()): api.Cause_UNAUTHENTICATED} {
			checker.ClusterTime = func() uint64 { return agreed }
			_, refusal = checker.Check(text, wrong)
			require.Equal(t, want, refusal.GetCause())
		}
	}
}

func TestATokenExpiresOnceClusterTimeAndMostWallClocksSaySo(t *testing.T) {
	checker, _ := newChecker()
	text := signed(t, jwt.SigningMethodEdDSA, key, goodClaims())
	after := now.Add(time.Hour)
	for name, test := range map[string]struct {
		own, walls, cluster time.Time
		refused             bool
	}{
		"this node is slow":         {own: now, walls: after, cluster: after, refused: true},
		"this node is fast":         {own: after, walls: now, cluster: now},
		"all wall clocks are fast":  {own: after, walls: after, cluster: now},
		"only cluster time is fast": {own: now, walls: now, cluster: after},
	} {
		checker.Walls = func() uint64 { return uint64(test.walls.UnixMicro()) }
		checker.ClusterTime = func() uint64 { return uint64(test.cluster.UnixMicro()) }
		_, refusal := checker.Check(text, test.own)
		require.Equal(t, test.refused, refusal.GetCause() == api.Cause_UNAUTHENTICATED, name)
	}
}

func TestAnExpiredTokenStaysSoOnSlowClocks(t *testing.T) {
	checker, _ := newChecker()
	text := signed(t, jwt.SigningMethodEdDSA, key, goodClaims())
	after := uint64(now.Add(time.Hour).UnixMicro())
	checker.Witnessed = func() uint64 { return after }
	for cluster, want := range map[uint64]api.Cause{after: api.Cause_UNAUTHENTICATED, 0: api.Cause_NOT_SERVING} {
		checker.Walls = func() uint64 { return min(cluster, uint64(now.UnixMicro())) }
		checker.ClusterTime = func() uint64 { return cluster }
		_, refusal := checker.Check(text, now)
		require.Equal(t, want, refusal.GetCause())
		require.Equal(t, cluster != 0, strings.Contains(refusal.Reason, "1h0m0s ahead"))
	}
}

func TestANodeWithoutTheTimeGoesByItsMonotonicClockToo(t *testing.T) {
	checker, _ := newChecker()
	text := signed(t, jwt.SigningMethodEdDSA, key, goodClaims())
	checker.Reckoned = func() uint64 { return uint64(now.Add(time.Hour).UnixMicro()) }
	checker.ClusterTime = func() uint64 { return 0 }
	_, refusal := checker.Check(text, now)
	require.Equal(t, api.Cause_NOT_SERVING, refusal.GetCause())

	checker.ClusterTime = func() uint64 { return uint64(now.UnixMicro()) }
	_, refusal = checker.Check(text, now)
	require.Nil(t, refusal)
}

func TestARebootedNodeLetsNoTokenNearItsEndRebuildTheCatalog(t *testing.T) {
	checker, _ := newChecker()
	checker.Rebooted = func() bool { return true }
	checker.Reckoned = func() uint64 { return uint64(now.UnixMicro()) }
	for _, own := range []time.Time{now, now.Add(-2 * slowestClock)} {
		require.NotNil(t, checker.MayHaveEnded(&Grant{Claims: Claims{Expires: now.Add(slowestClock)}}, own, api.Cause_FORBIDDEN))
		require.Nil(t, checker.MayHaveEnded(&Grant{Claims: Claims{Expires: now.Add(slowestClock + time.Second)}}, own, api.Cause_FORBIDDEN))
	}
}

func TestARetiredKeyCutsOffEachOfItsWritersOnce(t *testing.T) {
	checker, n := newChecker()
	show := func(name, role string) *Grant {
		claims := goodClaims()
		claims["sub"], claims["role"] = name, role
		grant, _ := checker.Check(signed(t, jwt.SigningMethodEdDSA, key, claims), now)
		return grant
	}
	stream := show("connected", "write")
	show("dials-again", "write")
	show("reader", "read")
	show("has-a-new-token", "write")
	show("revoked", "write")
	n.keys, n.revoked = n.keys[1:], "revoked"
	for range 2 {
		require.NotNil(t, checker.Lapsed(stream, now))
		require.Nil(t, show("dials-again", "write"))
		require.Nil(t, show("reader", "read"))
		require.Nil(t, show("forged", "write"))
		require.Nil(t, show("revoked", "write"))
	}
	require.Equal(t, []string{"connected", "dials-again"}, n.cutOff)
}

func TestARetiredKeyCutsOffThoseWhoHaveUsedItWithinTheWindow(t *testing.T) {
	const window = 21 * time.Second
	checker, n := newChecker()
	kept, keptKey, _ := ed25519.GenerateKey(nil)
	n.keys[1] = kept
	retired := now.Add(50 * time.Second)
	show := func(name, role string, signer ed25519.PrivateKey, ago time.Duration) *Grant {
		claims := goodClaims()
		claims["sub"], claims["role"] = name, role
		grant, refusal := checker.Check(signed(t, jwt.SigningMethodEdDSA, signer, claims), retired.Add(-ago))
		require.Nil(t, refusal)
		return grant
	}
	stream := show("long-connected", "write", key, 2*window)
	require.Nil(t, checker.Lapsed(stream, retired.Add(-window)))
	show("just-left", "write", key, time.Second)
	show("idle", "write", key, 2*window)
	show("reader", "read", key, 0)
	show("revoked", "write", key, 0)
	show("has-a-new-token", "write", keptKey, 0)
	checker.cutOffAbsent(retired, window)
	require.Empty(t, n.cutOff)

	n.keys, n.revoked = n.keys[1:], "revoked"
	checker.cutOffAbsent(retired, window)
	checker.cutOffAbsent(retired.Add(time.Second), window)
	require.Len(t, n.cutOff, 2)
	require.Equal(t, map[string]time.Time{"just-left": retired, "long-connected": retired.Add(window/3 - window)}, n.cutAt)

	refused := retired.Add(5 * time.Second)
	require.NotNil(t, checker.Lapsed(stream, refused))
	require.Equal(t, refused, n.cutAt["long-connected"], "a refusal still has a moment of its own")
}

func TestOnlyOneAlgorithm(t *testing.T) {
	checker, _ := newChecker()
	for _, text := range []string{
		signed(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, goodClaims()),
		signed(t, jwt.SigningMethodHS256, []byte(public), goodClaims()), // the public key, used as a secret
		"a.b.c", "..", strings.Repeat("x", 10_000),
	} {
		_, refusal := checker.Check(text, now)
		require.Equal(t, api.Cause_UNAUTHENTICATED, refusal.GetCause(), text)
	}
}

func TestSignedButUnsound(t *testing.T) {
	checker, _ := newChecker()
	_, refusal := checker.Check(signed(t, jwt.SigningMethodEdDSA, key, goodClaims()), now)
	require.Nil(t, refusal)
	for _, change := range []jwt.MapClaims{
		{"exp": nil}, {"iat": nil}, {"aud": nil}, {"aud": "payroll"}, {"sub": nil}, {"sub": "scanner-17/a"},
		{"role": nil}, {"role": "root"}, {"clients": -1}, {"nbf": now.Unix() + 30},
		{"exp": now.Unix()},
		{"exp": now.Add(MaxLifetime).Unix() + 1}, // It would outlive its revocation.
		{"iat": now.Unix() + 3600, "exp": now.Unix() + 7200},
	} {
		claims := goodClaims()
		for name, value := range change {
			if claims[name] = value; value == nil {
				delete(claims, name)
			}
		}
		_, refusal := checker.Check(signed(t, jwt.SigningMethodEdDSA, key, claims), now)
		require.Equal(t, api.Cause_UNAUTHENTICATED, refusal.GetCause(), change)
	}
}

func TestAGrantLapses(t *testing.T) {
	checker, n := newChecker()
	text, err := Issue(key, Claims{Name: "scanner-17", Role: Write, Issued: now, Expires: now.Add(time.Minute)})
	require.NoError(t, err)
	grant, refusal := checker.Check(text, now)
	require.Nil(t, refusal)

	require.Nil(t, checker.Lapsed(grant, now.Add(59*time.Second)))
	require.Contains(t, checker.Lapsed(grant, now.Add(time.Minute)).GetReason(), "expired")
	n.keys = n.keys[1:]
	require.Contains(t, checker.Lapsed(grant, now).GetReason(), "retired")
	n.revoked = "scanner-17"
	require.Contains(t, checker.Lapsed(grant, now).GetReason(), "revoked")

	n.starting = true
	_, refusal = checker.Check(text, now)
	require.Equal(t, api.Outcome_UNKNOWN, refusal.GetOutcome())
}

func requestsOf(client string) []*api.Request {
	id := &api.WriteID{Client: client}
	return []*api.Request{
		{Request: &api.Request_Write{Write: &api.WriteRequest{Client: client}}},
		{Request: &api.Request_Cancel{Cancel: id}},
		{Request: &api.Request_Outcome{Outcome: id}},
	}
}

func TestANameCoversItsOwnIDs(t *testing.T) {
	for client, own := range map[string]bool{
		"scanner-1": true, "scanner-1/ABC": true, "scanner-1/scanner-2/ABC": true,
		"scanner-17": false, "scanner-17/ABC": false, "scanner-": false, "Scanner-1": false, "x/scanner-1": false, "/": false, "": false,
	} {
		for _, role := range []Role{Read, Write, Admin} {
			grant := Grant{Claims: Claims{Name: "scanner-1", Role: role}}
			for _, request := range requestsOf(client) {
				settles := role == Admin && request.GetOutcome() != nil
				require.Equal(t, own && role != Read || settles, grant.Forbids(request) == nil, "%v as %v", request, role)
			}
		}
	}
}

func TestAFormerNameCoversItsIDsToo(t *testing.T) {
	claims := Claims{Name: "new", Role: Write, Issued: time.Now(), Expires: time.Now().Add(time.Hour), Formerly: []string{"old", "older"}}
	text, err := Issue(key, claims)
	require.NoError(t, err)
	var grant Grant
	grant.Claims, err = Peek(text)
	require.NoError(t, err)
	for client, own := range map[string]bool{"new/A": true, "old": true, "older/A": true, "oldest": false, "": false} {
		for _, request := range requestsOf(client) {
			require.Equal(t, own, grant.Forbids(request) == nil, "%v", request)
		}
	}
	claims.Formerly = []string{"old/A"}
	_, err = Issue(key, claims)
	require.ErrorContains(t, err, "without a slash")
}

// BenchmarkVerify is what a token costs each connection, and would with other algorithms.
func BenchmarkVerify(b *testing.B) {
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rsa2048, _ := rsa.GenerateKey(rand.Reader, 2048)
	for _, kind := range []struct {
		method          jwt.SigningMethod
		private, public any
	}{
		{jwt.SigningMethodEdDSA, key, public},
		{jwt.SigningMethodES256, p256, p256.Public()},
		{jwt.SigningMethodRS256, rsa2048, rsa2048.Public()},
	} {
		b.Run(kind.method.Alg(), func(b *testing.B) {
			text, parser := signed(b, kind.method, kind.private, goodClaims()), jwt.NewParser(jwt.WithoutClaimsValidation())
			for b.Loop() {
				_, err := parser.ParseWithClaims(text, new(payload), func(*jwt.Token) (any, error) { return kind.public, nil })
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(text)), "bytes")
		})
	}
}
