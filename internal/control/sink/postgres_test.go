package sink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAListOfRevokedServersIsNotPassedOver(t *testing.T) {
	t.Setenv("PGSSLCRL", "revoked.crl")
	_, err := Open(t.Context(), "postgres:///warehouse?host="+t.TempDir(), NewShare("", 1, 1), time.Minute)
	require.ErrorIs(t, err, ErrUnfit)
	require.ErrorContains(t, err, "PGSSLCRL")
}
