package devtest

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// The commits of the releases that this program must run beside.
const (
	Release130 = "aca921a3" // It has format 8.
	Release140 = "d1df6ef1" // It has format 9.
)

// BuildCommit unpacks a commit of the project's history into dir, compiles its program there, and returns the path.
func BuildCommit(ctx context.Context, dir, commit string) (string, error) {
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$0"
		CGO_ENABLED=0 go build -C "$0" -buildvcs=false ./cmd/waybill`
	if output, err := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script, dir, commit).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building waybill at %s: %w\n%s", commit, err, output)
	}
	return filepath.Join(dir, "waybill"), nil
}
