package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/durable"
)

func TestAContinuousBackupOutlivesItsFirstToken(t *testing.T) {
	c, archive, file := startSecured(t), t.TempDir(), filepath.Join(t.TempDir(), "token")
	issue := func(name string) {
		require.NoError(t, durable.WriteFile(file, []byte(c.issue(name, token.Admin)), 0o600))
	}
	issue("first")
	follower := begin(t, nil, "backup", "--follow", "--to", archive, c.addr(), "--token-file", file, "--ca", filepath.Join(c.KeysDir(), "ca.pem"))
	follower.says("saved")
	issue("second")
	c.revoke(c.Node("n1"), "first")
	awaitCut(t, nil, archive, time.Now().Add(5*time.Second))

	c.revoke(c.Node("n1"), "second")
	follower.fails("revoked")
}
