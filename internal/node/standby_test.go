package node

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
)

func TestANodeThatStandsByTakesUpANewCertificate(t *testing.T) {
	keys := t.TempDir()
	authority, err := pki.OpenAuthority(keys)
	require.NoError(t, err)
	dir, err := authority.IssueNode("n1", []string{"127.0.0.1"}, time.Hour)
	require.NoError(t, err)
	credentials, err := pki.Load(dir, "n1")
	require.NoError(t, err)
	listen := func() (clients, peers net.Listener, err error) {
		if clients, err = net.Listen("tcp", "127.0.0.1:0"); err == nil {
			peers, err = net.Listen("tcp", "127.0.0.1:0")
		}
		return clients, peers, err
	}
	stop, err := standBy(Config{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}, listen, new(http.Server), http.NotFoundHandler())
	require.NoError(t, err)
	defer stop()

	_, err = authority.IssueNode("n1", []string{"127.0.0.1"}, 100*time.Hour)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return time.Until(credentials.Expires()) > 2*time.Hour }, time.Minute, 20*time.Millisecond)
}
