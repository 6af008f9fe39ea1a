package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/parcelwise/waybill/internal/verify/load/tune"
)

const (
	// Ports stay below the kernel's ephemeral ones, so that no client takes one first.
	firstPort, lastPort = 16500, 16999

	startTime = time.Minute
	stopTime  = 10 * time.Second
	logTail   = 600
)

// Servers is the processes of one trial.
type Servers struct {
	Dir, CPUs string
	// Env is added to each server's environment.
	Env []string
	// User, if set, runs the servers.
	User *syscall.Credential
	// Signal stops a server, also if this process dies. The default is SIGKILL.
	Signal syscall.Signal
	// Limit, if set, bounds the memory of each server, with the kernel's cache.
	Limit uint64

	groups  []*tune.Memory
	running []*exec.Cmd
	logs    []string
}

// Command prepares a program to run as the servers do.
func (s *Servers) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	signal := cmp.Or(s.Signal, syscall.SIGKILL)
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", s.CPUs, program}, args...)...)
	cmd.Dir, cmd.Env = s.Dir, append(os.Environ(), s.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: signal, Credential: s.User}
	cmd.Cancel = func() error { return cmd.Process.Signal(signal) }
	cmd.WaitDelay = stopTime
	return cmd
}

// Start starts a server, which runs until ctx ends.
func (s *Servers) Start(ctx context.Context, name, program string, args ...string) error {
	log, err := os.Create(filepath.Join(s.Dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.Command(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.running, s.logs = append(s.running, cmd), append(s.logs, log.Name())
	if s.Limit == 0 {
		return nil
	}
	group, err := tune.LimitMemory(s.Limit)
	if err != nil {
		return err
	}
	s.groups = append(s.groups, group)
	return group.Add(cmd.Process.Pid)
}

// Wait returns once the servers are gone, after their context has ended.
func (s *Servers) Wait() {
	for _, cmd := range s.running {
		_ = cmd.Wait() // They end by a signal.
	}
	for _, group := range s.groups {
		_ = group.Close() // An empty group that is left does no harm.
	}
}

// Await tries a step of a cluster's start until it works. Its error has the end of each log.
func (s *Servers) Await(ctx context.Context, step func(context.Context) error) error {
	for deadline := time.Now().Add(startTime); ; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := step(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		if time.Now().After(deadline) {
			for _, log := range s.logs {
				text, _ := os.ReadFile(log)
				err = fmt.Errorf("%w\n%s: %s", err, filepath.Base(log), text[max(0, len(text)-logTail):])
			}
			return err
		}
	}
}

// CPU returns the time that the servers and their living children have used.
func (s *Servers) CPU() (used time.Duration) {
	s.each(func(_ procfs.Proc, stat procfs.ProcStat) {
		used += time.Duration(stat.CPUTime() * float64(time.Second))
	})
	return used
}

// Memory returns their resident bytes, with shared pages counted once.
func (s *Servers) Memory() (bytes uint64) {
	s.each(func(proc procfs.Proc, stat procfs.ProcStat) {
		if maps, err := proc.ProcSMapsRollup(); err == nil {
			bytes += maps.Pss
		} else {
			bytes += uint64(stat.ResidentMemory())
		}
	})
	return bytes
}

func (s *Servers) each(visit func(procfs.Proc, procfs.ProcStat)) {
	procs, _ := procfs.AllProcs()
	for _, proc := range procs {
		stat, err := proc.Stat()
		ours := func(cmd *exec.Cmd) bool { return cmd.Process.Pid == stat.PID || cmd.Process.Pid == stat.PPID }
		if err == nil && slices.ContainsFunc(s.running, ours) {
			visit(proc, stat)
		}
	}
}

// Addresses returns n free addresses on loopback.
func Addresses(n int) ([]string, error) {
	var free []string
	for port := firstPort; port <= lastPort; port++ {
		address := "127.0.0.1:" + strconv.Itoa(port)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			free = append(free, address)
			if len(free) == n {
				return free, nil
			}
		}
	}
	return nil, errors.New("too few free ports")
}
