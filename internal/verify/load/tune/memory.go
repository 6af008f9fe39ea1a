package tune

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// Memory is a control group that bounds the memory of its processes, with the files that the kernel caches for them.
type Memory struct{ dir string }

// LimitMemory makes a group inside this process's own, whose limits therefore still hold.
// It needs root, and version 1 of Linux's memory controller.
func LimitMemory(bytes uint64) (*Memory, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return nil, err
	}
	own := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, "memory") })
	if own < 0 {
		return nil, errors.New("this machine has no memory controller of cgroup version 1")
	}
	dir, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", groups[own].Path), "waybill-")
	if err != nil {
		return nil, err
	}
	m := &Memory{dir}
	if err := os.WriteFile(filepath.Join(dir, "memory.limit_in_bytes"), strconv.AppendUint(nil, bytes, 10), 0); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Enter returns a command that runs its arguments in the group.
func (m *Memory) Enter() []string {
	return []string{"sh", "-c", `echo $$ > "$0" && exec "$@"`, filepath.Join(m.dir, "cgroup.procs")}
}

// Add moves a process into the group. What it has used or started so far stays outside.
func (m *Memory) Add(pid int) error {
	return os.WriteFile(filepath.Join(m.dir, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
}

// Close removes the group. It allows a while for its processes to end.
func (m *Memory) Close() error {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err := os.Remove(m.dir); err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("removing the memory limit: %w", err)
		}
	}
}
