package client_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

// TestMain needs no check for leaks: a test on virtual time fails if it leaves a goroutine behind.
func TestMain(m *testing.M) {
	defer func() { stopCluster() }()
	m.Run()
}

var stopCluster = func() {}

// devCluster does for the examples what `waybill dev` does, and returns the addresses.
var devCluster = sync.OnceValue(func() []string {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "waybill-example")
	check(err)
	binary, err := devtest.Build(ctx, dir)
	check(err)
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Dir: filepath.Join(dir, "cluster"), Binary: binary, Nodes: 1, Shards: 4,
	})
	check(err)
	stopCluster = func() {
		check(cluster.Close())
		check(os.RemoveAll(dir))
	}
	return cluster.Addresses()
})
