// Package member runs one etcd member in a child process of this same binary.
//
// etcd meets a damaged file or a full disk by panicking or exiting, on
// goroutines of its own where nothing can recover. In a child that costs the
// member and not the node. The child lives only while the pipe to its standard
// input is open, so it never outlasts its node, however the node ends.
package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
)

// Spec is what the child is started with.
type Spec struct {
	Name string
	// Dir is etcd's data directory. MarkFile lies outside it, and records how
	// far the log in Dir is known to have reached.
	Dir, MarkFile string
	Endpoints
	// Catalog tells this etcd cluster from any other.
	Catalog string
	// Peers ("name=URL,...") and Founding are used on the first start only.
	Peers    string
	Founding bool
}

// Endpoints are the member's URLs.
type Endpoints struct {
	ListenPeer, AdvertisePeer     string
	ListenClient, AdvertiseClient string
	// CAFile and NodeFile, if set, put mutual TLS on both ports.
	CAFile, NodeFile string
	// Revoked has the serial numbers that both ports refuse.
	Revoked []string
}

// ErrDamaged means that the member's files failed their check, and that it
// ended without having spoken to any other member.
var ErrDamaged = errors.New("the catalog member's files are damaged or out of date")

const (
	childEnv    = "WAYBILL_CATALOG_MEMBER"
	exitDamaged = 65
	stopGrace   = time.Second
	tellEvery   = time.Second
)

// Process is a running member.
type Process struct {
	cmd      *exec.Cmd
	lifeline io.Closer
	done     chan struct{}
	err      error
}

// Start starts a member, and passes what it logs to log.
func Start(spec Spec, log *slog.Logger) (*Process, error) {
	cmd := exec.Command(executable())
	cmd.Args = []string{"waybill-catalog", spec.Name}
	cmd.Env = append(os.Environ(), childEnv+"=1", "GOMAXPROCS=1", "GOGC=50", "GOMEMLIMIT=off")
	// Nodes always call each other directly, but etcd would send its traffic to a proxy that the environment names.
	cmd.Env = append(cmd.Env, "NO_PROXY=*", "no_proxy=*")
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	stderr, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the catalog member: %w", err)
	}
	p := &Process{cmd: cmd, lifeline: stdin, done: make(chan struct{})}
	go p.tell(json.NewEncoder(stdin), spec)
	go func() {
		defer close(p.done)
		lastWords := relayLog(stderr, log)
		_ = cmd.Wait()
		p.err = fmt.Errorf("the catalog member ended (%v): %s", cmd.ProcessState, lastWords)
		if cmd.ProcessState.ExitCode() == exitDamaged {
			p.err = fmt.Errorf("%w: %s", ErrDamaged, lastWords)
		}
	}()
	return p, nil
}

// tell gives the child its spec, and then the addresses that the node holds, whenever they change. etcd can't tell by itself that a name is wrong.
// If a write fails the child has ended, and Wait says why.
func (p *Process) tell(child *json.Encoder, spec Spec) {
	var told map[string]netip.Addr
	for err := child.Encode(spec); err == nil; {
		if held := byname.System.Held(); !maps.Equal(held, told) {
			told, err = held, child.Encode(held)
		}
		select {
		case <-p.done:
			return
		case <-time.After(tellEvery):
		}
	}
}

// executable names this binary, even if an upgrade has replaced its file.
func executable() string {
	const self = "/proc/self/exe"
	if _, err := os.Stat(self); err == nil {
		return self
	}
	if path, err := os.Executable(); err == nil {
		return path
	}
	return os.Args[0]
}

// Done is closed when the member has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Err says why the member ended. Call it only after Done.
func (p *Process) Err() error { return p.err }

// Stop ends the member and waits for it.
func (p *Process) Stop() {
	_ = p.lifeline.Close()
	select {
	case <-p.done:
	case <-time.After(stopGrace):
		_ = p.cmd.Process.Kill()
		<-p.done
	}
}
