//go:build linux

package main

import (
	"log"
	"slices"
	"sync"
	"syscall"
)

// holes punches holes in a file in the background, one after another.
type holes struct {
	fd      int
	mu      sync.Mutex
	changed sync.Cond
	pending []hole
}

type hole struct {
	mode         uint32
	offset, size int64
}

func newHoles(fd int) *holes {
	h := &holes{fd: fd}
	h.changed.L = &h.mu
	go h.run()
	return h
}

func (h *holes) punch(mode uint32, offset, size int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pending = append(h.pending, hole{mode, offset, size})
	h.changed.Broadcast()
}

// await returns once no hole is still to be punched in some bytes.
func (h *holes) await(offset, size int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for slices.ContainsFunc(h.pending, func(p hole) bool { return p.offset < offset+size && offset < p.offset+p.size }) {
		h.changed.Wait()
	}
}

func (h *holes) run() {
	for h.mu.Lock(); ; h.changed.Broadcast() {
		for len(h.pending) == 0 {
			h.changed.Wait()
		}
		next := h.pending[0]
		h.mu.Unlock()
		if err := syscall.Fallocate(h.fd, next.mode, next.offset, next.size); err != nil {
			log.Println("slow-disk: a discard failed:", err)
		}
		h.mu.Lock()
		h.pending = h.pending[1:]
	}
}
