package drill

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

// Config describes a drill. Start from Defaults.
type Config struct {
	// Seed fixes the faults, their victims and lengths, and the load. How real
	// processes interleave is up to the machine.
	Seed     uint64
	Duration time.Duration
	// Faults names the kinds to draw from. None means all that can be made here.
	Faults []string
	// Scenario, if set, replaces Faults and Duration with a script. For the scenario regions, Faults may be the script.
	Scenario string

	Nodes, Shards int
	Window        time.Duration
	// Secure turns on TLS and tokens, so that every new connection costs a handshake.
	Secure bool
	// Regions, if set, puts each zone in a region.
	Regions *rig.Routes
	// Port is n1's client port. 0 picks free ports.
	Port int
	// NodeCPUs pins the nodes, in the form of devcluster.Config.CPUs.
	NodeCPUs string
	// ServeFlags go to every `waybill serve`.
	ServeFlags []string
	// DiskSize is the size of each node's own file system, for the faults that need one.
	DiskSize int64

	Rate    float64
	Clients int
	// FollowUps gives one to every cash write.
	FollowUps bool
	// MaxStale, if set, is that of the load's reads. Some probes have one in any case.
	MaxStale time.Duration
	// StormClients write to one shard during a storm, StormRate times a second in all.
	StormClients int
	StormRate    float64

	// Dir takes the nodes' data and logs, the trace and the chart.
	Dir string
	// Binary is the waybill program.
	Binary string
	// OldBinary, for the fault upgrade, is one of an older format. It founds the cluster.
	OldBinary string
	Out       io.Writer
}

// Defaults returns a drill that fits on two cores.
func Defaults() Config {
	return Config{
		Seed: 1, Duration: time.Minute,
		Nodes: 3, Shards: 64, Window: 15 * time.Second, DiskSize: 16 << 30,
		Rate: 2000, Clients: 200, StormClients: 500, StormRate: 1000,
	}
}

func (c *Config) check() error {
	switch {
	case c.Nodes < replicas || c.Nodes > 100:
		return fmt.Errorf("a drill needs %d to 100 nodes, so that one of them is a minority", replicas)
	case c.Shards < 1 || c.Clients < 2 || c.Rate <= 0 || c.Window <= 0:
		return errors.New("the shards, the rate and the window must be positive, and the clients at least 2")
	case slices.Contains(c.Faults, "upgrade") != (c.OldBinary != ""):
		return errors.New("the fault upgrade and --old-program go together")
	case c.OldBinary != "" && !filepath.IsAbs(c.OldBinary):
		return errors.New("--old-program must be an absolute path")
	case (c.Scenario == "regions") != (c.Regions != nil && c.Regions.Spread):
		return errors.New("the scenario regions needs --regions, and takes no --home")
	case c.Scenario != "" && c.Scenario != "regions" && len(c.Faults) > 0:
		return errors.New("give a scenario or faults, not both")
	}
	return nil
}
