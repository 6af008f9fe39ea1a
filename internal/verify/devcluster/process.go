package devcluster

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

// process is one run of a node.
type process struct {
	cmd    *exec.Cmd
	exited chan struct{} // closed once cmd.ProcessState is set
	// allExited is closed once the processes that it started have ended too.
	allExited chan struct{}

	dismissed atomic.Bool // it was told to end
	paused    atomic.Bool
}

// startProcess runs argv with its output added to the file at logPath. It calls
// died if the process ends without being dismissed.
func startProcess(argv, env []string, logPath string, died func(error)) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stdout, cmd.Stderr = log, log
	// In a group of its own the node misses the terminal's Ctrl-C, and gets
	// exactly one signal, from Stop.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(cmd.SysProcAttr)

	// Its children inherit this pipe, so that ends with the last of them.
	lifeline, held, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer held.Close()
	cmd.ExtraFiles = []*os.File{held}

	p := &process{cmd: cmd, exited: make(chan struct{}), allExited: make(chan struct{})}
	go func() {
		defer close(p.allExited)
		defer lifeline.Close()
		_, _ = lifeline.Read(make([]byte, 1))
	}()
	started := make(chan error)
	go func() {
		// To the kernel the parent is the thread that forked, so that thread must last.
		runtime.LockOSThread()
		err := cmd.Start()
		started <- err
		if err != nil {
			return
		}
		_ = cmd.Wait() // ProcessState says the same.
		unasked := !p.dismissed.Load()
		close(p.exited)
		if unasked {
			died(errors.New(cmd.ProcessState.String()))
		}
	}()
	return p, <-started
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) endedBy(signal syscall.Signal) bool {
	status, ok := p.cmd.ProcessState.Sys().(syscall.WaitStatus)
	return ok && status.Signaled() && status.Signal() == signal
}

func (p *process) kill() {
	p.dismissed.Store(true)
	_ = p.cmd.Process.Kill() // It fails only if the process has ended.
	<-p.exited
}
