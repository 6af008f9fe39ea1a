//go:build linux

package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const clientIP = "127.0.0.2"

func sh(format string, a ...any) {
	command := fmt.Sprintf(format, a...)
	if out, err := exec.Command("sh", "-ec", command).CombinedOutput(); err != nil {
		cannot("%s: %v: %s", command, err, out)
	}
}

func setUpNetwork() {
	if all, _ := net.Interfaces(); len(all) != 1 || all[0].Flags&net.FlagUp != 0 {
		cannot("this is not a new network namespace: use the script `run`")
	}
	sh("ip link set lo mtu 1500 txqueuelen 1000 up; tc qdisc add dev lo root handle 1: htb")
}

var serial atomic.Int64

// drop loses the packets that match any of these nftables expressions, until undone.
func drop(matches ...string) (undo func()) {
	table := fmt.Sprint("t", serial.Add(1))
	sh("nft -f - <<'E'\ntable ip %s {\nchain c {\ntype filter hook input priority 0;\n%s drop\n}\n}\nE", table, strings.Join(matches, " drop\n"))
	return func() { sh("nft delete table ip %s", table) }
}

// throttle gives a node's link a rate, each way by itself ("src", "dst"), with a queue of so many bytes.
func throttle(n *node, kbit, queue int, clientsToo bool, ways ...string) (undo func()) {
	var back []string
	for _, way := range ways {
		id := serial.Add(1) + 10
		if !clientsToo {
			other := map[string]string{"src": "dst", "dst": "src"}[way]
			sh("tc filter add dev lo parent 1: protocol ip prio %d u32 match ip %s %s/32 match ip %s %s/32 flowid 1:0", id, way, n.ip(), other, clientIP)
		}
		sh(`tc class add dev lo parent 1: classid 1:%[1]d htb rate %[2]dkbit quantum 1514
tc qdisc add dev lo parent 1:%[1]d handle %[1]d: tbf rate %[2]dkbit burst 3028 limit %[3]d
tc filter add dev lo parent 1: protocol ip prio %[1]d u32 match ip %[4]s %[5]s/32 flowid 1:%[1]d`, id, kbit, queue, way, n.ip())
		back = append(back, fmt.Sprintf("tc filter del dev lo parent 1: protocol ip prio %[1]d; tc class del dev lo classid 1:%[1]d", id))
	}
	return func() { sh("%s", strings.Join(back, "; ")) }
}

// The delay line is a TUN device. What is sent into it comes back out later.
var delayLine struct {
	sync.Once
	by [256]atomic.Int64
}

// delay holds up all that a node sends, until undone.
func delay(n *node, d time.Duration) (undo func()) {
	delayLine.Do(func() {
		fd := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0))
		request := must(unix.NewIfreq("late"))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
		sh("ip link set late txqueuelen 10000 up; cd /proc/sys/net/ipv4/conf; for d in all late; do echo 1 >$d/route_localnet; echo 1 >$d/accept_local; echo 0 >$d/rp_filter; done")
		tun := os.NewFile(uintptr(fd), "tun")
		type packet struct {
			due  time.Time
			data []byte
		}
		go func() {
			queues, buf := map[byte]chan packet{}, make([]byte, 65536)
			for {
				size, err := tun.Read(buf)
				if err != nil {
					return
				} else if size < 20 || buf[0]>>4 != 4 {
					continue
				}
				from := buf[15]
				if queues[from] == nil {
					q := make(chan packet, 50000)
					queues[from] = q
					go func() {
						for p := range q {
							time.Sleep(time.Until(p.due))
							tun.Write(p.data)
						}
					}()
				}
				queues[from] <- packet{time.Now().Add(time.Duration(delayLine.by[from].Load())), append([]byte(nil), buf[:size]...)}
			}
		}()
	})
	delayLine.by[10+n.id].Store(int64(d))
	id := serial.Add(1) + 10
	sh("tc filter add dev lo parent 1: protocol ip prio %d u32 match ip src %s/32 action mirred egress redirect dev late", id, n.ip())
	return func() { sh("tc filter del dev lo parent 1: protocol ip prio %d", id) }
}
