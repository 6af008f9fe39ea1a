package pace

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readMachine returns zeros if the kernel does not say.
func readMachine() (times machineTimes) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, _ := proc.Stat()
	for id, cpu := range stat.CPU {
		if allowed.IsSet(int(id)) {
			times.busy += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			times.nice += cpu.Nice
			times.idle += cpu.Idle + cpu.Iowait
		}
	}
	return times
}
