package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	markdownLink    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchors    = regexp.MustCompile(`[^\pL\pN _-]`)
	// pageMention is how code and help texts name a page: by its path from the root.
	pageMention = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md\b`)
)

func TestRelativeLinksResolve(t *testing.T) {
	links := 0
	eachFile(t, func(path, text string) {
		if filepath.Ext(path) != ".md" {
			return
		}
		for _, link := range markdownLink.FindAllStringSubmatch(text, -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			links++
			file, anchor, _ := strings.Cut(link[1], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			if _, err := os.Stat(target); assert.NoError(t, err, "a link in %s", path) && anchor != "" {
				assert.Contains(t, anchorsOf(t, target), anchor, "a link from %s to %s", path, target)
			}
		}
	})
	require.NotZero(t, links)
}

func TestMentionedPagesExist(t *testing.T) {
	eachFile(t, func(path, text string) {
		for _, page := range pageMention.FindAllString(text, -1) {
			assert.FileExists(t, filepath.Join("..", page), "mentioned in %s", path)
		}
	})
}

func TestPagesAreShort(t *testing.T) {
	eachFile(t, func(path, text string) {
		if strings.HasPrefix(path, "../docs/") && filepath.Ext(path) == ".md" && path != "../docs/known-issues.md" { // No open bug may be left out for room.
			assert.LessOrEqual(t, len(strings.Fields(text)), 2000, "the words of %s", path)
		}
	})
}

// eachFile visits the repository's text files, and leaves out what running things may have left there.
func eachFile(t *testing.T, visit func(path, text string)) {
	require.NoError(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name := entry.Name(); entry.IsDir() && (name == ".git" || name == "node_modules" || strings.HasPrefix(name, "waybill-")) {
			return filepath.SkipDir
		}
		switch filepath.Ext(path) {
		case ".md", ".go", ".proto", ".ts", ".js", ".json", ".yml", ".yaml", ".service":
			text, err := os.ReadFile(path)
			visit(path, string(text))
			return err
		}
		return nil
	}))
}

func anchorsOf(t *testing.T, path string) (anchors []string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, heading := range markdownHeading.FindAllStringSubmatch(string(text), -1) {
		words := notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
