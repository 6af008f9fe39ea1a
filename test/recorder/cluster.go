//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Node i is n<i>, at 127.0.0.<10+i> in this namespace. Clients dial from 127.0.0.2.
type node struct {
	id int
	sync.Mutex
	process *os.Process
	ended   chan struct{}
	meant   *atomic.Bool
	// syncDelay is added to each of its syncs.
	syncDelay atomic.Int64
	// writeDelay holds each write to its log back. One that is held when the node is killed is lost, as if it had not been synced.
	writeDelay atomic.Int64
	// readDelay is the most by which each read of a file is held back.
	readDelay atomic.Int64
	// busy is held by the fault that has the node.
	busy atomic.Bool
	// outside is set while it is no member: before it joins, and after it is removed. Joiner stays set.
	outside, joiner atomic.Bool
	starts          atomic.Int64
	// old is set while it runs the program of -old.
	old atomic.Bool
}

var nodes []*node

func (n *node) name() string { return fmt.Sprint("n", n.id) }
func (n *node) ip() string   { return fmt.Sprint("127.0.0.", 10+n.id) }
func (n *node) addr() string { return n.ip() + ":7400" }
func (n *node) dir() string  { return filepath.Join(opt.dir, n.name()) }

// runDir stands for the machine's memory. To remove it is a reboot.
func (n *node) runDir() string { return filepath.Join(os.Getenv("RECORDER_MEMORY"), n.name()) }

func members() []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.outside.Load() })
}

// reboot kills a node with its machine's memory.
func (n *node) reboot() { n.kill(); os.RemoveAll(n.runDir()) }

func addrs() (all []string) {
	for _, n := range members() {
		all = append(all, n.addr())
	}
	return all
}

// spawner keeps one thread, whose end is the end of every node.
var spawner = func() chan func() {
	c := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range c {
			f()
		}
	}()
	return c
}()

