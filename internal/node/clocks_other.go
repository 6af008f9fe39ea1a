//go:build !linux

package node

import "time"

var loaded = time.Now()

func sinceBoot() time.Duration { return 0 }

func rawClock() time.Duration { return time.Since(loaded) }
