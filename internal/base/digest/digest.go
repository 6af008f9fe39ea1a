// Package digest lets 128 bits stand for a longer value in a map.
package digest

import "hash/maphash"

// Sum holds no pointer for the garbage collector to follow. It is keyed by this
// process, so values collide neither by chance nor by design, and it must never
// be stored or sent.
type Sum [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// Bytes returns the sum of b.
func Bytes(b []byte) Sum { return Sum{maphash.Bytes(seeds[0], b), maphash.Bytes(seeds[1], b)} }

// String returns the sum of s.
func String(s string) Sum { return Sum{maphash.String(seeds[0], s), maphash.String(seeds[1], s)} }
