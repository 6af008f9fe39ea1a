//go:build !linux

package peer

// readySet does not exist here, so quiet links stay with their goroutines.
type readySet struct{}

func newReadySet() *readySet { return nil }

func (*readySet) add(*tcpSocket, int32) bool       { return false }
func (*readySet) remove(*tcpSocket)                {}
func (*readySet) appendReady(keys []int32) []int32 { return keys }
func (*readySet) close()                           {}
