package rig

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Gate stands between a process and its fsync, fdatasync and syncfs calls.
// The process is started through ExecGated, and a seccomp filter then makes the
// kernel ask the gate about each such call.
type Gate struct {
	listener *net.UnixListener

	mu     sync.Mutex
	mode   SyncMode
	held   []syncCall
	harmed int
}

type syncCall struct {
	filter *os.File
	id     uint64
}

// These are struct seccomp_notif and struct seccomp_notif_resp.
type (
	notification struct {
		id uint64
		_  [72]byte
	}
	decision struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
)

// NewGate returns a gate that passes every sync. It serves any number of processes.
func NewGate() (*Gate, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: "@waybill-gate-" + rand.Text()})
	if err != nil {
		return nil, err
	}
	g := &Gate{listener: listener}
	go g.accept()
	return g, nil
}

// Address is what ExecGated needs to find the gate.
func (g *Gate) Address() string { return g.listener.Addr().String() }

// Set changes the mode, also for the calls that are stalled now. It returns how
// many calls the last mode stalled or failed.
func (g *Gate) Set(mode SyncMode) (harmed int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	held := g.held
	harmed, g.harmed, g.mode, g.held = g.harmed, 0, mode, nil
	for _, call := range held {
		g.decide(call)
	}
	return harmed
}

// Close takes no more processes, and passes the syncs of those that it has.
func (g *Gate) Close() error {
	g.Set(Pass)
	return g.listener.Close()
}

func (g *Gate) accept() {
	for {
		conn, err := g.listener.AcceptUnix()
		if err != nil {
			return
		}
		control := make([]byte, unix.CmsgSpace(4))
		_, size, _, _, _ := conn.ReadMsgUnix(make([]byte, 1), control)
		conn.Close()
		if messages, _ := unix.ParseSocketControlMessage(control[:max(size, 0)]); len(messages) == 1 {
			if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
				go g.serve(os.NewFile(uintptr(fds[0]), "seccomp"))
			}
		}
	}
}

// serve returns when the filter's process has ended.
func (g *Gate) serve(filter *os.File) {
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		filter.Close()
	}()
	for {
		events := []unix.PollFd{{Fd: int32(filter.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); err == unix.EINTR {
			continue
		} else if err != nil || events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var call notification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, filter.Fd(), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno == 0 {
			g.mu.Lock()
			g.decide(syncCall{filter, call.id})
			g.mu.Unlock()
		}
	}
}

func (g *Gate) decide(call syncCall) {
	d := decision{id: call.id}
	switch g.mode {
	case Stall:
		g.harmed++
		g.held = append(g.held, call)
		return
	case Fail:
		g.harmed++
		d.errno = -int32(unix.EIO)
	default:
		d.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	// This fails if the caller has died or been interrupted, and then nobody waits for it.
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, call.filter.Fd(), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&d)))
	}
}

// ExecGated replaces this process with argv, whose syncs go through the gate at address.
func ExecGated(address string, argv []string) error {
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: address})
	if err != nil {
		return err
	}
	// The filter and the death signal belong to the thread, which exec keeps.
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	filter, err := installFilter()
	if err != nil {
		return fmt.Errorf("seccomp: %w", err)
	}
	if _, _, err := conn.WriteMsgUnix([]byte{0}, unix.UnixRights(filter), nil); err != nil {
		return err
	}
	return unix.Exec(program, argv, os.Environ())
}

func installFilter() (fd int, err error) {
	const load, jumpIfEqual, verdict = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
	code := []unix.SockFilter{
		{Code: load}, // The call's number.
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 3},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_SYNCFS, Jt: 1},
		{Code: verdict, K: unix.SECCOMP_RET_ALLOW},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// Without SPEC_ALLOW some kernels slow a filtered process down.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
