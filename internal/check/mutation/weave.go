package mutation

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Switch is the environment variable that names the mutant which a woven program is to be. Without it, the program is the production code.
const Switch = "QUILLMESH_MUTANT"

// A Weave holds many mutants in one program, since building a mutant takes far longer than catching it.
// Each function that a mutant changes gets a changed twin, and begins by calling that twin if Switch names the mutant.
// The zero value is empty.
type Weave struct {
	files map[string]*wovenFile
	twins int
}

type wovenFile struct {
	*file
	detours map[int]string // by the index of the declaration
	twins   string
}

// Add weaves a mutant in, or reports that it must be built alone, since it changes more than the bodies of functions.
func (w *Weave) Add(t testing.TB, name string, mutant Sources) bool {
	t.Helper()
	if w.files == nil {
		w.files = map[string]*wovenFile{}
	}
	var additions []func()
	for _, path := range slices.Sorted(maps.Keys(mutant)) {
		if w.files[path] == nil {
			w.files[path] = &wovenFile{file: parse(t, path, read(t, path)), detours: map[int]string{}}
		}
		original, changed := w.files[path], parse(t, path, mutant[path])
		if len(changed.Decls) != len(original.Decls) {
			return false
		}
		for i, decl := range changed.Decls {
			if changed.text(decl) == original.text(original.Decls[i]) {
				continue
			}
			is, _ := decl.(*ast.FuncDecl)
			was, _ := original.Decls[i].(*ast.FuncDecl)
			if is == nil || was == nil || changed.between(is.Pos(), is.Body.Pos()) != original.between(was.Pos(), was.Body.Pos()) {
				return false
			}
			w.twins++
			twin := fmt.Sprint("mutant", w.twins)
			call, ok := callOf(twin, is)
			if !ok || strings.Contains(changed.text(is), "recover()") { // That works only in the very function that was deferred.
				return false
			}
			additions = append(additions, func() {
				original.detours[i] += fmt.Sprintf("if wovenMutant == %q { %s };", name, call)
				original.twins += "\n" + changed.between(is.Pos(), is.Name.Pos()) + twin + changed.between(is.Name.End(), is.End()) + "\n"
			})
		}
	}
	for _, add := range additions {
		add()
	}
	return true
}

// Sources are the woven files, and one more in each of their packages, which reads Switch.
func (w *Weave) Sources() Sources {
	sources := Sources{}
	for path, f := range w.files {
		source := f.source
		for i, decl := range slices.Backward(f.Decls) {
			if detours := f.detours[i]; detours != "" {
				at := decl.(*ast.FuncDecl).Body.Lbrace - f.FileStart + 1
				source = source[:at] + detours + source[at:]
			}
		}
		sources[path] = source + f.twins
		sources[filepath.Join(filepath.Dir(path), "woven_mutant.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar wovenMutant = os.Getenv(%q)\n", f.Name, Switch)
	}
	return sources
}

// callOf writes the statements with which a function hands its call on to its twin. It cannot if something has no name.
func callOf(twin string, f *ast.FuncDecl) (call string, ok bool) {
	ok = true
	names := func(list *ast.FieldList) string {
		var names []string
		for _, field := range list.List {
			ok = ok && len(field.Names) > 0
			for _, name := range field.Names {
				ok = ok && name.Name != "_"
				names = append(names, name.Name)
			}
			if _, variadic := field.Type.(*ast.Ellipsis); variadic && ok {
				names[len(names)-1] += "..."
			}
		}
		return strings.Join(names, ", ")
	}
	call = twin
	if f.Recv != nil {
		call = names(f.Recv) + "." + call
	}
	if f.Type.TypeParams != nil {
		call += "[" + names(f.Type.TypeParams) + "]"
	}
	call += "(" + names(f.Type.Params) + ")"
	if f.Type.Results == nil {
		return call + "; return", ok
	}
	return "return " + call, ok
}

type file struct {
	*ast.File
	source string
}

func parse(t testing.TB, path, source string) *file {
	t.Helper()
	tree, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return &file{tree, source}
}

func (f *file) text(n ast.Node) string { return f.between(n.Pos(), n.End()) }

func (f *file) between(from, to token.Pos) string { return f.source[from-f.FileStart : to-f.FileStart] }

func read(t testing.TB, path string) string {
	t.Helper()
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(source)
}
