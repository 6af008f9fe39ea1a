package load

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strconv"
)

// gcPercent spends memory on making the generator's collections rare, since
// each one delays its clients and the cluster gets the blame.
const gcPercent = 400

// TuneProcess fits this whole process for generating load. If cpus is a list
// such as "12-27", it also pins the process to those CPUs.
func TuneProcess(cpus string) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if cpus == "" {
		return nil
	}
	// The second pass catches any thread that started during the first.
	for range 2 {
		pin := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cpus, strconv.Itoa(os.Getpid()))
		if output, err := pin.CombinedOutput(); err != nil {
			return fmt.Errorf("pinning the load to CPUs %s: %w: %s", cpus, err, output)
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}
