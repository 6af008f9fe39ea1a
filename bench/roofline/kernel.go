//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// measureWaking wakes a thread on an idle processor, through a pipe.
func measureWaking(other int) {
	const calls, wakes = 100_000, 500
	report("a system call", cpuTime(func() {
		for range calls {
			unix.Getppid()
		}
	})/calls)

	var pipe [2]int
	check(unix.Pipe(pipe[:]))
	sleeper := make(chan time.Duration)
	go func() {
		pin(other)
		sleeper <- cpuTime(func() {
			for range wakes {
				must(unix.Read(pipe[0], make([]byte, 1)))
			}
		})
	}()
	var waker time.Duration
	for range wakes {
		time.Sleep(time.Millisecond)
		waker += cpuTime(func() { must(unix.Write(pipe[1], []byte{0})) })
	}
	report("waking a thread, and its going back to sleep", (waker+<-sleeper)/wakes)
}

// connect returns the two ends of a connection over loopback.
func connect(listener net.Listener) (client, server int) {
	detach := func(conn net.Conn) int {
		defer conn.Close()
		file := must(conn.(*net.TCPConn).File())
		defer file.Close()
		return must(unix.Dup(int(file.Fd())))
	}
	return detach(must(net.Dial("tcp", listener.Addr().String()))), detach(must(listener.Accept()))
}

const batch, batches, requestSize, replySize = 100, 500, 200, 40

// ask sends a batch of requests from random clients, says so, and reads their replies, again and again.
func ask(cpu int, clients []int) <-chan struct{} {
	sent := make(chan struct{})
	go func() {
		pin(cpu)
		buffer := make([]byte, requestSize)
		for range batches {
			chosen := rand.Perm(len(clients))[:batch]
			for _, i := range chosen {
				must(unix.Write(clients[i], buffer))
			}
			sent <- struct{}{}
			for _, i := range chosen {
				must(unix.Read(clients[i], buffer))
			}
		}
	}()
	return sent
}

// measurePackets times a server that only echoes. On loopback, a sender also pays for its receiver's TCP.
func measurePackets(other int) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	for _, connections := range []int{batch, 2600} {
		epoll := must(unix.EpollCreate1(0))
		var clients []int
		for range connections {
			client, server := connect(listener)
			event := unix.EpollEvent{Fd: int32(server), Events: unix.EPOLLIN | unix.EPOLLET}
			check(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, server, &event))
			clients = append(clients, client)
		}
		sent := ask(other, clients)
		var spent time.Duration
		events, buffer := make([]unix.EpollEvent, batch), make([]byte, requestSize)
		for range batches {
			<-sent
			spent += cpuTime(func() {
				for left := batch; left > 0; {
					count := must(unix.EpollWait(epoll, events, 0))
					for _, event := range events[:count] {
						must(unix.Read(int(event.Fd), buffer))
						must(unix.Write(int(event.Fd), buffer[:replySize]))
					}
					left -= count
				}
			})
		}
		report(fmt.Sprintf("a packet in and a packet out, among %d connections", connections), spent/(batch*batches))
	}
}

// measureDatagrams is measurePackets for a protocol that Waybill does not have: all clients share one UDP socket.
func measureDatagrams(other int) {
	server := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))
	check(unix.Bind(server, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	clients := make([]int, 2600)
	for i := range clients {
		clients[i] = must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))
		check(unix.Connect(clients[i], must(unix.Getsockname(server))))
	}
	var spent time.Duration
	sent, buffer := ask(other, clients), make([]byte, requestSize)
	for range batches {
		<-sent
		spent += cpuTime(func() {
			for range batch {
				_, from, err := unix.Recvfrom(server, buffer, 0)
				check(err)
				check(unix.Sendto(server, buffer[:replySize], 0, from))
			}
		})
	}
	report("  the same as datagrams, without any protocol", spent/(batch*batches))
}

// measureSyncs overwrites a file past the kernel's cache, as the log does.
func measureSyncs(dir string) {
	const size, syncs = 128 << 10, 200
	file := must(os.CreateTemp(dir, "roofline"))
	defer os.Remove(file.Name())
	must(file.Write(make([]byte, size*syncs)))
	check(file.Sync())
	fd := must(unix.Open(file.Name(), unix.O_WRONLY|unix.O_DIRECT, 0))
	data, began := allocate(size, unix.MADV_NORMAL), time.Now()
	clear(data)
	spent := cpuTime(func() {
		for i := range int64(syncs) {
			must(unix.Pwrite(fd, data, i*size))
			check(unix.Fdatasync(fd))
		}
	})
	report("writing and syncing 128 KiB", spent/syncs)
	report("  the wait for that", time.Since(began)/syncs)
}
