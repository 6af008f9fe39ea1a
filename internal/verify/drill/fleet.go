package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// readyLimit is how long a node may take to be ready once its fault is undone.
const readyLimit = 90 * time.Second

// GateVerb is the hidden verb that starts a node behind a rig.Gate.
const GateVerb = "drill-gate"

// means is a set of the rig's tools.
type means int

const (
	needsFirewall means = 1 << iota
	needsGate
	needsVolume
	needsRegions
	needsReboots
)

type node = devcluster.Node

// fleet is the cluster, and the rig around it.
type fleet struct {
	config   *Config
	cluster  *devcluster.Cluster
	firewall *rig.Firewall
	regions  *rig.Regions
	clients  *rig.Clients
	// using is what the chosen faults need and this machine has. lacking says why the rest is missing.
	using   means
	lacking map[means]error
	skipped []string
	find    func(format string, args ...any)
	// token is shared by all the drill's clients. It is empty unless the cluster is secure.
	token string
	// memory has a run folder for each node, if a fault needs reboots.
	memory string

	mu       sync.Mutex
	machines map[string]*machine
}

// machine is what surrounds one node.
type machine struct {
	gate   *rig.Gate
	volume *rig.Volume
	// retired is set once it has been drained or destroyed, and takes no more part.
	retired bool
}

func newFleet(config *Config, kinds []*kind, find func(string, ...any)) *fleet {
	f := &fleet{config: config, find: find, machines: map[string]*machine{}, lacking: map[means]error{}}
	var wanted means
	for _, k := range kinds {
		wanted |= k.needs
	}
	if config.Regions == nil {
		f.firewall, f.lacking[needsFirewall] = rig.NewFirewall()
		f.lacking[needsRegions] = errNoRegions
	} else {
		f.regions, f.lacking[needsRegions] = rig.NewRegions(*config.Regions)
		f.lacking[needsFirewall] = errInRegions
		f.clients = &rig.Clients{Regions: f.regions, Routes: *config.Regions}
	}
	if wanted&needsGate != 0 {
		f.lacking[needsGate] = f.tryGate()
	}
	if wanted&needsVolume != 0 {
		f.lacking[needsVolume] = f.tryVolume()
	}
	if wanted&needsReboots != 0 {
		f.memory, f.lacking[needsReboots] = os.MkdirTemp("/dev/shm", "waybill-drill-")
	}
	for tool, err := range f.lacking {
		if err == nil {
			f.using |= tool
		}
	}
	return f
}

func (f *fleet) tryGate() error {
	gate, err := rig.NewGate()
	if err != nil {
		return err
	}
	defer gate.Close()
	if output, err := exec.Command(f.config.Binary, GateVerb, gate.Address(), "true").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func (f *fleet) tryVolume() error {
	dir := filepath.Join(f.config.Dir, "trial")
	defer removeAll(dir, dir+".img", dir+".disk")
	volume, err := rig.NewVolume(dir, 64<<20)
	if err != nil {
		return err
	}
	return errors.Join(volume.PowerOff(), volume.Close())
}

func (f *fleet) start(ctx context.Context) (err error) {
	c := f.config
	if c.Regions != nil && f.regions == nil {
		return f.lacking[needsRegions]
	}
	f.cluster, err = devcluster.Start(ctx, devcluster.Config{
		Dir: c.Dir, Binary: cmp.Or(c.OldBinary, c.Binary), Flags: c.ServeFlags, CPUs: c.NodeCPUs, Secure: c.Secure,
		Nodes: c.Nodes, Shards: c.Shards, Replicas: replicas, Port: c.Port, Window: c.Window, KeepOutcomes: keepOutcomes,
		ReadyTimeout: readyLimit, Customize: f.equip, OnExit: f.noteExit,
	})
	if err == nil && c.Secure {
		f.token, err = f.cluster.Token(tokenName, token.Admin, token.MaxClients)
	}
	return err
}

// equip gives a new node its own address, gate and volume.
func (f *fleet) equip(index int, spec *devcluster.Spec) {
	m := new(machine)
	var err error
	if f.using&needsFirewall != 0 {
		spec.MoveTo(nil, netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)}))
	}
	if f.using&needsGate != 0 {
		if m.gate, err = rig.NewGate(); err == nil {
			spec.Prefix = []string{f.config.Binary, GateVerb, m.gate.Address()}
		}
	}
	if region := index % rig.RegionCount; f.regions != nil {
		spec.MoveTo(f.regions.Enter(region), rig.RegionAddr(region))
	}
	if f.using&needsReboots != 0 {
		spec.Flags = append(spec.Flags, "--run-dir", filepath.Join(f.memory, spec.Name), "--replace-after", replaceAfter.String())
	}
	if f.using&needsVolume != 0 && err == nil {
		m.volume, err = rig.NewVolume(spec.Dir, f.config.DiskSize)
		spec.Dir = filepath.Join(spec.Dir, "data")
	}
	if err != nil {
		f.find("the drill could not equip %s: %v", spec.Name, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.machines[spec.Name] = m
}

func (f *fleet) machine(n *node) machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	return *f.machines[n.Name]
}

func (f *fleet) retire(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.machines[n.Name].retired = true
}

func (f *fleet) noteExit(n *node, err error) {
	if !f.machine(n).retired {
		f.find("%s died by itself (%v)\n%v", n.Name, err, n.Crashed())
	}
}

// members returns the nodes that have not been retired.
func (f *fleet) members() []*node {
	return slices.DeleteFunc(f.cluster.Nodes(), func(n *node) bool { return f.machine(n).retired })
}

func (f *fleet) others(nodes ...*node) []*node {
	return slices.DeleteFunc(f.members(), func(other *node) bool { return slices.Contains(nodes, other) })
}

func (f *fleet) addresses() (addresses []string) {
	for _, n := range f.members() {
		addresses = append(addresses, n.Address())
	}
	return addresses
}

func (f *fleet) usageSources() (sources []usage.Source) {
	for _, n := range f.members() {
		sources = append(sources, usage.Process(n.Name, n.PID))
	}
	return sources
}

// mend undoes whatever a fault may have left, and starts the nodes that are down.
func (f *fleet) mend() (err error) {
	if f.firewall != nil {
		err = f.firewall.Heal()
	} else if f.regions != nil {
		for region := range rig.RegionCount {
			f.regions.CutOff(region, false)
		}
		err = f.regions.Reroute(f.config.Regions.RoundTrips, f.config.Regions.Loss)
	}
	for _, n := range f.members() {
		if m := f.machine(n); m.gate != nil {
			m.gate.Set(rig.Pass)
		}
		if n.Running() {
			err = errors.Join(err, n.Resume())
		} else {
			err = errors.Join(err, n.Restart())
		}
	}
	return err
}

func (f *fleet) close() (err error) {
	if f.cluster != nil {
		err = f.cluster.Close()
	}
	if f.regions != nil {
		f.regions.Close()
	}
	if f.memory != "" {
		err = errors.Join(err, os.RemoveAll(f.memory))
	}
	for _, m := range f.machines {
		if m.gate != nil {
			err = errors.Join(err, m.gate.Close())
		}
		if m.volume != nil {
			err = errors.Join(err, m.volume.Close())
		}
	}
	return err
}
