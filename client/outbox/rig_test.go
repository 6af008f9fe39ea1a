package outbox_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

const (
	window = 3 * time.Second
	// pastWindow is well over the 1.2 windows from which an id is expired.
	pastWindow = window * 3 / 2
	// patience is far longer than anything should take.
	patience = 2 * time.Minute
)

var binary string

func TestMain(m *testing.M) {
	if plan := os.Getenv(planVariable); plan != "" {
		runScanner(plan)
		return
	}
	devtest.Main(m, &binary)
}

func startCluster(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	config.Dir, config.Binary, config.Shards, config.Window = t.TempDir(), binary, 8, window
	config.Env = append(config.Env, "GOMAXPROCS=2")
	config.OnExit = func(node *devcluster.Node, err error) { t.Errorf("%s ended by itself: %v", node.Name, err) }
	cluster, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func configFor(t testing.TB, addrs ...string) outbox.Config {
	return outbox.Config{
		Path:   filepath.Join(t.TempDir(), "outbox.db"),
		Client: client.Config{Name: "scanner-17", Addrs: addrs},
	}
}

func open(t testing.TB, config outbox.Config) *outbox.Outbox {
	box, err := outbox.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, box.Close()) })
	return box
}

func dial(t *testing.T, config client.Config) *client.Client {
	c, err := client.Dial(patient(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func noNetwork(context.Context, string) (net.Conn, error) { return nil, errors.New("offline") }

// tap plays a bad link. A nil function passes everything.
type tap struct {
	request  func(*api.Request) bool
	response func(*api.Response) bool
}

func (t tap) Request(_ client.Link, r *api.Request) bool { return t.request == nil || t.request(r) }

func (t tap) Response(_ client.Link, r *api.Response) bool { return t.response == nil || t.response(r) }
