package devcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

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
