package cluster

import (
	"fmt"
	"time"
)

// MinWindow is the shortest window. A fifteenth of it is all that a client's idea of the time may be off by.
const MinWindow = 3 * time.Second

// CheckWindow refuses a window that could not keep its promises. It can't be changed once a cluster is founded.
func CheckWindow(window time.Duration) error {
	if window < MinWindow {
		return fmt.Errorf("--window must be at least %v, and is %v", MinWindow, window)
	}
	return nil
}
