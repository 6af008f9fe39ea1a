package sim

import (
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64 / 2)

// thread is one of the things that a node does side by side.
type thread int

const (
	roundThread thread = iota
	portThread
	readThread
	handshakeThread
	backgroundThread
	threadCount
)

// cpu is a process's processors. The threads that have work share them equally, and each does its jobs in order.
type cpu struct {
	process *process
	// speed is 1 on a sound machine, and 0 while the process is paused.
	speed float64
	jobs  [threadCount][]job
	// at is when the first jobs' work was last brought up to date.
	at time.Duration
	// plans counts the changes, each of which calls off the end that was planned before.
	plans int
}

type job struct {
	left time.Duration
	then func()
}

// run calls then once the thread has done so much work.
func (c *cpu) run(t thread, work time.Duration, then func()) {
	if len(c.jobs[t]) > 0 {
		c.jobs[t] = append(c.jobs[t], job{work, then})
		return
	}
	c.advance()
	c.jobs[t] = append(c.jobs[t], job{work, then})
	c.plan()
}

func (c *cpu) busy(t thread) bool { return len(c.jobs[t]) > 0 }

func (c *cpu) setSpeed(speed float64) {
	c.advance()
	c.speed = speed
	c.plan()
}

// share returns the speed of each busy thread, and the one whose job ends first.
func (c *cpu) share() (speed float64, first thread) {
	busy, least := 0, never
	for t, jobs := range c.jobs {
		if len(jobs) == 0 {
			continue
		}
		busy++
		if jobs[0].left < least {
			first, least = thread(t), jobs[0].left
		}
	}
	if busy == 0 {
		return 0, 0
	}
	return c.speed / float64(busy), first
}

func (c *cpu) advance() {
	now := c.process.world.now
	speed, _ := c.share()
	done := scale(now-c.at, speed)
	for _, jobs := range c.jobs {
		if len(jobs) > 0 {
			jobs[0].left = max(jobs[0].left-done, 0)
		}
	}
	c.at = now
}

func (c *cpu) plan() {
	c.plans++
	speed, first := c.share()
	if speed == 0 {
		return
	}
	plan := c.plans
	c.process.world.after(scale(c.jobs[first][0].left, 1/speed), func() {
		if plan != c.plans || c.process.ended {
			return
		}
		c.advance()
		then := c.jobs[first][0].then
		c.jobs[first] = c.jobs[first][1:]
		c.plan()
		then()
	})
}
