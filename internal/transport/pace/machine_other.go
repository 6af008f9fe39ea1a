//go:build !linux

package pace

// readMachine knows nothing of other processes here.
func readMachine() machineTimes { return machineTimes{} }
