package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A text reports damage by a panic, and a panic on a goroutine that nothing guards ends the process.
func TestOnlyATextsWorkersStartGoroutinesInCore(t *testing.T) {
	var starters []string
	err := filepath.WalkDir("core", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			_, isGo := node.(*ast.GoStmt)
			if method, ok := node.(*ast.SelectorExpr); isGo || ok && method.Sel.Name == "Go" {
				starters = append(starters, filepath.ToSlash(path))
			}
		}
		return nil
	})
	if err != nil || !slices.Equal(starters, []string{"core/text/workers.go"}) {
		t.Errorf("goroutines are started in %v: %v", starters, err)
	}
}
