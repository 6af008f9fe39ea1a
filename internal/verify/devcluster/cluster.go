// Package devcluster runs a cluster of real `waybill serve` processes on one
// machine, for `waybill dev`, the benchmark, the drill and tests.
//
// On Linux the nodes die with the process that started them, however it ends.
package devcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Cluster is a running cluster. It and its nodes are safe for concurrent use.
type Cluster struct {
	config    Config
	freePorts bool // the ports were picked, not given
	tls       atomic.Pointer[tls.Config]

	mu       sync.Mutex
	nodes    []*Node
	reserved []*Ports
	// announced is set once cluster.json exists. From then on it is kept current.
	announced bool
}

// Start starts a cluster, or starts again the one in config.Dir. It returns once
// every node is ready and every shard has an owner. The context bounds only that wait.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.fillDefaults(); err != nil {
		return nil, err
	}
	c := &Cluster{config: config, freePorts: config.Port == 0}
	if err := c.start(ctx); err != nil {
		for _, node := range c.Nodes() {
			node.Kill()
		}
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.prepare(); err != nil {
		return err
	}
	var specs []Spec
	var founders []string
	for index := range c.config.Nodes {
		spec := c.config.spec(index, c.config.Port+portsPerNode*index)
		specs = append(specs, spec)
		founders = append(founders, spec.Name+"="+spec.Address())
	}
	for _, spec := range specs {
		if err := c.certify(spec); err != nil {
			return err
		}
		argv := c.config.argv(spec, "--founders", strings.Join(founders, ","))
		c.nodes = append(c.nodes, &Node{Spec: spec, Argv: argv, cluster: c})
	}
	for _, node := range c.Nodes() {
		if err := node.Restart(); err != nil {
			return err
		}
	}
	if err := c.nodes[0].found(ctx); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	c.mu.Lock()
	c.announced = true
	c.mu.Unlock()
	return c.writeManifest()
}

// prepare settles the ports and the binary, and readies the directory.
func (c *Cluster) prepare() error {
	config := &c.config
	if err := config.matchSavedShape(); err != nil {
		return err
	}
	if config.Port == 0 {
		ports, err := ReservePorts(config.Nodes)
		if err != nil {
			return err
		}
		c.reserved = append(c.reserved, ports)
		config.Port = ports.First
	} else if config.Customize == nil { // It could move the nodes off loopback.
		// Otherwise another cluster's /readyz could pass for this one's.
		if err := checkFree(config.Port, config.Nodes); err != nil {
			return fmt.Errorf("%w: stop what is running there, or choose another --port", err)
		}
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return err
	}
	// Others take cluster.json to mean that the cluster is ready.
	if err := os.RemoveAll(filepath.Join(config.Dir, ManifestName)); err != nil {
		return err
	}
	var err error
	if config.Binary, err = lastingBinary(config.Binary, config.Dir); err != nil {
		return err
	}
	return config.saveShape()
}

// Nodes returns every node, running or not, from n1 on.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with the given name, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Addresses returns the host and port of every node.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, node := range c.Nodes() {
		addresses = append(addresses, node.Address())
	}
	return addresses
}

// WaitReady waits for every node except those that were killed, stopped or paused.
func (c *Cluster) WaitReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Nodes() {
		if node.meantToServe() {
			group.Go(func() error { return node.WaitReady(ctx) })
		}
	}
	return group.Wait()
}

// AddNode starts one more node, which joins through a running one, and waits until it is ready.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) {
	node, err := c.newJoiner()
	if err != nil {
		return nil, err
	}
	if err := node.Restart(); err != nil {
		return nil, err
	}
	return node, node.WaitReady(ctx)
}

// JoinWith sets the program of the nodes that are added from now on.
func (c *Cluster) JoinWith(binary string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.config.Binary = binary
}

func (c *Cluster) newJoiner() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	through := slices.IndexFunc(c.nodes, func(n *Node) bool { return n.meantToServe() && n.Running() })
	if through < 0 {
		return nil, errors.New("no node is running that a new one could join")
	}
	port := c.config.Port + portsPerNode*len(c.nodes)
	if c.freePorts {
		ports, err := ReservePorts(1)
		if err != nil {
			return nil, err
		}
		c.reserved = append(c.reserved, ports)
		port = ports.First
	}
	spec := c.config.spec(len(c.nodes), port)
	if err := c.certify(spec); err != nil {
		return nil, err
	}
	node := &Node{Spec: spec, Argv: c.config.argv(spec, "--join", c.nodes[through].Address()), cluster: c}
	c.nodes = append(c.nodes, node)
	return node, nil
}

// Close stops all nodes at once, and leaves their data and logs.
func (c *Cluster) Close() error {
	var group errgroup.Group
	for _, node := range c.Nodes() {
		group.Go(node.Stop)
	}
	err := group.Wait()

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, ports := range c.reserved {
		ports.Release()
	}
	c.reserved = nil
	return err
}
