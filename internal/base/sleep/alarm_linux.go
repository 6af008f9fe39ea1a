package sleep

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is for one goroutine whose short sleeps must end on time.
//
// Each of Go's timers belongs to a processor. During a collection all processors that have nothing else to do mark the heap,
// and look at the network but at no timer, so a sleep of 1 ms lasts 20. A processor that has work does the opposite.
// So an alarm is both: a timer of the kernel, which is read like a socket, and a deadline for that read. See journal/one-turn.md.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an alarm, which must be closed.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, err := file.SyscallConn()
	return &Alarm{file, raw}, err
}

// Sleep is like time.Sleep.
func (a *Alarm) Sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	until := time.Now().Add(d)
	_ = a.file.SetReadDeadline(until)
	// Setting the timer forgets that it has rung, so nothing need be read. If that fails, the deadline remains.
	_ = a.raw.Read(func(fd uintptr) (done bool) {
		left := time.Until(until)
		if left > 0 {
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}
			// This cannot block, so the scheduler is not told of it.
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		}
		return left <= 0
	})
}

// Wake ends the sleep that is under way, if there is one. Any goroutine may call it, even after Close.
func (a *Alarm) Wake() { _ = a.file.SetReadDeadline(time.Unix(1, 0)) }

// Close must not be called during a sleep.
func (a *Alarm) Close() error { return a.file.Close() }
