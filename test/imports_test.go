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

// place is where the table of packages in ARCHITECTURE.md puts one.
type place struct {
	// group is its folder in internal, if it is there.
	group string
	// row counts from the top.
	row int
}

func places(t *testing.T) map[string]place {
	page, err := os.ReadFile("../ARCHITECTURE.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "## Packages")
	quoted := regexp.MustCompile("`(.+?)`")
	all := make(map[string]place)
	var group string
	for row, line := range strings.Split(table, "\n") {
		cells := strings.Split(line, "|")
		if len(cells) < 3 {
			continue
		}
		if name := quoted.FindStringSubmatch(cells[1]); name != nil {
			group = name[1]
		} else if strings.TrimSpace(cells[1]) != "" {
			group = ""
		}
		for _, name := range quoted.FindAllStringSubmatch(cells[2], -1) {
			all[name[1]] = place{group, row}
		}
	}
	return all
}

// split names an import path's group and package. Subpackages count as their parents,
// and the names of other modules' packages begin with a slash.
func split(path string) (group, name string) {
	path, ours := strings.CutPrefix(path, module)
	parts := strings.Split(path, "/")
	switch {
	case !ours:
		return "", "/" + path
	case parts[0] != "internal":
		return "", parts[0]
	case len(parts) == 2 || parts[1] == "node":
		return parts[1], parts[1]
	}
	return parts[1], parts[2]
}

// tree returns each package's group, and what it imports.
func tree(t *testing.T) (groups map[string]string, imports map[string][]string) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`,
		"../api/...", "../client/...", "../cmd/...", "../internal/...").Output()
	require.NoError(t, err)
	groups, imports = make(map[string]string), make(map[string][]string)
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		group, name := split(paths[0])
		groups[name] = group
		for _, path := range paths[1:] {
			_, imported := split(path)
			imports[name] = append(imports[name], imported)
		}
	}
	return groups, imports
}

func TestTheTableOfPackagesIsTheTree(t *testing.T) {
	listed := make(map[string]string)
	for name, place := range places(t) {
		listed[name] = place.group
	}
	groups, _ := tree(t)
	require.Equal(t, groups, listed, "ARCHITECTURE.md should list each package under its group")
}

func TestImportsPointDownTheTable(t *testing.T) {
	table := places(t)
	_, imports := tree(t)
	for name, imported := range imports {
		require.Contains(t, table, name, "ARCHITECTURE.md should list this package")
		for _, other := range imported {
			if other != name && !strings.HasPrefix(other, "/") {
				require.Greater(t, table[other].row, table[name].row, "%s imports %s", name, other)
			}
		}
	}
}

func TestOutsidersImportNoServerCode(t *testing.T) {
	_, all := tree(t)
	for _, outsider := range []string{"client", "audit", "trace", "byname"} {
		for _, other := range all[outsider] {
			allowed := strings.HasPrefix(other, "/") || slices.Contains([]string{"api", "trace", "byname", outsider}, other)
			require.True(t, allowed, "%s imports %s", outsider, other)
		}
	}
}
