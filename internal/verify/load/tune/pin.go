// Package tune keeps a load generator's own delays out of its figures. It
// changes the whole process, so it is for commands and not for libraries.
package tune

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
)

// Pin confines the process to a list of CPUs such as "12-27". An empty list changes nothing.
func Pin(cpus string) error {
	if cpus == "" {
		return nil
	}
	// The second pass catches any thread that started during the first.
	for range 2 {
		pin := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cpus, strconv.Itoa(os.Getpid()))
		if output, err := pin.CombinedOutput(); err != nil {
			return fmt.Errorf("pinning to CPUs %s: %w: %s", cpus, err, output)
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}
