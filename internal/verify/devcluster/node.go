package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

// stopTimeout is how long a node gets to stop by itself before it is killed.
const stopTimeout = 20 * time.Second

// Node is one node of a cluster, through all its restarts.
type Node struct {
	Spec
	// Argv starts the node, also on an empty or old Dir.
	Argv []string

	cluster *Cluster
	mu      sync.Mutex
	process *process // the latest, or nil before the first start
}

func (n *Node) latest() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// PID returns the id of the node's latest process.
func (n *Node) PID() int {
	if p := n.latest(); p != nil {
		return p.cmd.Process.Pid
	}
	return 0
}

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool {
	p := n.latest()
	return p != nil && !p.hasExited()
}

// Crashed returns an error with the end of the log if the node's latest process
// ended without being told to, and nil otherwise.
func (n *Node) Crashed() error {
	p := n.latest()
	if p == nil || !p.hasExited() || p.dismissed.Load() {
		return nil
	}
	return fmt.Errorf("%s has died (%v)%s", n.Name, p.cmd.ProcessState, n.logTail())
}

func (n *Node) meantToServe() bool {
	p := n.latest()
	return p != nil && !p.dismissed.Load() && !p.paused.Load()
}

// Kill ends the node as `kill -9` does, and returns once it is gone.
func (n *Node) Kill() {
	if p := n.latest(); p != nil {
		p.kill()
	}
}

// Disk returns the directory of a node that has ended, once nothing changes it any more:
// the process of its catalog member outlives a kill by a moment.
func (n *Node) Disk() string {
	if p := n.latest(); p != nil && p.hasExited() {
		select {
		case <-p.allExited:
		case <-time.After(stopTimeout):
		}
	}
	return n.Dir
}

// Wipe removes the directory of a node that has ended.
func (n *Node) Wipe() error { return os.RemoveAll(n.Disk()) }

// Stop asks the node to stop, and returns once it has. It reports an unclean stop.
func (n *Node) Stop() error {
	if !n.Running() {
		return nil
	}
	return n.stop()
}

// StopRemoved is Stop for a node that has been removed from its cluster, and so may have ended by itself. It must have ended well.
func (n *Node) StopRemoved() error { return n.stop() }

func (n *Node) stop() error {
	p := n.latest()
	p.dismissed.Store(true)
	// These fail only if the process has just ended, which the wait below sees.
	_ = p.cmd.Process.Signal(syscall.SIGTERM)
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		// A node that has only just started has no handler for the signal yet.
		if p.cmd.ProcessState.Success() || p.endedBy(syscall.SIGTERM) {
			return nil
		}
		return fmt.Errorf("%s stopped badly (%v)%s", n.Name, p.cmd.ProcessState, n.logTail())
	case <-time.After(stopTimeout):
		p.kill()
		return fmt.Errorf("%s did not stop within %v, and was killed%s", n.Name, stopTimeout, n.logTail())
	}
}

// Pause freezes the node. Its sockets stay open, and the kernel goes on filling them.
func (n *Node) Pause() error { return n.setPaused(true, syscall.SIGSTOP) }

// Resume wakes a paused node.
func (n *Node) Resume() error { return n.setPaused(false, syscall.SIGCONT) }

func (n *Node) setPaused(paused bool, signal syscall.Signal) error {
	p := n.latest()
	if p == nil || p.hasExited() {
		return fmt.Errorf("%s is not running", n.Name)
	}
	p.paused.Store(paused)
	return p.cmd.Process.Signal(signal)
}

// Restart starts the node again, after killing it if it still runs. It does not
// wait for the node to be ready, since that may take other nodes: see WaitReady.
func (n *Node) Restart() error {
	if err := n.replaceProcess(); err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	return n.cluster.writeManifest()
}

func (n *Node) replaceProcess() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.kill()
	}
	p, err := startProcess(n.Argv, n.Env, n.Log, func(err error) {
		if onExit := n.cluster.config.OnExit; onExit != nil {
			onExit(n, err)
		}
	})
	if err == nil {
		n.process = p
	}
	return err
}

// WaitReady waits until the node's /readyz gives 200. It fails early if the node dies.
func (n *Node) WaitReady(ctx context.Context) error { return n.waitFor(ctx, "/readyz") }

// WaitServing is WaitReady as a load balancer sees it, which does not wait for the search for damage.
func (n *Node) WaitServing(ctx context.Context) error { return n.waitFor(ctx, "/readyz?traffic") }

func (n *Node) waitFor(ctx context.Context, path string) error {
	return n.await(ctx, "is not ready", func(ctx context.Context) error {
		return n.ask(ctx, http.MethodGet, path, "", 2*time.Second)
	}, n)
}

// found does what `waybill init` does. It fails early if any node dies.
func (n *Node) found(ctx context.Context) (err error) {
	var operator string
	if n.secure {
		if operator, err = n.cluster.Token("founder", token.Admin, 1); err != nil {
			return err
		}
	}
	return n.await(ctx, "founds no cluster", func(ctx context.Context) error {
		return n.ask(ctx, http.MethodPost, "/v1/admin/init", operator, time.Minute)
	}, n.cluster.Nodes()...)
}

// errRefused is an answer that asking again won't change.
var errRefused = errors.New("refused")

// await calls try until it succeeds, is refused, or a node that it needs has died.
func (n *Node) await(ctx context.Context, trouble string, try func(context.Context) error, needed ...*Node) error {
	ctx, cancel := context.WithTimeout(ctx, n.cluster.config.ReadyTimeout)
	defer cancel()
	var why error
	for {
		err := try(ctx)
		if err == nil || errors.Is(err, errRefused) {
			return err
		}
		if why == nil || ctx.Err() == nil {
			why = err
		}
		for _, node := range needed {
			if err := node.Crashed(); err != nil {
				return err
			}
		}
		if err := sleep.For(ctx, 25*time.Millisecond); err != nil {
			return fmt.Errorf("%s %s (%v): %w%s", n.Name, trouble, why, err, n.logTail())
		}
	}
}

func (n *Node) ask(ctx context.Context, method, path, bearer string, timeout time.Duration) error {
	request, err := http.NewRequestWithContext(ctx, method, n.URL()+path, nil)
	if err != nil {
		return err
	}
	if bearer != "" {
		request.Header.Set("Authorization", "Bearer "+bearer)
	}
	// The prober uses no proxy and keeps no connection.
	prober := &http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: n.cluster.TLS()}}
	response, err := prober.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch said := strings.TrimSpace(string(body)); response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusConflict:
		return fmt.Errorf("%s %w: %s", n.Name, errRefused, said)
	default:
		return fmt.Errorf("%s: %s", response.Status, said)
	}
}

// logTail returns the end of the node's log, to go at the end of an error.
func (n *Node) logTail() string {
	file, err := os.Open(n.Log)
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-4<<10, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(file)
	return fmt.Sprintf("\nThe end of %s:\n%s", n.Log, strings.TrimSpace(string(tail)))
}
