package devcluster

import (
	"cmp"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// threadsPerNode shares out the processors, with enough to spare for one node's
// death. Nodes that each take all of them for their own keep preempting each
// other in the middle of rounds, which quadruples p99 near full load.
func (c *Config) threadsPerNode() int {
	processors := runtime.NumCPU()
	if c.CPUs != "" {
		processors = len(eachCPU(c.CPUs))
	}
	return max(2, processors/max(1, c.Nodes-1))
}

// DealCPUs gives each node CPUs of its own, as on a machine of its own, if one list has two
// or more for each and none over. That saves a tenth of the CPU, but leaves a dead node's unused.
func (c *Config) DealCPUs() {
	cpus := eachCPU(c.CPUs)
	if strings.Contains(c.CPUs, "/") || c.Nodes <= 0 || len(cpus) < 2*c.Nodes || len(cpus)%c.Nodes != 0 {
		return
	}
	var shares []string
	for share := range slices.Chunk(cpus, len(cpus)/c.Nodes) {
		shares = append(shares, strings.Join(share, ","))
	}
	c.CPUs = strings.Join(shares, "/")
}

// eachCPU spells out a list such as "0-3,8". It returns nil for any other form, which taskset will judge.
func eachCPU(list string) (cpus []string) {
	const mostCPUs = 1 << 13
	for span := range strings.SplitSeq(list, ",") {
		from, to, _ := strings.Cut(span, "-")
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(cmp.Or(to, from))
		if err1 != nil || err2 != nil || last >= mostCPUs {
			return nil
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus
}
