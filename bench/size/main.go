// Size measures how much there is to understand in the packages whose directories it is given:
// lines, numeric constants, and flags. A flag is a boolean field or an enumeration, which
// is how a mode is kept. It leaves out tests and generated code, and makes no other judgement.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
)

type size struct{ lines, constants, times, flags int }

func main() {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "\tLINES\tCONSTANTS\tTIMES AMONG THEM\tFLAGS")
	var all size
	for _, dir := range os.Args[1:] {
		var one size
		for _, s := range []*size{&one, &all} {
			if err := s.addPackage(dir); err != nil {
				log.Fatal(err)
			}
		}
		fmt.Fprintf(out, "%s\t%v\n", dir, one)
	}
	fmt.Fprintf(out, "all\t%v\n", all)
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}

func (s size) String() string {
	return fmt.Sprintf("%d\t%d\t%d\t%d", s.lines, s.constants, s.times, s.flags)
}

func (s *size) addPackage(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			continue
		}
		set := token.NewFileSet()
		file, err := parser.ParseFile(set, filepath.Join(dir, entry.Name()), nil, parser.ParseComments)
		if err != nil {
			return err
		}
		if !ast.IsGenerated(file) {
			s.lines += set.File(file.Pos()).LineCount()
			ast.Inspect(file, s.add)
		}
	}
	return nil
}

func (s *size) add(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.StructType:
		for _, field := range node.Fields.List {
			if isNamed(field.Type, "bool") || isNamed(field.Type, "Bool") {
				s.flags += len(field.Names)
			}
		}
	case *ast.GenDecl:
		if node.Tok == token.CONST {
			s.addConstants(node)
		}
	}
	return true
}

func (s *size) addConstants(decl *ast.GenDecl) {
	for _, spec := range decl.Specs {
		for _, value := range spec.(*ast.ValueSpec).Values {
			var words []string
			for part := range ast.Preorder(value) {
				switch part := part.(type) {
				case *ast.Ident:
					words = append(words, part.Name)
				case *ast.BasicLit:
					words = append(words, part.Kind.String())
				}
			}
			has := func(word string) bool { return slices.Contains(words, word) }
			switch {
			case has("iota"):
				s.flags++
			case has("time"):
				s.constants, s.times = s.constants+1, s.times+1
			case !has("STRING"):
				s.constants++
			}
		}
	}
}

// isNamed reports whether a type is the named one, of any package.
func isNamed(kind ast.Expr, name string) bool {
	if selected, ok := kind.(*ast.SelectorExpr); ok {
		kind = selected.Sel
	}
	ident, ok := kind.(*ast.Ident)
	return ok && ident.Name == name
}
