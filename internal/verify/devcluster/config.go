package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Config describes a cluster. Only Dir is required.
type Config struct {
	// Dir holds a directory for each node, their logs, and cluster.json.
	Dir string

	Nodes    int // 3 by default
	Shards   int // 64 by default
	Replicas int // by default 3, or Nodes if that is less
	// Port is the client port of n1. Each later node's is 10 higher. 0 picks
	// free ports, or those that the cluster in Dir had before.
	Port int
	// Window and KeepOutcomes are left to `serve` if they are 0.
	Window       time.Duration
	KeepOutcomes time.Duration

	// Unfinalized founds the cluster in the last release's format, as if an upgrade had not been finalized yet.
	Unfinalized bool

	// Secure turns on TLS and tokens, with keys that are made in Dir.
	Secure bool

	// Binary is the waybill program: by default, the one that is running. Tests use devtest.Build.
	Binary string
	// CPUs, Flags and Env are the start of each node's Spec. CPUs may give the
	// nodes different ones in turn, as in "0-3/4-7/8-11".
	CPUs  string
	Flags []string
	Env   []string
	// Customize, if set, edits the Spec of each node. Index counts from 0.
	Customize func(index int, spec *Spec)

	// ReadyTimeout bounds each wait for nodes to be ready. It is 2 minutes by default.
	ReadyTimeout time.Duration
	// OnExit, if set, is told of a node that ends without a call of Kill, Stop or Close.
	OnExit func(node *Node, err error)
}

// Spec says how to run one node.
type Spec struct {
	Name string
	Zone string
	Dir  string
	// Log takes the node's output. It lies outside Dir, so it survives a wiped disk.
	Log string

	Listen string
	// Advertise, if set, is where others dial the node, such as a proxy in front of Listen.
	Advertise string

	// Prefix is a command that runs the node, such as `ip netns exec n1`. It must
	// exec the node rather than fork it, or signals would go to the wrong process.
	Prefix []string
	// CPUs pins the node, in the list form of taskset, such as "0-3,8".
	CPUs string
	// Flags go to `waybill serve` after all others, and so override them.
	Flags []string
	// Env is added to this process's environment, as NAME=value.
	Env []string

	secure bool
}

// Address returns the host and port that clients dial.
func (s *Spec) Address() string { return cmp.Or(s.Advertise, s.Listen) }

// URL returns the base of the node's HTTP API.
func (s *Spec) URL() string {
	if s.secure {
		return "https://" + s.Address()
	}
	return "http://" + s.Address()
}

func (c *Config) fillDefaults() (err error) {
	c.Nodes = cmp.Or(c.Nodes, 3)
	c.Shards = cmp.Or(c.Shards, 64)
	c.Replicas = cmp.Or(c.Replicas, min(3, c.Nodes))
	c.ReadyTimeout = cmp.Or(c.ReadyTimeout, 2*time.Minute)
	switch {
	case c.Dir == "":
		return errors.New("a cluster needs a directory")
	case c.Nodes < 0 || c.Shards < 0 || c.Replicas < 0:
		return errors.New("the numbers of nodes, shards and replicas must be positive")
	case c.Replicas > c.Nodes:
		return fmt.Errorf("%d replicas need as many nodes, and there are %d", c.Replicas, c.Nodes)
	case c.Port < 0 || c.Port+portsPerNode*c.Nodes > 1<<16:
		return fmt.Errorf("%d nodes do not fit between port %d and port 65535", c.Nodes, c.Port)
	}
	c.Dir, err = filepath.Abs(c.Dir)
	return err
}

func (c *Config) spec(index, port int) Spec {
	name := "n" + strconv.Itoa(index+1)
	cpus := strings.Split(c.CPUs, "/")
	spec := Spec{
		Name:   name,
		Zone:   "zone-" + string(rune('a'+index%3)),
		Dir:    filepath.Join(c.Dir, name),
		Log:    filepath.Join(c.Dir, name+".log"),
		Listen: loopback(port),
		CPUs:   cpus[index%len(cpus)],
		secure: c.Secure,
		Flags:  append([]string(nil), c.Flags...),
		Env:    append([]string(nil), c.Env...),
	}
	if len(cpus) == 1 && os.Getenv("GOMAXPROCS") == "" {
		spec.Env = append(spec.Env, "GOMAXPROCS="+strconv.Itoa(c.threadsPerNode()))
	}
	if c.Unfinalized {
		spec.Env = append(spec.Env, cluster.FoundingSwitch+"="+cluster.BaseFormat.Name())
	}
	if c.Customize != nil {
		c.Customize(index, &spec)
	}
	return spec
}

// argv returns a node's command. Membership is its --founders or its --join.
func (c *Config) argv(spec Spec, membership ...string) []string {
	argv := append([]string(nil), spec.Prefix...)
	if spec.CPUs != "" {
		argv = append(argv, "taskset", "-c", spec.CPUs)
	}
	argv = append(argv, c.Binary, "serve",
		"--name", spec.Name, "--dir", spec.Dir, "--zone", spec.Zone, "--listen", spec.Listen)
	if spec.Advertise != "" {
		argv = append(argv, "--advertise", spec.Advertise)
	}
	argv = append(argv, membership...)
	argv = append(argv, "--shards", strconv.Itoa(c.Shards), "--replicas", strconv.Itoa(c.Replicas))
	if c.Window != 0 {
		argv = append(argv, "--window", c.Window.String())
	}
	if c.KeepOutcomes != 0 {
		argv = append(argv, "--keep-outcomes", c.KeepOutcomes.String())
	}
	if c.Secure {
		argv = append(argv, "--certs", filepath.Join(c.keysDir(), "nodes", spec.Name))
	} else {
		argv = append(argv, "--insecure")
	}
	return append(argv, spec.Flags...)
}

// MoveTo has the node run behind a command, such as one that enters a network namespace, and listen at an IP address there.
func (s *Spec) MoveTo(enter []string, ip netip.Addr) {
	s.Prefix = slices.Concat(enter, s.Prefix)
	s.Listen = netip.AddrPortFrom(ip, netip.MustParseAddrPort(s.Listen).Port()).String()
}
