package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

var (
	oldFormat  = flag.String("old-format", "", "make the sample of this format anew, with -old-program")
	oldProgram = flag.String("old-program", "", "a build of the release that has -old-format")
)

// TestMakeSample is how the files in testdata were made. See the README there.
func TestMakeSample(t *testing.T) {
	if *oldFormat == "" {
		t.Skip("this is no test: give -old-format and -old-program")
	}
	dir := t.TempDir()
	for _, ending := range endingsOf(*oldFormat) {
		makeSample(t, filepath.Join(dir, ending), ending)
	}
	// Most of the logs are zeros.
	pack := `find . -type f -size +0 -exec fallocate --dig-holes {} \; && tar --create --sparse --xz --owner 0 --group 0 --sort name --file "$0" *`
	archive, err := filepath.Abs(samplePath(*oldFormat))
	require.NoError(t, err)
	command := exec.Command("sh", "-c", pack, archive)
	command.Dir = dir
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func makeSample(t *testing.T, dir, ending string) {
	config := sampleShape
	config.Dir, config.Binary = t.TempDir(), *oldProgram
	if oldFormatFrom(9) {
		config.Flags = []string{"--memory", "256MiB"}
	}
	// The sample's nodes will move away from here, where nothing else should listen.
	config.Customize = func(i int, spec *devcluster.Spec) { spec.Listen = fmt.Sprintf("127.0.95.%d:13900", i+1) }
	running, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	defer running.Close()
	c := cluster{Cluster: running, t: t, lastSeq: new(uint64)}
	n1 := c.Node("n1")

	var made []sampleWrite
	send := func(key string, then []followUp, ops ...op) {
		*c.lastSeq = max(*c.lastSeq+1, c.now(n1))
		w := write{Client: "scanner-17", Seq: *c.lastSeq, Key: key, Ops: ops, Then: then}
		if oldFormatFrom(9) && len(made)%2 == 0 {
			w.Then, w.With = nil, then
		}
		made = append(made, sampleWrite{w, c.write(n1, w)})
	}
	collect := func(rounds int) {
		var then []followUp
		if oldFormatFrom(3) {
			then = []followUp{{Key: sampleDriver, Ops: []op{add(4000)}}}
		}
		// The histories get too long for a record's head.
		for i := range rounds * 6 {
			send(fmt.Sprint("parcel/", i%6), then, add(4000), event(fmt.Sprint("scan ", len(made), strings.Repeat(".", 40))))
		}
	}

	send("parcel/0", nil, move("", "picked_up"))
	send("parcel/0", nil, move("out_for_delivery", "delivered")) // It is refused.
	send(sampleKept, nil, add(4000), event("kept"), expire(int(keptFor.Seconds())))
	collect(40)
	if oldFormatFrom(9) {
		// The smallest budget checkpoints every 8 MiB. So all of the above goes into the store's files, and the rest stays in the logs.
		for i := range 180 {
			send(fmt.Sprint("photo/", i%20), nil, add(4000), event(fmt.Sprint("photo ", i, strings.Repeat(".", 60_000))))
		}
	}
	require.NoError(t, os.MkdirAll(dir, 0o755))
	if oldFormatFrom(5) {
		c.saveCursors(dir, len(made))
	}
	require.NoError(t, c.stopAll())
	c.restart(c.Nodes()...)
	collect(5)
	send(sampleDue, nil, add(4000), event("due"), expire(5))
	collect(1)

	switch ending {
	case backedUp:
		output, err := exec.Command(*oldProgram, "backup", "--to", filepath.Join(dir, "backup"), c.addr()).CombinedOutput()
		require.NoError(t, err, "%s", output)
	case killed:
		for _, n := range c.Nodes() {
			c.freeze(n)
		}
		for _, n := range c.Nodes() {
			n.Kill()
		}
	}
	require.NoError(t, c.stopAll())
	for _, n := range c.Nodes() {
		if ending != backedUp {
			require.NoError(t, os.Rename(n.Disk(), filepath.Join(dir, n.Name)))
		}
	}
	encoded, err := json.Marshal(made)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, sampleWrites), encoded, 0o644))
}

func oldFormatFrom(least int) bool {
	number, _ := strconv.Atoi(*oldFormat) // The first sample of format 2 has another name.
	return number >= least
}
