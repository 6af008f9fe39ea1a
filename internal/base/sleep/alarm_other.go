//go:build !linux

package sleep

import "time"

// Alarm is more punctual than time.Sleep only on Linux, and only there can it be woken.
type Alarm struct{}

func NewAlarm() (*Alarm, error) { return new(Alarm), nil }

func (*Alarm) Sleep(d time.Duration) { time.Sleep(d) }

func (*Alarm) Wake() {}

func (*Alarm) Close() error { return nil }
