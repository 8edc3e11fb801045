package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A build is one way to compile a package's tests.
type build string

const (
	plain  build = "plain" // with the long tests
	race   build = "race"
	faults build = "faults"
)

var buildFlags = map[build]string{plain: "-tags=long", race: "-race", faults: "-tags=faults"}

// programs are built once into .bin, under the names that package labtest gives them.
var programs = map[string][]string{
	"quillmesh":        {"./cmd/quillmesh"},
	"quillmesh-faults": {"-tags=faults", "./cmd/quillmesh"},
	"quillmesh-lab":    {"./cmd/quillmesh-lab"},
}

// A pkg is a Go package that has tests.
type pkg struct {
	dir       string // from the module's root
	clustered bool   // its tests may start nodes
	files     map[build][]string
	long      []string           // the tests in files with the build tag "long"
	tests     map[build][]string // as each binary lists them
	namesakes int                // how many packages before it have its name
}

var (
	testFunction = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Example)\w*)\(`)
	listedTest   = regexp.MustCompile(`(?m)^(?:Test|Fuzz|Example)\S*$`)
	notSource    = regexp.MustCompile(`^([._].*|testdata|node_modules)$`)
	forOneSystem = regexp.MustCompile(`_(linux|darwin)_test.go$`)
	longTag      = regexp.MustCompile(`(?m)^//go:build (.* )?long\b`)
)

// findPackages asks Go for every package with tests, in any build.
func findPackages(only *regexp.Regexp) ([]*pkg, error) {
	found := map[string]*pkg{}
	for b, flag := range buildFlags {
		list := exec.Command("go", "list", "-e", flag, "-json=ImportPath,Module,TestGoFiles,XTestGoFiles,Imports,TestImports,XTestImports", "./...")
		list.Stderr = os.Stderr
		output, err := list.Output()
		if err != nil {
			return nil, fmt.Errorf("listing the packages: %w", err)
		}
		for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
			var listed struct {
				ImportPath                                                    string
				Module                                                        struct{ Path string }
				TestGoFiles, XTestGoFiles, Imports, TestImports, XTestImports []string
			}
			if err := decoder.Decode(&listed); err != nil {
				return nil, err
			}
			dir, files := strings.TrimPrefix(listed.ImportPath, listed.Module.Path+"/"), slices.Concat(listed.TestGoFiles, listed.XTestGoFiles)
			if len(files) == 0 || !only.MatchString(dir) {
				continue
			}
			if found[dir] == nil {
				found[dir] = &pkg{dir: dir, files: map[build][]string{}, tests: map[build][]string{}}
			}
			found[dir].files[b] = files
			if !onlyComputes(dir) && slices.ContainsFunc(slices.Concat(listed.Imports, listed.TestImports, listed.XTestImports), startsNodes.MatchString) {
				found[dir].clustered = true
			}
		}
	}
	var packages []*pkg
	named := map[string]int{}
	for _, dir := range slices.Sorted(maps.Keys(found)) {
		found[dir].namesakes = named[path.Base(dir)]
		named[path.Base(dir)]++
		packages = append(packages, found[dir])
	}
	return packages, nil
}

// needs says whether a build has tests that the selection may want.
func (p *pkg) needs(b build, chosen selection) bool {
	if b == faults {
		return chosen.short && len(without(p.files[faults], p.files[plain])) > 0
	}
	return len(p.files[b]) > 0 && (chosen.short || b == plain)
}

