package wayin

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// CPU returns the processor time that a process has used.
func CPU(pid int) (time.Duration, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), err
}

// NodesCPU returns that of all the nodes.
func NodesCPU(cluster *devcluster.Cluster) (sum time.Duration, _ error) {
	for _, node := range cluster.Nodes() {
		used, err := CPU(node.PID())
		if err != nil {
			return 0, err
		}
		sum += used
	}
	return sum, nil
}
