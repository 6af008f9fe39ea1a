package test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "github.com/parcelwise/waybill/"

// layers reads the table of packages in ARCHITECTURE.md, and returns each one's row, counted from the top.
func layers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../ARCHITECTURE.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "## Packages")
	rows := make(map[string]int)
	for row, line := range strings.Split(table, "\n") {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			for _, name := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(cells[2], -1) {
				rows[name[1]] = row
			}
		}
	}
	return rows
}

// imports returns what each package imports. Subpackages count as their parents.
func imports(t *testing.T) map[string][]string {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		"../api/...", "../client/...", "../cmd/...", "../internal/...").Output()
	require.NoError(t, err)
	short := func(path string) string {
		name, ours := strings.CutPrefix(path, module)
		if !ours {
			return "/" + path
		}
		name, _, _ = strings.Cut(strings.TrimPrefix(name, "internal/"), "/")
		return name
	}
	all := make(map[string][]string)
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		for _, imported := range paths[1:] {
			all[short(paths[0])] = append(all[short(paths[0])], short(imported))
		}
	}
	return all
}

func TestImportsPointDownTheTable(t *testing.T) {
	rows := layers(t)
	for name, imported := range imports(t) {
		require.Contains(t, rows, name, "ARCHITECTURE.md should list this package")
		for _, other := range imported {
			if other != name && !strings.HasPrefix(other, "/") {
				require.Greater(t, rows[other], rows[name], "%s imports %s", name, other)
			}
		}
	}
}

func TestOutsidersImportNoServerCode(t *testing.T) {
	all := imports(t)
	for _, outsider := range []string{"client", "audit", "trace"} {
		for _, other := range all[outsider] {
			allowed := strings.HasPrefix(other, "/") || slices.Contains([]string{"api", "trace", outsider}, other)
			require.True(t, allowed, "%s imports %s", outsider, other)
		}
	}
}
