package system

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
)

// benchResult is the part of `waybill bench --json` that a comparison needs.
type benchResult struct {
	Applied float64 `json:"writes_per_s"`
	CPU     float64 `json:"server_cpu_us_per_write"`
	Wrong   struct{ Count int }
	Figures struct {
		Writes   benchWaits
		Lateness benchWaits `json:"generator_lateness"`
	}
	Nodes []struct {
		Bytes float64 `json:"end_rss_bytes"`
	}
}

type benchWaits struct {
	P50  benchMillis `json:"p50_ms"`
	P99  benchMillis `json:"p99_ms"`
	P999 benchMillis `json:"p99_9_ms"`
}

// benchMillis is a number, or "Infinity".
type benchMillis float64

func (m *benchMillis) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseFloat(strings.Trim(string(text), `"`), 64)
	*m = benchMillis(value)
	return err
}

// runWaybill leaves the cluster, the whole standard load and the checks to
// `waybill bench`, whose nodes die with it.
func runWaybill(ctx context.Context, trial Trial) (Result, error) {
	args := []string{
		"bench", "--json", "--dir", trial.Dir, "--rate", strconv.Itoa(int(trial.Rate)),
		"--warmup", trial.Warmup.String(), "--duration", trial.Duration.String(), "--drain", "10s", "--check-time", "2s",
		"--server-cpus", trial.ServerCPUs, "--load-cpus", trial.LoadCPUs,
	}
	if trial.Aged > 0 {
		args = append(args, "--aged", strconv.Itoa(trial.Aged))
	}
	if trial.Disks != nil {
		args = append(args, "--node-dirs", strings.Join(trial.Disks, ","))
	}
	if trial.Memory > 0 {
		args = append(args, "--machine-memory", fmt.Sprint(trial.Memory), "--memory", fmt.Sprint(trial.Memory/5*4))
	}
	bench := host.Servers{Dir: trial.Dir, CPUs: trial.LoadCPUs}
	cmd := bench.Command(ctx, filepath.Join(trial.Bin, "waybill"), append(args, trial.Settings.serverFlags()...)...)
	var progress bytes.Buffer
	cmd.Stderr = &progress
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("waybill bench: %w: %s", err, progress.Bytes()[max(0, progress.Len()-600):])
	}
	return parseBench(output, err)
}

func parseBench(output []byte, exit error) (Result, error) {
	var b benchResult
	if err := json.Unmarshal(output, &b); err != nil {
		return Result{}, errors.Join(exit, err)
	}
	waits := b.Figures.Writes
	result := Result{Figures: load.Figures{
		Applied: b.Applied, CPU: b.CPU, Lateness: float64(b.Figures.Lateness.P99),
		P50: float64(waits.P50), P99: float64(waits.P99), P999: float64(waits.P999),
	}}
	for _, node := range b.Nodes {
		result.Memory += node.Bytes / (1 << 20)
	}
	if b.Wrong.Count > 0 {
		return result, errors.Join(load.ErrWrong, exit)
	}
	return result, exit
}
