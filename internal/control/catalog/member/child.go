package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/byname"
)

// The child takes over here and not in main, so that every binary that can
// start a member, tests included, can also be one.
func init() {
	if os.Getenv(childEnv) == "" {
		return
	}
	err := runChild()
	fmt.Fprintln(os.Stderr, err)
	if errors.As(err, new(damage)) {
		os.Exit(exitDamaged)
	}
	os.Exit(1)
}

func runChild() error {
	// A signal to the whole process group is for the node, which may still
	// need its member while it stops.
	signal.Ignore(os.Interrupt, syscall.SIGTERM)
	var spec Spec
	node := json.NewDecoder(os.Stdin)
	if err := node.Decode(&spec); err != nil {
		return err
	}
	var held atomic.Value
	held.Store(map[string]netip.Addr{})
	go func() {
		for next := map[string]netip.Addr(nil); node.Decode(&next) == nil; next = nil {
			held.Store(next)
		}
		// There is no orderly stop: every end is the crash that etcd must survive anyway.
		os.Exit(0)
	}()

	net.DefaultResolver = byname.System.Resolver(func() map[string]netip.Addr { return held.Load().(map[string]netip.Addr) })
	wal.SegmentSizeBytes = 4 << 20 // etcd would set aside two files of 64 MB
	cfg, err := etcdConfig(spec)
	if err != nil {
		return err
	}
	if err := checkFiles(spec); err != nil {
		return err
	}
	var ports *guardedPorts
	if spec.CAFile != "" {
		if ports, err = takePorts(cfg, spec.Revoked); err != nil {
			return err
		}
	}
	etcd, err := embed.StartEtcd(cfg)
	if err != nil {
		return err
	}
	failed := make(chan error, 2)
	go func() { failed <- keepMark(spec, etcd.Server.AppliedIndex) }()
	if ports != nil {
		go func() { failed <- ports.serve(etcd) }()
	}
	select {
	case err = <-failed:
	case err = <-etcd.Err():
	case <-etcd.Server.StopNotify():
		err = errors.New("etcd stopped")
	}
	return err
}

// etcdConfig sizes etcd for one small value that seldom changes.
func etcdConfig(spec Spec) (*embed.Config, error) {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir = spec.Name, spec.Dir
	cfg.InitialCluster, cfg.InitialClusterToken = spec.Peers, spec.Catalog
	if !spec.Founding {
		cfg.ClusterState = embed.ClusterStateFlagExisting
	}
	cfg.TickMs, cfg.ElectionMs = 200, 1200
	cfg.BackendBatchInterval = time.Second
	cfg.SnapshotCount, cfg.SnapshotCatchUpEntries = 100, 50
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	cfg.QuotaBackendBytes = 256 << 20
	cfg.MaxRequestBytes = 8 << 20
	cfg.EnableGRPCGateway = false
	cfg.WarningApplyDuration, cfg.WarningUnaryRequestDuration = 5*time.Second, 5*time.Second
	// etcd's own check refuses to add a learner while any member is down, which
	// is when one is needed. The catalog removes only members that it can spare.
	cfg.StrictReconfigCheck = false
	cfg.MaxLearners = 5
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(childLogger())
	return cfg, spec.Endpoints.configure(cfg)
}

// configure sets up etcd's listeners.
func (e Endpoints) configure(cfg *embed.Config) error {
	var errs []error
	parse := func(raw string) []url.URL {
		u, err := url.Parse(raw)
		if err != nil {
			errs = append(errs, err)
			return nil
		}
		return []url.URL{*u}
	}
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = parse(e.ListenPeer), parse(e.AdvertisePeer)
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = parse(e.ListenClient), parse(e.AdvertiseClient)
	if e.CAFile != "" {
		// As on the peer port, a node is known by the mark in its certificate, and not by its address.
		cfg.PeerTLSInfo = transport.TLSInfo{
			CertFile: e.NodeFile, KeyFile: e.NodeFile, TrustedCAFile: e.CAFile, ClientCertAuth: true,
			AllowedHostnames: []string{pki.NodeMark}, ServerName: pki.NodeMark, SkipClientSANVerify: true,
		}
		cfg.TlsMinVersion = "TLS1.3"
	}
	return errors.Join(errs...)
}
