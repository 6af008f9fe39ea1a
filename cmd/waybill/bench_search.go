package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/parcelwise/waybill/internal/verify/load"
)

func (b *bench) runSearch(ctx context.Context, out io.Writer) error {
	config := b.load
	config.GiveUpOver = b.limit
	varied := &config.Rate
	if config.Rate == 0 {
		varied = &config.Hot.Rate
	}
	found, err := load.Search(*varied, b.limit, func(rate float64) (*load.Result, error) {
		fmt.Fprintf(config.Progress, "\ntrying %.0f writes/s\n", rate)
		*varied = rate
		result, err := b.run(ctx, config)
		if result != nil {
			result.WriteSummary(config.Progress)
		}
		config.Seed++
		return result, err
	})
	if err != nil {
		return err
	}
	if b.json {
		err = json.NewEncoder(out).Encode(found)
	} else {
		printSearch(out, found, b.limit)
	}
	if found.Best == nil {
		return fmt.Errorf("no rate had a p99 of %v or less", b.limit)
	}
	return err
}

func printSearch(out io.Writer, found *load.Found, limit time.Duration) {
	fmt.Fprintln(out)
	for _, trial := range found.Trials {
		verdict := "failed"
		if trial.Passed {
			verdict = "passed"
		}
		fmt.Fprintf(out, "%8.0f offered, %8.0f applied, p99 %10v: %s\n", trial.Rate, trial.WritesPerSecond, trial.P99, verdict)
	}
	if found.Best != nil {
		fmt.Fprintf(out, "\nThe best run with a p99 of %v or less:\n", limit)
		found.Best.WriteSummary(out)
	}
}
