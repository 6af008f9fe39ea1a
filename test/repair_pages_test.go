package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// A step of a procedure is either a hidden comment that tells this test what happens to the machines,
// or a block of commands followed by the output that the page shows.
var procedureStep = regexp.MustCompile("(?s)<!-- test: (.*?) -->|```sh\n(.*?)```\\s*```text\n(.*?)```")

// TestRepairPages follows each procedure in docs/repair on a cluster of its own, which holds one parcel.
func TestRepairPages(t *testing.T) {
	t.Parallel()
	pages, err := filepath.Glob("../docs/repair/*.md")
	require.NoError(t, err)
	procedures := 0
	for _, path := range pages {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for section := range strings.SplitSeq(string(page), "\n## ") {
			steps := procedureStep.FindAllStringSubmatch(section, -1)
			if len(steps) == 0 {
				continue
			}
			procedures++
			title, _, _ := strings.Cut(section, "\n")
			t.Run(title, func(t *testing.T) {
				c, memory := startWithMemory(t, devcluster.Config{Window: shortWindow})
				c.collect(c.Node("n1"), "parcel/1Z9")
				p := &procedure{cluster: c, memory: memory, dir: t.TempDir()}
				p.run("waybill status", "health healthy")
				for _, step := range steps {
					if words := strings.Fields(step[1]); len(words) > 0 {
						p.happen(words[0], words[1:])
					} else {
						p.run(step[2], step[3])
					}
				}
			})
		}
	}
	require.NotZero(t, procedures)
}

type procedure struct {
	cluster
	memory func(*devcluster.Node) string
	// dir is where the commands run.
	dir string
}

// happen plays an event that the page describes in words: a fault, or work on a machine.
func (p *procedure) happen(event string, names []string) {
	var nodes []*devcluster.Node
	for _, name := range names {
		nodes = append(nodes, p.Node(name))
	}
	// restartWithout stops all the named nodes, and starts each again without one of its folders.
	restartWithout := func(folder func(*devcluster.Node) string) {
		for _, node := range nodes {
			node.Kill()
		}
		for _, node := range nodes {
			require.NoError(p.t, os.RemoveAll(folder(node)))
			require.NoError(p.t, node.Restart())
		}
	}
	switch event {
	case "kill":
		nodes[0].Kill()
	case "empty":
		restartWithout((*devcluster.Node).Disk)
	case "reboot":
		restartWithout(p.memory)
	case "lose-catalog":
		restartWithout(func(node *devcluster.Node) string { return filepath.Join(node.Dir, "data", "catalog") })
	case "add-node":
		_, err := p.AddNode(p.t.Context())
		require.NoError(p.t, err)
	case "set-aside":
		p.destroy()
		p.spoilIdentity(nodes[0])
		p.awaitSetAside(nodes[0])
		nodes[0].Kill()
		p.dir = nodes[0].Dir
	case "back-up":
		p.run("waybill backup --to backups", "saved")
		p.destroy()
	case "new-cluster":
		p.cluster = p.another(devcluster.Config{Nodes: 4, Shards: 8, Window: shortWindow})
	default:
		require.FailNow(p.t, "the page names an unknown event: "+event)
	}
}

// run runs commands, and requires the output that the page shows. Like an operator, it repeats a
// block that begins with `waybill status` until the cluster has got there. Any other block runs once, and must succeed.
func (p *procedure) run(commands, shown string) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 3*patience)
	defer cancel()
	watches := strings.HasPrefix(strings.TrimSpace(commands), "waybill status")
	for {
		shell := exec.CommandContext(ctx, "bash", "-e", "-c", commands)
		shell.Dir, shell.WaitDelay = p.dir, time.Second
		shell.Env = append(os.Environ(), "WAYBILL_ADDR="+p.Node("n1").URL(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
		output, err := shell.CombinedOutput()
		missing := firstMissing(string(output), shown)
		if !watches {
			require.NoError(p.t, err, "%s printed:\n%s", commands, output)
		}
		if missing == "" {
			return
		}
		deadline, _ := ctx.Deadline()
		require.True(p.t, watches && time.Until(deadline) > patience, "the page shows %q, and %s printed:\n%s", missing, commands, output)
		time.Sleep(100 * time.Millisecond)
	}
}

// firstMissing looks for the shown text in the output, in order, and returns the first piece that is not there.
// "..." stands for any text, and the widths of columns do not matter.
func firstMissing(output, shown string) string {
	squeeze := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	rest := squeeze(output)
	for piece := range strings.Lines(strings.ReplaceAll(shown, "...", "\n")) {
		var found bool
		if _, rest, found = strings.Cut(rest, squeeze(piece)); !found {
			return squeeze(piece)
		}
	}
	return ""
}