func (n *node) start() {
	n.Lock()
	defer n.Unlock()
	if n.process != nil || n.outside.Load() {
		return
	}
	n.starts.Add(1)
	var founders []string
	for _, m := range nodes[:opt.nodes-opt.spare] {
		founders = append(founders, m.name()+"="+m.addr())
	}
	entry := "--founders=" + strings.Join(founders, ",")
	if n.joiner.Load() {
		entry = "--join=" + nodes[0].addr() // That one never leaves.
	}
	security := "--insecure"
	if opt.secure {
		security = "--certs=" + inDir("keys", "nodes", n.name())
	}
	argv := append([]string{"gated", program(n), "serve", "--name", n.name(), "--dir", n.dir(), "--run-dir", n.runDir(), "--listen", n.addr(),
		"--zone", fmt.Sprint("z", (n.id-1)%opt.replicas), entry,
		"--shards", fmt.Sprint(opt.shards), "--replicas", fmt.Sprint(opt.replicas), "--window", opt.window.String(),
		"--keep-outcomes", opt.keep.String(), security, "--memory", "512MiB"}, strings.Fields(opt.serve)...)
	if opt.keepLog != 0 {
		argv = append(argv, "--keep-log", opt.keepLog.String())
	}
	if opt.erase != 0 {
		argv = append(argv, "--erase-within", opt.erase.String())
	}
	log := must(os.OpenFile(n.dir()+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	fmt.Fprintf(log, "---- start at %.1f s, %d\n", time.Since(epoch).Seconds(), now())
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	theirs := os.NewFile(uintptr(pair[1]), "gate")
	cmd := exec.Command(must(os.Executable()), argv...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{theirs}
	if cmd.Env = clockEnv(n.name()); strings.Contains(opt.faults, "slowreads") {
		cmd.Env = append(cmd.Environ(), "RECORDER_GATES_READS=1")
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	spawner <- func() { started <- cmd.Start() }
	check(<-started)
	theirs.Close()
	go n.gate(pair[0])
	ended, meant := make(chan struct{}), new(atomic.Bool)
	n.process, n.ended, n.meant = cmd.Process, ended, meant
	go func() {
		err := cmd.Wait()
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // Its catalog member.
		if !meant.Load() {
			text, _ := os.ReadFile(n.dir() + ".log")
			rec.add(&X{T0: now(), T1: now(), Via: "trouble", Who: "crash", Note: fmt.Sprintf("%s ended by itself (%v): %s", n.name(), err, text[max(0, len(text)-600):])})
			say("%s ended by itself: %v", n.name(), err)
		}
		close(ended)
		n.Lock()
		defer n.Unlock()
		if n.process == cmd.Process {
			n.process = nil
		}
	}()
}

func (n *node) signal(s syscall.Signal) {
	n.Lock()
	defer n.Unlock()
	if n.process != nil {
		syscall.Kill(-n.process.Pid, s)
	}
}

func (n *node) stop(s syscall.Signal) {
	n.Lock()
	defer n.Unlock()
	if n.process == nil {
		return
	}
	n.meant.Store(true)
	if s == syscall.SIGKILL {
		syscall.Kill(-n.process.Pid, s)
	} else {
		n.process.Signal(s)
	}
	select {
	case <-n.ended:
	case <-time.After(30 * time.Second):
		rec.add(&X{T0: now(), T1: now(), Via: "trouble", Who: "hang", Note: n.name() + " did not stop in 30 s"})
		syscall.Kill(-n.process.Pid, syscall.SIGKILL)
		<-n.ended
	}
	n.process = nil
	time.Sleep(20 * time.Millisecond)
}

func each(some []*node, f func(*node)) {
	var wg sync.WaitGroup
	for _, n := range some {
		wg.Go(func() { f(n) })
	}
	wg.Wait()
}

func (n *node) kill() { n.stop(syscall.SIGKILL) }
func killAll()        { each(nodes, (*node).kill) }

func (n *node) ready() bool {
	r, err := (&http.Client{Timeout: 2 * time.Second, Transport: web}).Get(scheme() + n.addr() + "/readyz")
	if err != nil {
		return false
	}
	defer r.Body.Close()
	io.Copy(io.Discard, r.Body)
	return r.StatusCode == 200
}

func within(d time.Duration, ok func() bool) bool {
	for end := time.Now().Add(d); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func scheme() string { return map[bool]string{false: "http://", true: "https://"}[opt.secure] }

func adminAddrs() string { return scheme() + strings.Join(addrs(), ","+scheme()) }

func admin(d time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	out, err := exec.CommandContext(ctx, program(nodes...), append(args, "--addr", adminAddrs())...).CombinedOutput()
	return string(out), err
}

// program is the old one while any of these nodes runs it.
func program(some ...*node) string {
	if slices.ContainsFunc(some, func(n *node) bool { return n.old.Load() }) {
		return opt.old
	}
	return opt.waybill
}

// owned counts the shards that a node owns, or gives "?".
func (n *node) owned() string {
	out, err := admin(5*time.Second, "shard", "list", "--json")
	if err != nil {
		return "?"
	}
	return fmt.Sprint(strings.Count(strings.ReplaceAll(out, " ", ""), `"owner":"`+n.name()+`"`))
}

func found() {
	for i := 1; i <= opt.nodes; i++ {
		n := &node{id: i}
		n.outside.Store(i > opt.nodes-opt.spare)
		n.joiner.Store(n.outside.Load())
		n.old.Store(opt.old != "")
		nodes = append(nodes, n)
	}
	if opt.secure {
		makeKeys()
	}
	each(nodes, (*node).start)
	if out, err := admin(90*time.Second, "init"); err != nil {
		cannot("init: %v: %s", err, out)
	}
	if !awaitHealth(30 * time.Second) {
		cannot("the new cluster is not healthy")
	}
}

func isHealthy() bool { _, err := admin(10*time.Second, "status"); return err == nil }

func awaitHealth(d time.Duration) bool {
	each(nodes, (*node).start)
	if lostDisks.Load() > 1 && !within(20*time.Second, isHealthy) {
		if out, _ := admin(10*time.Second, "status"); strings.Contains(out, "catalog   DOWN") {
			out, err := admin(30*time.Second, "catalog", "rebuild")
			say("the catalog may have lost two disks; catalog rebuild: %v %s", err, out)
		}
	}
	if within(d, isHealthy) {
		return true
	}
	out, _ := admin(10*time.Second, "status")
	list, _ := admin(10*time.Second, "node", "list")
	rec.add(&X{T0: now(), T1: now(), Via: "trouble", Who: "hang", Note: fmt.Sprintf("not healthy %v after the last fault:\n%s%s", d, out, list)})
	return false
}

func keepLogs() {
	if opt.logs != "" {
		os.MkdirAll(opt.logs, 0o755)
		for _, path := range must(filepath.Glob(inDir("*.log"))) {
			exec.Command("cp", "-r", path, opt.logs).Run()
		}
	}
}

// overwrite makes to hold what from does. Files that both have keep their inodes, as on a disk that went back in time.
func overwrite(to, from string) {
	filepath.WalkDir(to, func(path string, d fs.DirEntry, err error) error {
		if _, err := os.Lstat(from + path[len(to):]); err != nil {
			os.RemoveAll(path)
		}
		return nil
	})
	check(exec.Command("cp", "-a", "--sparse=always", from+"/.", to).Run())
}

// execGated runs argv so that the kernel asks the recorder before each of its syncs, and each write to its log.
func execGated(argv []string) {
	runtime.LockOSThread()
	check(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0))
	code := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PWRITE64, Jt: 3},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if os.Getenv("RECORDER_GATES_READS") != "" {
		code = slices.Insert(code, 1, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_IO_SUBMIT, Jt: 5},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PREAD64, Jt: 4})
	}
	check(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		panic(errno)
	}
	check(unix.Sendmsg(3, []byte{0}, unix.UnixRights(int(fd)), nil, 0))
	unix.Close(3)
	check(unix.Exec(argv[0], argv, os.Environ()))
}

// gate lets each sync go on after the node's delay, until the process has ended.
func (n *node) gate(socket int) {
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, _ := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	unix.Close(socket)
	messages, _ := unix.ParseSocketControlMessage(control[:max(size, 0)])
	if len(messages) != 1 {
		return
	}
	fd := must(unix.ParseUnixRights(&messages[0]))[0]
	var held sync.WaitGroup
	defer unix.Close(fd)
	defer held.Wait()
	for {
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); err == unix.EINTR {
			continue
		} else if err != nil || events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var call [10]uint64
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		pass := func() {
			answer := [3]uint64{call[0], 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE << 32}
			for errno := unix.EINTR; errno == unix.EINTR; {
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
			}
		}
		if int32(call[2]) == unix.SYS_PREAD64 || int32(call[2]) == unix.SYS_IO_SUBMIT {
			if most := n.readDelay.Load(); most == 0 || chance(70) {
				pass()
			} else {
				held.Go(func() { nap(time.Duration(most)); pass() })
			}
			continue
		}
		delay := &n.syncDelay
		if int32(call[2]) == unix.SYS_PWRITE64 {
			delay = &n.writeDelay
		}
		if delay.Load() == 0 {
			pass()
			continue
		}
		held.Go(func() {
			for began := time.Now(); time.Since(began) < time.Duration(delay.Load()); {
				time.Sleep(5 * time.Millisecond)
			}
			pass()
		})
	}
}
