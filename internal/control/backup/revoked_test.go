package backup

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// revoking is a restore into a node that serves only what concerns tokens.
type revoking struct {
	*restorer
	list *revocation.List
	key  string
	said strings.Builder
}

func newRevoking(t *testing.T, issued time.Time, has revocation.Entries) *revoking {
	public, secret, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	own, err := token.Issue(secret, token.Claims{Name: "operator", Role: token.Admin, Issued: issued, Expires: issued.Add(time.Hour)})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "revocations")
	require.NoError(t, sealed.WriteJSON(path, has))
	r := &revoking{list: revocation.Open(path, slog.Default()), key: base64.StdEncoding.EncodeToString(public)}

	tokens := &token.Checker{Keys: func() []ed25519.PublicKey { return []ed25519.PublicKey{public} }}
	mux := http.NewServeMux()
	mux.Handle(admin.RevocationsPath, admin.Revocations(&revocation.Spreader{List: r.list, Others: func() []cluster.Node { return nil }}, tokens, func(string) bool { return false }))
	mux.Handle(admin.TokenKeysPath, admin.TokenKeys(tokens))
	mux.HandleFunc("/v1/admin/certificates/revoked", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	node := httptest.NewTLSServer(mux)
	t.Cleanup(node.Close)
	client := admin.Client{Addr: node.URL, HTTP: node.Client(), Token: own}
	r.restorer = &restorer{
		RestoreConfig: RestoreConfig{Client: &client, Say: func(line string) { r.said.WriteString(line) }},
		cluster:       &remote{client: client, addrs: []string{node.URL}},
	}
	return r
}

func TestARevocationThatIsDatedAheadStopsNoRestore(t *testing.T) {
	now := time.Now()
	r := newRevoking(t, now, nil)
	r.revoked = revocation.Entries{"lost": now.AddDate(0, 0, 1).Unix()}
	require.NoError(t, r.revokeAgain(t.Context()))
	require.True(t, r.list.Revoked(token.Claims{Name: "lost", Issued: now.Add(token.MaxAhead)}))
	require.Contains(t, r.said.String(), "in the future")
}

func TestAFullListOfRevocationsStopsNoRestore(t *testing.T) {
	now, full := time.Now(), revocation.Entries{}
	for i := range revocation.MaxNames {
		full[fmt.Sprint(i)] = now.Unix()
	}
	r := newRevoking(t, now, full)
	r.revoked = revocation.Entries{"lost": now.Unix()}
	require.NoError(t, r.revokeAgain(t.Context()))
	require.Contains(t, r.said.String(), "1 names are NOT revoked")
}

func TestRevocationsAreCarriedOverUnlessAllKeysAreNew(t *testing.T) {
	now := time.Now()
	for _, old := range []string{"unknown", "another", "also this"} {
		r := newRevoking(t, now, nil)
		r.revoked = revocation.Entries{"lost": now.Unix()}
		r.oldKeys = map[string][]string{"another": {"x"}, "also this": {"x", r.key}}[old]
		require.NoError(t, r.revokeAgain(t.Context()))
		require.Equal(t, old != "another", r.list.Revoked(token.Claims{Name: "lost", Issued: now}), old)
	}
}

func TestARestoreRevokesItsOwnTokenLast(t *testing.T) {
	now := time.Now()
	r := newRevoking(t, now, nil)
	r.revoked = revocation.Entries{"operator": now.AddDate(0, 0, 1).Unix()}
	require.NoError(t, r.revokeAgain(t.Context()))
	require.True(t, r.list.Revoked(token.Claims{Name: "operator", Issued: now.Add(-time.Second)}))
	require.False(t, r.list.Revoked(token.Claims{Name: "operator", Issued: now}))
	require.NoError(t, r.revoke(t.Context(), r.revokeLast.Revocations()))
	require.True(t, r.list.Revoked(token.Claims{Name: "operator", Issued: now}))
}

