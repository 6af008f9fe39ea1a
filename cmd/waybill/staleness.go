package main

import (
	"errors"
	"time"

	"github.com/spf13/pflag"
)

// staleness is the flag --max-stale.
type staleness time.Duration

func addMaxStale(flags *pflag.FlagSet, into *time.Duration) {
	flags.Var((*staleness)(into), "max-stale", "let a near replica answer reads, if it is no further behind than this (default strong reads)")
}

func (s *staleness) Type() string { return "duration" }

func (s *staleness) String() string {
	if *s == 0 {
		return ""
	}
	return time.Duration(*s).String()
}

func (s *staleness) Set(text string) error {
	value, err := time.ParseDuration(text)
	if err != nil || value < 0 {
		return errors.New("it must be a time such as 10s or 500ms")
	}
	*s = staleness(value)
	return nil
}
