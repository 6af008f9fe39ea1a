package client

import "time"

// With enoughFrames or enoughBytes, a packet is cheap enough to go at once, whatever wait the session allows.
const (
	enoughFrames = 32
	enoughBytes  = 8 << 10
)

// gather reports whether the frame that was just added waits for more. It needs the connection's lock.
func (c *conn) gather(wait time.Duration) bool {
	if wait == 0 || c.mu.gathered+1 == enoughFrames || len(*c.mu.unsent) >= enoughBytes {
		return false
	}
	if c.mu.gathered++; c.mu.gathered > 1 && wait >= c.mu.wait {
		return true
	}
	now := c.driver.config.clock()
	if c.mu.gathered > 1 && now+wait >= c.mu.waitsFrom+c.mu.wait {
		return true
	}
	c.mu.wait, c.mu.waitsFrom = wait, now
	if wait = c.mu.turns.stretch(now, wait); c.mu.timer == nil {
		c.mu.timer = time.AfterFunc(wait, c.flushGathered)
	} else {
		c.mu.timer.Reset(wait)
	}
	return true
}

// stopGathering needs the connection's lock.
func (c *conn) stopGathering() {
	if c.mu.gathered > 0 {
		c.mu.gathered = 0
		c.mu.timer.Stop()
	}
}

// Flush sends what has gathered, without blocking.
func (c *conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.gathered > 0 {
		c.startFlush()
	}
}

// flushGathered is Flush for the timer, which has a goroutine of its own already.
func (c *conn) flushGathered() {
	c.mu.Lock()
	due := c.mu.gathered > 0
	if due {
		c.mu.gathered, c.mu.flushing = 0, true
		c.driver.goroutines.Add(1)
		defer c.driver.goroutines.Done()
	}
	c.mu.Unlock()
	if due {
		c.flush()
	}
}