// prepare builds all that the jobs need, and lists each binary's tests. What fails here leaves the rest to run.
func prepare(packages []*pkg, chosen selection, others []*job) (failures []failure) {
	var mutex sync.Mutex
	note := func(name string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, failure{name: name, output: err.Error(), repeat: chosen.command()})
		}
	}
	note("finding the tests", findUnbuilt(packages, chosen.only))
	var steps sync.WaitGroup
	steps.Go(func() { note("installing tools", makeTools(packages, others)) })
	steps.Go(func() { note("building with the race detector", compileTests(packages, race, chosen)) })
	steps.Go(func() {
		// This comes first, since the builds below would each compile what they share.
		note("building", compileTests(packages, plain, chosen))
		steps.Go(func() { note("building with faults", compileTests(packages, faults, chosen)) })
		if len(others) == 0 && !slices.ContainsFunc(packages, func(p *pkg) bool { return p.clustered }) {
			return
		}
		for name, arguments := range programs {
			steps.Go(func() {
				note("building "+name, command(append([]string{"go", "build", "-buildvcs=false", "-o", ".bin/" + name}, arguments...)...))
			})
		}
	})
	steps.Wait()
	for _, p := range packages {
		steps.Go(func() { note("listing the tests of "+p.dir, p.list(chosen)) })
	}
	steps.Wait()
	return failures
}

func makeTools(packages []*pkg, others []*job) error {
	var targets []string
	for _, p := range packages {
		if exists(p.dir + "/testdata/package-lock.json") {
			targets = append(targets, p.dir+"/testdata/node_modules/.package-lock.json")
		}
		if p.dir == "internal/check/python" {
			targets = append(targets, "python-tools")
		} else if p.dir == "internal/check/clients" {
			targets = append(targets, "python-tools", modules, "nginx")
		} else if p.dir == "internal/check/dashboard" {
			targets = append(targets, "prometheus")
		}
	}
	for _, j := range others {
		targets = append(targets, j.tools...)
	}
	if len(targets) == 0 {
		return nil
	}
	return command(append([]string{"make", "--keep-going"}, targets...)...)
}

// compileTests takes a round for each package of the same name, since Go names the binaries after their packages.
func compileTests(packages []*pkg, b build, chosen selection) (err error) {
	rounds := map[string][]string{}
	for _, p := range packages {
		if p.needs(b, chosen) {
			into := path.Dir(p.binary(b)) + "/"
			rounds[into] = append(rounds[into], "./"+p.dir)
		}
	}
	for _, into := range slices.Sorted(maps.Keys(rounds)) {
		err = errors.Join(err, command(append([]string{"go", "test", "-c", "-vet=off", "-ldflags=-w", buildFlags[b], "-o", into}, rounds[into]...)...))
	}
	return err
}

func (p *pkg) binary(b build) string {
	return fromRoot(fmt.Sprintf("%s/%s-%d/%s.test", workDir, b, p.namesakes, path.Base(p.dir)))
}

// list asks the binaries for their tests, and the sources which of those are long.
func (p *pkg) list(chosen selection) error {
	for b := range buildFlags {
		if !p.needs(b, chosen) {
			continue
		}
		list := exec.Command(p.binary(b), "-test.list=.")
		list.Dir, list.Env = p.dir, append(environment(), "GORACE=atexit_sleep_ms=0")
		output, err := list.CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		p.tests[b] = listedTest.FindAllString(string(output), -1)
	}
	for _, file := range p.files[plain] {
		source, err := os.ReadFile(path.Join(p.dir, file))
		if err != nil {
			return err
		}
		if longTag.Match(source) {
			for _, match := range testFunction.FindAllSubmatch(source, -1) {
				p.long = append(p.long, string(match[1]))
			}
		}
	}
	return nil
}

// findUnbuilt fails if the module has a file of tests that every build leaves out, as it would one with a new build tag.
func findUnbuilt(packages []*pkg, only *regexp.Regexp) error {
	built := map[string]bool{}
	for _, p := range packages {
		for _, file := range slices.Concat(p.files[plain], p.files[race], p.files[faults]) {
			built[path.Join(p.dir, file)] = true
		}
	}
	return filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (notSource.MatchString(entry.Name()) || exists(name+"/go.mod")):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go") && !built[name] && !forOneSystem.MatchString(name) && only.MatchString(path.Dir(name)):
			return fmt.Errorf("%s is in no build, so its tests would never run: see buildFlags", name)
		}
		return nil
	})
}

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

func command(words ...string) error {
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s%s: %w", output, strings.Join(words[:2], " "), err)
	}
	return nil
}

func fromRoot(name string) string {
	absolute, err := filepath.Abs(name)
	check(err)
	return absolute
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}
