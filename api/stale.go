package api

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// StaleMillis returns a read's max_stale as a request has it. It rounds down, so the read is never staler than was allowed.
func StaleMillis(maxStale time.Duration) uint32 {
	return uint32(min(max(maxStale.Milliseconds(), 0), math.MaxUint32))
}

// MaxStaleMillis is 0 for a strong read, and for any request that is no read of a record or a history.
func (r *Request) MaxStaleMillis() uint32 {
	return max(r.GetRecord().GetMaxStaleMillis(), r.GetHistory().GetMaxStaleMillis())
}

// StaleMillis returns the request's max_stale, from whichever field has it.
func (r *RecordsRequest) StaleMillis() (uint32, error) {
	if r.MaxStale == "" {
		return r.MaxStaleMillis, nil
	}
	if r.MaxStaleMillis != 0 {
		return 0, errors.New("give max_stale or max_stale_millis, but not both")
	}
	maxStale, err := time.ParseDuration(r.MaxStale)
	if err != nil || maxStale < 0 {
		return 0, fmt.Errorf("max_stale must be a time such as 10s or 500ms, and is %.40q", r.MaxStale)
	}
	return StaleMillis(maxStale), nil
}
