package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Config describes this node, and how it finds its cluster.
type Config struct {
	// Dir is the catalog's alone.
	Dir        string
	Name, Zone string
	Disk       cluster.DiskID
	// Cluster is the id of the cluster that the node's data is of, if it has any.
	Cluster string
	// SetAside is true if its directory holds data that was set aside, and Copied if it may be a copy.
	SetAside, Copied bool
	// Listen and Advertise are the client address, HOST:P. Peers use P+1, and
	// etcd P+2 and P+3. Advertise defaults to Listen.
	Listen, Advertise string
	// Exactly one of Founders and Join is set. They say where to look for the
	// cluster when the node has no map, or the addresses in its map are out of date.
	Founders []Founder
	Join     string
	// Settings must be the same on all founders of a new cluster. After that the map rules. A node that joins ignores them.
	Settings cluster.Settings
	// UpgradeWithout names dead nodes that AwaitUpgrade need not hear from.
	UpgradeWithout []string
	// Trusted is closed once the node's peers have vouched for its disk. Until
	// then no etcd member runs here. Nil means at once.
	Trusted <-chan struct{}
	// Disks tells other nodes' disks from copies of them. Without it, nothing is known of any.
	Disks Disks
	// Credentials, if set, put mutual TLS on every connection, etcd's too.
	Credentials *pki.Credentials
	Logger      *slog.Logger

	// turnTime is set by tests.
	turnTime time.Duration
}

// Founder is one of the nodes that start a cluster together.
type Founder struct {
	Name string
	// Addr is its advertised client address.
	Addr string
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func checkName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("node name %q: use 1 to 63 letters, digits, dots, dashes and underscores", name)
	}
	return nil
}

// ParseFounders reads "n1=HOST:P,n2=HOST:P". An empty string gives no founders.
func ParseFounders(list string) ([]Founder, error) {
	if list == "" {
		return nil, nil
	}
	var founders []Founder
	seen := map[string]bool{}
	for item := range strings.SplitSeq(list, ",") {
		name, addr, ok := strings.Cut(strings.TrimSpace(item), "=")
		if !ok {
			return nil, fmt.Errorf("founder %q: want NAME=HOST:PORT", item)
		}
		if err := errors.Join(checkName(name), checkAddr(addr)); err != nil {
			return nil, fmt.Errorf("founder %q: %w", item, err)
		}
		if seen[name] || seen[addr] {
			return nil, fmt.Errorf("founder %q: its name or address is listed twice", item)
		}
		seen[name], seen[addr] = true, true
		founders = append(founders, Founder{Name: name, Addr: addr})
	}
	return founders, nil
}

func (c *Config) check() error {
	if err := errors.Join(checkName(c.Name), checkAddr(c.Listen), checkAddr(c.Advertise)); err != nil {
		return err
	}
	if isWildcard(c.Advertise) {
		return fmt.Errorf("other nodes can't reach %s: give --advertise", c.Advertise)
	}
	if (len(c.Founders) == 0) == (c.Join == "") {
		return errors.New("give either --founders or --join")
	}
	if c.Join != "" {
		return checkAddr(c.Join)
	}
	if !slices.ContainsFunc(c.Founders, func(f Founder) bool { return f.Name == c.Name }) {
		return fmt.Errorf("--founders does not list this node, %s: to add a node to a cluster, use --join", c.Name)
	}
	if c.Settings.Shards < 1 || c.Settings.Replicas < 1 {
		return errors.New("--shards and --replicas must be at least 1")
	}
	return c.Settings.Check()
}

// hints returns the addresses that the flags name.
func (c *Config) hints() []string {
	if c.Join != "" {
		return []string{c.Join}
	}
	var addrs []string
	for _, f := range c.Founders {
		addrs = append(addrs, f.Addr)
	}
	return addrs
}

// flags spells settings the way that an operator gave them.
func flags(s cluster.Settings) string {
	text := fmt.Sprintf("--shards %d --window %v", s.Shards, s.Window)
	for _, o := range cluster.Options {
		text += fmt.Sprintf(" --%s %s", o.Name, o.Get(&s))
	}
	return text
}
