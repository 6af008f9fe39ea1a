package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// outerNetwork passes down the name of the network namespace that was left.
const outerNetwork = "WAYBILL_DRILL_OUTER_NETWORK"

// Isolate runs this program again, with the same arguments, in network and
// mount namespaces of its own, and returns its exit code. Whatever it mounts or
// blocks is unseen by the rest of the machine, and goes away when it ends. An
// error means that it did not start.
func Isolate(ctx context.Context) (exitCode int, err error) {
	program, err := os.Executable()
	if err != nil {
		return 0, err
	}
	network, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return 0, err
	}
	cmd := exec.CommandContext(ctx, program, os.Args[1:]...)
	cmd.Env = append(os.Environ(), outerNetwork+"="+network)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS, // Go then makes every mount private.
		Setpgid:      true,
		Pdeathsig:    syscall.SIGKILL,
	}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	runtime.LockOSThread() // Pdeathsig follows the thread that forked.
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return 0, fmt.Errorf("making namespaces: %w", err)
	}
	_ = cmd.Wait() // ProcessState says the same.
	return cmd.ProcessState.ExitCode(), nil
}

// Isolated reports whether Isolate started this process.
func Isolated() bool {
	outer := os.Getenv(outerNetwork)
	network, err := os.Readlink("/proc/self/ns/net")
	return outer != "" && err == nil && network != outer
}

// IsolateTests, first in a TestMain, moves the tests into namespaces of their own, with loopback up, if the machine allows that.
func IsolateTests() {
	if Isolated() {
		if err := raiseLoopback(); err != nil {
			panic(err)
		}
	} else if code, err := Isolate(context.Background()); err == nil {
		os.Exit(code)
	}
}
