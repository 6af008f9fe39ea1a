// Package devtest prepares a package's tests for running real nodes.
package devtest

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/parcelwise/waybill/internal/base/invariants"
)

// Main is a TestMain that first builds the waybill program, and sets binary to its path.
func Main(m *testing.M, binary *string) {
	Overlap()
	flag.StringVar(binary, "program", "", "a build of waybill to run, in place of a fresh one")
	if flag.Parse(); *binary != "" {
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "waybill-test")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(dir)
	if *binary, err = Build(context.Background(), dir); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// Overlap runs at least four parallel tests at a time, however few the cores,
// since tests of real nodes mostly wait for timers. -parallel still overrides it.
func Overlap() {
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		log.Panic(err)
	}
}

// Build compiles the waybill program into dir, with the race detector and the invariants if the test has them, and returns its path.
func Build(ctx context.Context, dir string) (string, error) {
	path, err := filepath.Abs(filepath.Join(dir, "waybill"))
	if err != nil {
		return "", err
	}
	tags := "-tags="
	if invariants.Enabled {
		tags += "invariants"
	}
	build := exec.CommandContext(ctx, "go", "build", raceFlag, tags, "-buildvcs=false", "-o", path, "github.com/parcelwise/waybill/cmd/waybill")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building waybill: %w\n%s", err, output)
	}
	return path, nil
}
