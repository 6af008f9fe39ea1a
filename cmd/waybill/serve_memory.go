package main

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/parcelwise/waybill/internal/node"
)

const defaultMemory = 2 << 30

// memoryBudget reads --memory. By default it leaves half of the limit to the kernel's cache and sockets, which count towards that too.
func memoryBudget(given string, limit uint64) (uint64, error) {
	if given == "" {
		return max(min(defaultMemory, limit/2), node.MinMemory), nil
	}
	memory, err := humanize.ParseBytes(given)
	if err != nil || memory < node.MinMemory {
		return 0, fmt.Errorf("--memory must be a size of at least %s", humanize.IBytes(node.MinMemory))
	}
	return memory, nil
}

// memoryLimit returns the lowest limit of this process's cgroup and those above it, in either version of cgroups.
// A container may see its own group as the root. A file that is missing or says "max" sets no limit.
func memoryLimit(root fs.FS) uint64 {
	limit := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		mount, files := "sys/fs/cgroup", []string{"memory.max", "memory.high"} // Above the second, a process is throttled.
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			mount, files = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		} else if controllers != "" {
			continue
		}
		for dir := path.Join(mount, group); strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
			for _, file := range files {
				text, _ := fs.ReadFile(root, path.Join(dir, file))
				if size, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
					limit = min(limit, size)
				}
			}
		}
	}
	return limit
}
