package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Build compiles the waybill program into dir and returns its path. It needs the
// go tool, and a working directory inside this module, as a test has.
func Build(ctx context.Context, dir string, buildFlags ...string) (string, error) {
	path, err := filepath.Abs(filepath.Join(dir, "waybill"))
	if err != nil {
		return "", err
	}
	args := append([]string{"build", "-buildvcs=false", "-o", path}, buildFlags...)
	args = append(args, "github.com/parcelwise/waybill/cmd/waybill")
	if output, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building waybill: %w\n%s", err, output)
	}
	return path, nil
}

// lastingBinary returns an absolute path to the given program, or else to the
// running one. What `go run` builds may be deleted, so dir gets a copy of that.
func lastingBinary(given, dir string) (string, error) {
	if given != "" {
		path, err := exec.LookPath(given)
		if err != nil {
			return "", err
		}
		return filepath.Abs(path)
	}
	running, err := os.Executable()
	if err != nil || !builtByGoRun(running) {
		return running, err
	}
	content, err := os.ReadFile(running)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "waybill")
	return path, replaceFile(path, content, 0o755)
}

// builtByGoRun knows the go tool's two places: its scratch directory, and an
// entry of its cache, whose name ends in "-d".
func builtByGoRun(path string) bool {
	return strings.Contains(path, "go-build") || strings.HasSuffix(filepath.Dir(path), "-d")
}
