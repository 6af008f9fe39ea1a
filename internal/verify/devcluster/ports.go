package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	// A node is given ten ports, and listens on the first four.
	portsPerNode = 10
	portsInUse   = 4
)

// portRange returns where to pick ports: below those that the kernel gives to outgoing connections, given
// its setting. A connection could take a port while its node is down, and holds it for a minute after it ends.
func portRange(outgoing string) (low, high int) {
	var first int
	if _, err := fmt.Sscan(outgoing, &first); err == nil && first >= 12000 && first < 32000 {
		return 11000, first
	}
	return 20000, 32000
}

// Ports is a run of ten ports a node that no other caller of ReservePorts, in
// any process, is given. The claim is a listener on the last port of each ten,
// so it ends with the process and leaves nothing behind.
type Ports struct {
	First  int
	claims []net.Listener
}

// ReservePorts finds free ports on loopback for the given number of nodes.
func ReservePorts(nodes int) (*Ports, error) {
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems start at 49152.
	low, high := portRange(string(outgoing))
	choices := (high-low)/portsPerNode - nodes
	if choices <= 0 {
		return nil, fmt.Errorf("%d nodes are too many to pick ports for", nodes)
	}
	var err error
	for range 200 {
		ports := &Ports{First: low + portsPerNode*rand.IntN(choices)}
		if err = ports.claim(nodes); err == nil {
			err = checkFree(ports.First, nodes)
		}
		if err == nil {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("found no free ports on loopback from %d to %d: %w", low, high, err)
}

func (p *Ports) claim(nodes int) error {
	for node := range nodes {
		claim, err := net.Listen("tcp", loopback(p.First+portsPerNode*(node+1)-1))
		if err != nil {
			return err
		}
		p.claims = append(p.claims, claim)
	}
	return nil
}

// Release lets others have the ports.
func (p *Ports) Release() {
	for _, claim := range p.claims {
		claim.Close()
	}
	p.claims = nil
}

// checkFree reports the first port that the nodes need and cannot have.
func checkFree(first, nodes int) error {
	for node := range nodes {
		for offset := range portsInUse {
			listener, err := net.Listen("tcp", loopback(first+portsPerNode*node+offset))
			if err != nil {
				return err
			}
			listener.Close()
		}
	}
	return nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
