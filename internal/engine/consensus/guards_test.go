package consensus

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/overlay"
)

// This shows that the tests miss no guard. It is off because it builds and tests the package for each of them.
// Turn it on after a change to the fast path: journal/differential-test.md.
var guards = flag.Bool("guards", false, "remove each of the fast path's guards in turn, and see the tests fail")

var share = overlay.ShareFlag()

// removal is one guard taken out: the source from start to end is replaced by text.
type removal struct {
	start, end token.Pos
	text       string
}

// Guards are found in the syntax, so a new one is covered without a list.
func TestEachGuardIsMissed(t *testing.T) {
	if !*guards {
		t.Skip("this builds the package once for each guard: give -guards")
	}
	for i, name := range []string{"fast.go", "fast_leader.go", "fallback.go", "env.go"} {
		data, err := os.ReadFile(name)
		require.NoError(t, err)
		files, source := token.NewFileSet(), string(data)
		if i == 0 {
			require.NotContains(t, testWith(t, name, source), "FAIL", "the tests fail with every guard in place")
		}
		file, err := parser.ParseFile(files, name, source, 0)
		require.NoError(t, err)
		for _, r := range removals(file, source) {
			guard := fmt.Sprint(files.Position(r.start), " ", r.text)
			if !share.Has(guard) {
				continue
			}
			t.Run(guard, func(t *testing.T) {
				t.Parallel()
				output := testWith(t, name, source[:r.start-file.FileStart]+r.text+source[r.end-file.FileStart:])
				require.NotContains(t, output, "[build failed]")
				require.True(t, strings.Contains(output, "FAIL"), "no test misses it")
			})
		}
	}
}

// removals forces each condition both ways, takes out each operand of && and ||, and drops each bound of a min or max.
func removals(file *ast.File, source string) (all []removal) {
	text := func(e ast.Expr) string { return source[e.Pos()-file.FileStart : e.End()-file.FileStart] }
	// The expression stays, so that its variables are still used.
	force := func(e ast.Expr, forms ...string) {
		for _, form := range forms {
			all = append(all, removal{e.Pos(), e.End(), fmt.Sprintf(form, text(e))})
		}
	}
	const always, never = "(true || %s)", "(false && (%s))"
	ast.Inspect(file, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.IfStmt:
			force(n.Cond, always, never)
		case *ast.CaseClause:
			for _, condition := range n.List {
				force(condition, always, never)
			}
		case *ast.BinaryExpr:
			for _, operand := range []ast.Expr{n.X, n.Y} {
				if inner, ok := operand.(*ast.BinaryExpr); ok && inner.Op == n.Op {
					continue
				}
				switch n.Op {
				case token.LAND:
					force(operand, always)
				case token.LOR:
					force(operand, never)
				}
			}
		case *ast.CallExpr:
			if name := text(n.Fun); name == "min" || name == "max" {
				for i := range n.Args {
					all = append(all, removal{n.Pos(), n.End(), fmt.Sprintf("max(%s, min(%s, %s))", text(n.Args[i]), text(n.Args[0]), text(n.Args[1]))})
				}
			}
		}
		return true
	})
	return all
}

// testWith returns the output of the package's ordinary tests, with other source for one file.
func testWith(t *testing.T, name, source string) string {
	edits := overlay.New(t)
	edits.Set(name, source)
	output, _ := exec.CommandContext(t.Context(), "go", "test", edits.Flag(), "-vet=off", "-failfast", "-timeout=2m", ".").CombinedOutput()
	return string(output)
}
