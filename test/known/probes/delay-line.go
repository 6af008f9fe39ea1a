//go:build ignore

// delay-line MILLISECONDS makes the TUN device "late". What is sent into it comes back out that much later, with no loss and no limit on its rate.
package main

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	delay := time.Duration(must(strconv.Atoi(os.Args[1]))) * time.Millisecond
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0))
	request := must(unix.NewIfreq("late"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tun := os.NewFile(uintptr(fd), "tun")
	type packet struct {
		due  time.Time
		data []byte
	}
	line := make(chan packet, 100000)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			tun.Write(p.data)
		}
	}()
	time.AfterFunc(10*time.Minute, func() { os.Exit(0) })
	for buf := make([]byte, 65536); ; {
		size := must(tun.Read(buf))
		line <- packet{time.Now().Add(delay), bytes.Clone(buf[:size])}
	}
}
