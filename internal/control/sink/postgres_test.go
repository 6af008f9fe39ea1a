package sink

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestAListOfRevokedServersIsNotPassedOver(t *testing.T) {
	t.Setenv("PGSSLCRL", "revoked.crl")
	_, err := Open(t.Context(), "postgres:///warehouse?host="+t.TempDir(), NewShare("", 1, 1), time.Minute)
	require.ErrorIs(t, err, ErrUnfit)
	require.ErrorContains(t, err, "PGSSLCRL")
}

func TestAListOfRevokedServersBarsOnlyTLS(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	require.NoError(t, os.Mkdir(filepath.Join(home, ".postgresql"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(home, ".postgresql", "root.crl"), nil, 0o600))
	for _, mode := range []string{"disable", "allow", "prefer", "require"} {
		config, err := pgx.ParseConfig("postgres://127.0.0.1/warehouse?sslmode=" + mode)
		require.NoError(t, err)
		require.Equal(t, mode == "disable", checkUnheeded(config) == nil, mode)
	}
}
