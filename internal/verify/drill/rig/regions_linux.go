package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lineRoom is how many packets may be on their way from one region to another.
const lineRoom = 100_000

// Regions are three network namespaces, joined by a delay line for IP packets. So TCP meets real round trips and real losses.
type Regions struct {
	routes atomic.Pointer[Routes]
	cutOff [RegionCount]atomic.Bool

	namespaces, devices [RegionCount]*os.File
	running             sync.WaitGroup
}

// NewRegions makes this process's own namespace the home region. It needs /dev/net/tun and the program ip.
func NewRegions(routes Routes) (*Regions, error) {
	if err := routes.Check(); err != nil {
		return nil, err
	} else if !Isolated() {
		return nil, errNotIsolated
	}
	r := new(Regions)
	r.routes.Store(&routes)
	for region := range RegionCount {
		err := onOwnThread(func() error {
			if region != routes.Home {
				if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
					return err
				}
			}
			return r.furnish(region, routes)
		})
		if err != nil {
			r.Close()
			return nil, fmt.Errorf("making a region: %w", err)
		}
	}
	for from := range RegionCount {
		r.running.Go(func() { r.carry(from) })
	}
	return r, nil
}

// onOwnThread lets f change its thread's network namespace, and changes that back.
func onOwnThread(f func() error) error {
	runtime.LockOSThread()
	own, err := os.Open("/proc/thread-self/ns/net")
	if err == nil {
		defer own.Close()
		err = f()
		if stuck := unix.Setns(int(own.Fd()), unix.CLONE_NEWNET); stuck != nil {
			return stuck // The thread stays locked, so nothing else runs there.
		}
	}
	runtime.UnlockOSThread()
	return err
}

// furnish gives the thread's namespace a device that leads to the other regions.
func (r *Regions) furnish(region int, routes Routes) (err error) {
	if r.namespaces[region], err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	request, err := unix.NewIfreq("wan")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("/dev/net/tun: %w", err)
	}
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	if r.devices[region] = os.NewFile(uintptr(fd), "wan"); err != nil {
		return err
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\nlink set wan mtu %d txqueuelen 20000 up\naddr add %s/32 dev wan\nroute add 10.0.0.0/8 dev wan congctl %s\n",
		routes.MTU, RegionAddr(region), strconv.Quote(routes.Congestion)))
	if said, err := ip.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, bytes.TrimSpace(said))
	}
	return nil
}

// carry takes what a region sends to the others, until its device is closed.
func (r *Regions) carry(from int) {
	type packet struct {
		due  time.Time
		data []byte
	}
	var lines [RegionCount]chan packet
	for to := range lines {
		lines[to] = make(chan packet, lineRoom)
		defer close(lines[to])
		r.running.Go(func() {
			for p := range lines[to] {
				sleepUntil(p.due)
				_, _ = r.devices[to].Write(p.data) // It is lost.
			}
		})
	}
	for buffer := make([]byte, 1<<16); ; {
		n, err := r.devices[from].Read(buffer)
		if err != nil {
			return
		}
		routes := r.routes.Load()
		if to, ok := regionOf(buffer[:n]); ok && to != from && !r.cutOff[from].Load() && !r.cutOff[to].Load() && rand.Float64() >= routes.Loss {
			lines[to] <- packet{time.Now().Add(routes.delay(from, to)), bytes.Clone(buffer[:n])}
		}
	}
}

// sleepUntil is exact to a tenth of a millisecond. Go's timers would add about a whole one to each round trip.
func sleepUntil(due time.Time) {
	for wait := time.Until(due); wait > 0; wait = time.Until(due) {
		span := unix.NsecToTimespec(int64(wait))
		_ = unix.Nanosleep(&span, nil) // A signal may end it early.
	}
}

// Reroute changes the round trips and the loss.
func (r *Regions) Reroute(roundTrips []time.Duration, loss float64) error {
	routes := *r.routes.Load()
	routes.RoundTrips, routes.Loss = roundTrips, loss
	err := routes.Check()
	if err == nil {
		r.routes.Store(&routes)
	}
	return err
}

// CutOff drops all that a region and the others send each other, or ends that.
func (r *Regions) CutOff(region int, cut bool) { r.cutOff[region].Store(cut) }

// Enter returns a command that runs the rest of its arguments in a region. It needs the program nsenter.
func (r *Regions) Enter(region int) []string {
	return []string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), r.namespaces[region].Fd())}
}

// In calls f in a region. The sockets that f's own goroutine opens belong there for good.
func (r *Regions) In(region int, f func()) error {
	return onOwnThread(func() error {
		err := unix.Setns(int(r.namespaces[region].Fd()), unix.CLONE_NEWNET)
		if err == nil {
			f()
		}
		return err
	})
}

// Dial connects from within a region. Only the socket is made there, so that no thread waits for the connection.
func (r *Regions) Dial(ctx context.Context, region int, addr string) (net.Conn, error) {
	replace := func(fd uintptr) error {
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return errors.Join(unix.Dup3(socket, int(fd), unix.O_CLOEXEC), unix.Close(socket))
	}
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		var entering, replacing error
		err := raw.Control(func(fd uintptr) { entering = r.In(region, func() { replacing = replace(fd) }) })
		return errors.Join(err, entering, replacing)
	}}
	return dialer.DialContext(ctx, "tcp4", addr)
}

// Close takes the line down.
func (r *Regions) Close() {
	for region := range RegionCount {
		_ = errors.Join(r.devices[region].Close(), r.namespaces[region].Close()) // Nothing was written that could be lost.
	}
	r.running.Wait()
}
