// Package rig harms a process from outside, with the kernel's own means, so
// that the node under test is the very program that ships.
//
//	Firewall  drops or rejects packets  needs a network namespace (see Isolate)
//	Regions   delays and loses them     needs that too, and a TUN device
//	Gate      stalls or fails syncs     needs seccomp, and no privilege
//	Volume    loses power, or fills up  needs root, for a loop device
//
// Each constructor's error says why its means is not to be had. All need Linux.
package rig

import "net/netip"

// Flow picks out TCP packets. A zero field matches anything.
type Flow struct {
	From, To netip.Addr
	ToPort   uint16
}

// SyncMode is what a Gate does with a sync.
type SyncMode int

const (
	Pass SyncMode = iota
	Stall
	Fail
)