func TestARestoreCarriesOverARevocationOfEveryDate(t *testing.T) {
	now := time.Now()
	r := newRevoking(t, now, nil)
	for _, name := range []string{"lost", "operator"} {
		r.revoked = r.revoked.With(revocation.Revocation{Name: name, Until: now.Add(-time.Hour), AnyDate: true}.Entries())
	}
	require.NoError(t, r.revokeAgain(t.Context()))
	require.True(t, r.list.Revoked(token.Claims{Name: "lost", Issued: now}))
	require.False(t, r.list.Revoked(token.Claims{Name: "lost", Issued: now, Follows: now}))
	require.False(t, r.list.Revoked(token.Claims{Name: "operator", Issued: now}))
	require.NoError(t, r.revoke(t.Context(), r.revokeLast.Revocations()))
	require.Equal(t, r.revoked, r.list.Entries())
}

func TestARestoreCarriesOverARevocationOfTokensThatWereDatedAhead(t *testing.T) {
	now := time.Now()
	r, then := newRevoking(t, now, nil), now.Add(-time.Minute)
	// An earlier revocation covers the same dates.
	r.revoked = revocation.Revocation{Name: "lost", Until: then, Made: then}.Entries().With(revocation.Entries{"lost": now.Unix()})
	require.NoError(t, r.revokeAgain(t.Context()))
	require.Equal(t, r.revoked, r.list.Entries())
	require.Equal(t, 1, r.list.Entries().Names())
	require.True(t, r.list.Revoked(token.Claims{Name: "lost", Issued: then.Add(token.MaxAhead), Made: then}))
	require.False(t, r.list.Revoked(token.Claims{Name: "lost", Issued: now.Add(token.MaxAhead), Made: now}))
}

func TestARestoreCarriesOverWhatItsClustersSuccessorsHaveRevoked(t *testing.T) {
	now := time.Now()
	r := newRevoking(t, now, nil)
	var err error
	r.From, err = bucket.Open(t.TempDir())
	require.NoError(t, err)
	for _, m := range []archive.Manifest{
		{Cluster: "rekeyed", RestoredFrom: "old", TokenKeys: []string{"x"}},
		{Cluster: "latest", RestoredFrom: "rekeyed", TokenKeys: []string{r.key}},
		{Cluster: "unrelated", TokenKeys: []string{r.key}},
	} {
		m.Cut, m.Revoked = 2, revocation.Entries{m.Cluster: now.Unix()}
		_, err = archive.Series{Bucket: r.From, Cluster: m.Cluster, Name: archive.Following}.Commit(t.Context(), m, 1)
		require.NoError(t, err)
	}
	require.NoError(t, r.readSuccessors(t.Context(), "old"))
	require.NoError(t, r.revokeAgain(t.Context()))
	require.Equal(t, revocation.Entries{"latest": now.Unix()}, r.list.Entries())
}

func TestARestoreNamesABackupWhoseRevocationsAreUnderAnotherKey(t *testing.T) {
	r := newRevoking(t, time.Now(), nil)
	var err error
	r.From, err = bucket.Open(t.TempDir())
	require.NoError(t, err)
	successor := archive.Series{Bucket: r.From, Cluster: "new", Name: archive.Following, Key: newKey(t)}
	_, err = successor.Commit(t.Context(), archive.Manifest{Cluster: "new", RestoredFrom: "old", Cut: 2}, 1)
	require.NoError(t, err)
	r.Key = newKey(t)
	require.NoError(t, r.readSuccessors(t.Context(), "old"))
	require.Contains(t, r.said.String(), fmt.Sprintf("passing over what %v may have revoked: the key does not fit", successor))
}

// Earlier versions take each entry of a manifest for a name, and fail to restore one with a slash.
func TestAManifestHasOnlyEntriesThatEndTokens(t *testing.T) {
	now := time.Now()
	r := newRevoking(t, now, revocation.Entries{"lost": now.Unix(), "kept/cut": now.Unix()})
	backup := &taker{cluster: r.cluster}
	require.NoError(t, backup.readRevoked(t.Context()))
	require.Equal(t, revocation.Entries{"lost": now.Unix()}, backup.revoked)
}
