package main

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheDefaultBudgetFitsTheContainer(t *testing.T) {
	for name, test := range map[string]struct {
		groups string
		files  map[string]string
		want   uint64
	}{
		"no cgroups":           {"", nil, 2 << 30},
		"no limit":             {"0::/\n", map[string]string{"memory.max": "max"}, 2 << 30},
		"a high limit":         {"0::/\n", map[string]string{"memory.max": "8589934592"}, 2 << 30},
		"a container":          {"0::/\n", map[string]string{"memory.max": "1073741824"}, 512 << 20},
		"systemd's MemoryHigh": {"0::/\n", map[string]string{"memory.max": "max", "memory.high": "1073741824"}, 512 << 20},
		"a tiny container":     {"0::/\n", map[string]string{"memory.max": "314572800"}, 256 << 20},
		"a parent's limit":     {"0::/a/b\n", map[string]string{"a/b/memory.max": "max", "a/memory.max": "1073741824"}, 512 << 20},
		"version 1 in Docker":  {"4:memory:/docker/x\n0::/\n", map[string]string{"memory/memory.limit_in_bytes": "1073741824"}, 512 << 20},
		"another's group":      {"3:cpu:/a\n4:memory:/b\n", map[string]string{"memory/a/memory.limit_in_bytes": "1073741824"}, 2 << 30},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(test.groups)}}
		for file, text := range test.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		budget, err := memoryBudget("", memoryLimit(root))
		require.NoError(t, err)
		require.Equal(t, test.want, budget, name)
	}
}

func TestAGivenBudgetIsKeptWhateverTheLimit(t *testing.T) {
	budget, err := memoryBudget("4GiB", 1<<30)
	require.NoError(t, err)
	require.EqualValues(t, 4<<30, budget)
}
