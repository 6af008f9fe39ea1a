// Package sleep has the wait that ends with its context, and the one that ends on time.
package sleep

import (
	"context"
	"time"
)

// For waits for d or until ctx ends, and reports whether ctx has, by its error.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
