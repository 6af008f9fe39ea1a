package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// A node is given ten ports, and listens on the first four.
	portsPerNode = 10
	portsInUse   = 4

	// Ports are picked from below the range that the kernel gives to outgoing
	// connections, so that none is taken while its node is down.
	lowestPort  = 20000
	highestPort = 32000
)

// Ports is a run of ten ports a node that no other caller of ReservePorts, in
// any process, is given. The claim is a listener on the last port of each ten,
// so it ends with the process and leaves nothing behind.
type Ports struct {
	First  int
	claims []net.Listener
}

// ReservePorts finds free ports on loopback for the given number of nodes.
func ReservePorts(nodes int) (*Ports, error) {
	choices := (highestPort-lowestPort)/portsPerNode - nodes
	if choices <= 0 {
		return nil, fmt.Errorf("%d nodes are too many to pick ports for", nodes)
	}
	for range 200 {
		ports := &Ports{First: lowestPort + portsPerNode*rand.IntN(choices)}
		if ports.claim(nodes) == nil && checkFree(ports.First, nodes) == nil {
			return ports, nil
		}
		ports.Release()
	}
	return nil, errors.New("found no free ports on loopback")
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
