// Package host runs servers on this Linux machine, and leaves nothing behind.
package host

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// StandardCores is the number of storage cores in the standard load.
const StandardCores = 12

// SplitCPUs divides the CPUs that this process may use between storage and load.
func SplitCPUs() (storage, load string, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return "", "", err
	}
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	if len(cpus) == 1 {
		return cpus[0], cpus[0], nil
	}
	cores := len(cpus) / 2
	if len(cpus) >= StandardCores+4 {
		cores = StandardCores
	}
	return strings.Join(cpus[:cores], ","), strings.Join(cpus[cores:], ","), nil
}

// CountCPUs returns how many CPUs of a list such as "0-11" a program would get.
func CountCPUs(cpus string) (int, error) {
	output, err := exec.Command("taskset", "--cpu-list", cpus, "nproc").CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("trying CPUs %s: %w: %s", cpus, err, output)
	}
	return strconv.Atoi(strings.TrimSpace(string(output)))
}

// Pin confines this process to a list of CPUs.
func Pin(cpus string) error {
	// A thread may start during the first pass.
	for range 2 {
		pin := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cpus, strconv.Itoa(os.Getpid()))
		if output, err := pin.CombinedOutput(); err != nil {
			return fmt.Errorf("pinning to CPUs %s: %w: %s", cpus, err, output)
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}
