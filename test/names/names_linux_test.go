// Package names runs real nodes in a network of their own. Most know each other by DNS names, as in the Helm chart, on a name server of its own.
package names

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

const patience = 60 * time.Second

var binary string

func TestMain(m *testing.M) {
	rig.IsolateTests()
	devtest.Main(m, &binary)
}

// nameServer answers for the names that it has, unless it is mute.
type nameServer struct {
	mu    sync.Mutex
	names map[string]netip.Addr
	mute  bool
}

func (s *nameServer) edit(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *nameServer) serve(conn net.PacketConn) {
	for buffer := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		var message dnsmessage.Message
		if message.Unpack(buffer[:n]) != nil {
			continue
		}
		question := message.Questions[0]
		s.mu.Lock()
		addr, mute := s.names[strings.TrimSuffix(question.Name.String(), ".")], s.mute
		s.mu.Unlock()
		message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
		if !addr.IsValid() {
			message.RCode = dnsmessage.RCodeNameError
		} else if question.Type == dnsmessage.TypeA {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: addr.As4()}}}
		}
		if answer, err := message.Pack(); err == nil && !mute {
			conn.WriteTo(answer, from)
		}
	}
}

func host(index int) string { return fmt.Sprintf("n%d.wb.test", index+1) }

func ip(last int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 1, byte(last)}) }

// requireRig takes the error of a tool that not every machine allows.
func requireRig(t *testing.T, err error) {
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err)
}

// start runs nodes at 127.0.1.1 and on, which all have the same port.
func start(t *testing.T, nodes int, env ...string) (*devcluster.Cluster, *nameServer, *rig.Firewall) {
	firewall, err := rig.NewFirewall()
	requireRig(t, err)
	settings := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(settings, []byte("nameserver 127.0.0.53\nsearch svc.wb.test\noptions ndots:5\n"), 0o644))
	require.NoError(t, syscall.Mount(settings, "/etc/resolv.conf", "", syscall.MS_BIND, ""))
	t.Cleanup(func() { syscall.Unmount("/etc/resolv.conf", syscall.MNT_DETACH) })
	conn, err := net.ListenPacket("udp", "127.0.0.53:53")
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	server := &nameServer{names: map[string]netip.Addr{}}
	for i := range nodes {
		server.names[host(i)] = ip(i + 1)
	}
	go server.serve(conn)

	cluster, err := devcluster.Start(t.Context(), devcluster.Config{
		Dir: t.TempDir(), Binary: binary, Nodes: nodes, Shards: 8,
		Customize: func(index int, spec *devcluster.Spec) {
			spec.Env = append(spec.Env, env...)
			spec.Listen, spec.Advertise = ip(index+1).String()+":7400", host(index)+":7400"
		},
		Secure: true, // A node without TLS refuses HTTP under a name with dots.
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range cluster.Nodes() {
			node.Kill()
		}
		cluster.Close()
	})
	return cluster, server, firewall
}

func operator(t *testing.T, cluster *devcluster.Cluster, node *devcluster.Node) *admin.Client {
	pass, err := cluster.Token("operator", token.Admin, 100)
	require.NoError(t, err)
	return &admin.Client{Addr: node.URL(), Token: pass, HTTP: byname.Client(&http.Transport{TLSClientConfig: cluster.TLS(), DisableKeepAlives: true})}
}

// awaitReady waits until a node finds all nodes ready, and can edit the catalog.
func awaitReady(t *testing.T, through *admin.Client) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		status, err := through.Status(ctx)
		require.NoError(c, err)
		require.Empty(c, status.Problems)
		require.NoError(c, through.Undrain(ctx, "n1"))
	}, patience, 200*time.Millisecond)
}

func TestAClusterOutlastsItsNameServerAndABlip(t *testing.T) {
	cluster, server, firewall := start(t, 3)
	through := operator(t, cluster, cluster.Node("n1"))
	awaitReady(t, through)
	server.edit(func() { server.mute = true })
	require.NoError(t, firewall.Drop(rig.Flow{ToPort: 7401}, rig.Flow{ToPort: 7402}, rig.Flow{ToPort: 7403}))
	time.Sleep(6 * time.Second) // etcd gives its streams up after 5 s.
	require.NoError(t, firewall.Heal())
	awaitReady(t, through)
}

func TestANameThatBrieflyLedToAnotherNodeIsLeft(t *testing.T) {
	cluster, server, _ := start(t, 3)
	through := operator(t, cluster, cluster.Node("n1"))
	awaitReady(t, through)
	server.edit(func() { server.names[host(2)] = ip(2) })
	require.NoError(t, cluster.Node("n3").Restart())
	for range 3 {
		through.Status(t.Context()) // n1 asks n2 for the report of n3, on a connection that it keeps.
	}
	server.edit(func() { server.names[host(2)] = ip(3) })
	awaitReady(t, through)
}

func TestStatusAndTheCatalogOutlastWrongNamesAndABlip(t *testing.T) {
	cluster, server, firewall := start(t, 3)
	through := operator(t, cluster, cluster.Node("n1"))
	// The operator's own machine still finds n1.
	through.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS(), DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cluster.Node("n1").Listen)
	}}}
	awaitReady(t, through)
	server.edit(func() { server.names[host(0)], server.names[host(1)], server.names[host(2)] = ip(9), ip(9), ip(2) })
	require.NoError(t, firewall.Drop(rig.Flow{ToPort: 7401}, rig.Flow{ToPort: 7402}, rig.Flow{ToPort: 7403}))
	time.Sleep(6 * time.Second) // etcd gives its streams up after 5 s.
	require.NoError(t, firewall.Heal())
	awaitReady(t, through)
}
