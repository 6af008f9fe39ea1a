//go:build !linux

package peer

import "net"

// readTCPState knows nothing here, so a silent cut is left to TCP's own
// retransmissions and to the write deadline.
func readTCPState(net.Conn) (state tcpState, known bool) { return tcpState{}, false }

func limitUnsent(net.Conn, int) {}
