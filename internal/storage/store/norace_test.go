//go:build !race

package store

import "github.com/parcelwise/waybill/internal/verify/effort"

// thinning divides the number of cases that the random and exhaustive tests try.
var thinning = effort.Of(4, 1)
