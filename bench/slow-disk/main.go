//go:build linux

// Slow-disk runs a command beside disks whose reads and writes take 1 ms each, up to 128 at once on each.
//
//	slow-disk [-size GIB] [-delay D] DIR[,DIR...] COMMAND...
//
// Each DIR is made, and is an ordinary ext4 file system on a block device, so the delay holds for every way to read:
// pread, mmap, AIO or io_uring, direct or not. What the kernel has cached is not delayed. A flush is free, as on a disk with no cache.
// It needs root, FUSE and loop devices. bench/aged-load.md says how to use it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

func main() {
	size := flag.Int64("size", 50, "the disk's size in GiB; it takes only as much room as it holds")
	delay := flag.Duration("delay", time.Millisecond, "the least time that a read or a write takes")
	flag.Parse()
	if flag.NArg() < 2 || *size < 1 || *delay < 0 {
		fmt.Fprintln(os.Stderr, "usage: slow-disk [-size GIB] [-delay D] DIR[,DIR...] COMMAND...")
		os.Exit(2)
	}
	if os.Getenv(isolated) == "" {
		fmt.Fprintln(os.Stderr, "slow-disk:", isolate())
		os.Exit(1)
	}
	if err := run(strings.Split(flag.Arg(0), ","), *size<<30, *delay, flag.Args()[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "slow-disk:", err)
		os.Exit(1)
	}
}

// isolated is set in the environment once this process has mounts of its own.
const isolated = "SLOW_DISK_ISOLATED"

// isolate starts this program again where no other sees its mounts, and so none can keep them busy. It returns only if it fails.
func isolate() error {
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{"unshare", "--mount"}, os.Args...), append(os.Environ(), isolated+"=1"))
}

func run(dirs []string, size int64, delay time.Duration, command []string) (err error) {
	// The command gets the signals. This process must outlive it, or the disk could not be taken down.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	var undo []func() error
	defer func() {
		for i := len(undo) - 1; i >= 0; i-- {
			err = errors.Join(err, undo[i]())
		}
	}()

	for _, dir := range dirs {
		if err := mount(dir, size, delay, func(step func() error) { undo = append(undo, step) }); err != nil {
			return err
		}
	}

	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() {
		for s := range signals {
			_ = cmd.Process.Signal(s) // It may have ended.
		}
	}()
	return cmd.Wait()
}

// mount stacks ext4 on a loop device, that on a file which this process serves, and that on a sparse file beside dir.
// It tells later how to undo each step.
func mount(dir string, size int64, delay time.Duration, later func(func() error)) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	later(func() error { return os.Remove(dir) })
	file, unserve, err := serveImage(filepath.Clean(dir), size, delay)
	if err != nil {
		return err
	}
	later(unserve)
	// With direct I/O the loop device passes requests on without waiting for each.
	device, err := tool("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", file)
	if err != nil {
		return err
	}
	later(func() error { _, err := tool("losetup", "--detach", device); return err })
	// Linux's usual 128 KiB, whatever this kernel gives a loop device.
	if _, err := tool("blockdev", "--setra", "256", device); err != nil {
		return err
	}
	if _, err := tool("mkfs.ext4", "-q", "-E", "assume_storage_prezeroed=1", device); err != nil {
		return err
	}
	if _, err := tool("mount", "-o", "discard", device, dir); err != nil {
		return err
	}
	later(func() error { _, err := tool("umount", dir); return err })
	return nil
}

func tool(name string, args ...string) (string, error) {
	out, err := exec.Command(name, args...).CombinedOutput()
	said := strings.TrimSpace(string(out))
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", name, err, said)
	}
	return said, nil
}
