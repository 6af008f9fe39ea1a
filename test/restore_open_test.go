package test

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// restoreUntil ends a restore as it is about to send a request of its last two steps, whose path ends so.
func restoreUntil(t *testing.T, step, dir string, client admin.Client, trust *tls.Config) {
	from, err := bucket.Open(dir)
	require.NoError(t, err)
	ctx, end := context.WithCancel(t.Context())
	defer end()
	var opening atomic.Bool
	client.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: trust, Proxy: func(r *http.Request) (*url.URL, error) {
		opening.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "restore/open"))
		if opening.Load() && strings.HasSuffix(r.URL.Path, step) {
			end()
		}
		return nil, ctx.Err()
	}}}
	_, err = backup.Restore(ctx, backup.RestoreConfig{Client: &client, From: from, Say: func(string) {}})
	require.ErrorIs(t, err, context.Canceled)
}

func TestARestoreThatDoesNotOpenLeavesNoSetting(t *testing.T) {
	old, dir := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow, KeepOutcomes: time.Minute}), t.TempDir()
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 1})
	before := fresh.whereabouts().Settings
	restoreUntil(t, "restore/open", dir, admin.Client{Addr: fresh.Addresses()[0]}, nil)
	require.Equal(t, before, fresh.whereabouts().Settings)
}

func TestWhatWasRevokedStaysSoThoughTheRestoreIsKilledAsItOpens(t *testing.T) {
	old, dir := start(t, devcluster.Config{Secure: true, Nodes: 1, Shards: 1, Window: shortWindow}), t.TempDir()
	fresh := old.withSameKeys(devcluster.Config{Nodes: 1, Shards: 1})
	begin(t, nil, "certs", "--keys", old.KeysDir(), "stolen=127.0.0.1").succeeds()
	old.asAdmin("operator", "certs", "revoke", filepath.Join(old.KeysDir(), "nodes", "stolen", "node.pem")).succeeds()
	old.asAdmin("operator", "token", "revoke", "fired").succeeds()
	old.asAdmin("operator", "backup", "--to", dir).succeeds()

	trust, err := pki.Trusting(filepath.Join(fresh.KeysDir(), "ca.pem"))
	require.NoError(t, err)
	client := admin.Client{Addr: fresh.Node("n1").URL(), HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}}
	client.Token, err = fresh.Token("fired", token.Admin, 1)
	require.NoError(t, err)
	restoreUntil(t, "revocations", dir, client, trust)
	require.Eventually(t, func() bool {
		_, err := client.Status(t.Context())
		return err != nil && strings.Contains(err.Error(), "revoked")
	}, 2*patience, time.Second)

	client.Token, err = fresh.Token("operator", token.Admin, 1)
	require.NoError(t, err)
	known, err := client.Certificates(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(known, func(c admin.Certificate) bool { return c.Node == "stolen" && c.Revoked }))
}
