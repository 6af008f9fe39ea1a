//go:build !linux

package peer

import (
	"net"
	"syscall"
)

// readTCPState knows nothing here, so a silent cut is left to TCP's own
// retransmissions and to the write deadline.
func readTCPState(net.Conn) (state tcpState, known bool) { return tcpState{}, false }

func limitUnsent(net.Conn, int) {}

func readNow(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func writeNow(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
