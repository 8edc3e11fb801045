package main

import (
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

var (
	longFolder   = strings.Repeat("Holdings ", 14)
	alikeFolders = []string{
		"Acme", "ACME", "Acme.Ltd", "Acme.Ltd.", "Ltd", "A&B", "a-b", "A B", "Beta", "Müller",
		longFolder + "A", longFolder + "B",
	}
)

func somePaths(random *rand.Rand) (paths []string) {
	for range 1 + random.IntN(8) {
		file := []string{"Lease.docx", "Kündigung.docx"}[random.IntN(2)]
		for range random.IntN(4) {
			file = alikeFolders[random.IntN(len(alikeFolders))] + "/" + file
		}
		paths = append(paths, file)
	}
	return paths
}

func emptyFile(string) ([]byte, error) { return nil, nil }

func TestAFoldersPrefixCoversItsOwnFilesAndNoOthers(t *testing.T) {
	for seed := range uint64(2000) {
		paths := somePaths(rand.New(rand.NewPCG(seed, 0)))
		names, notices := nameFolders("z", paths, nil, emptyFile)
		for _, file := range paths {
			for folder := path.Dir(file); folder != "."; folder = path.Dir(folder) {
				start := cutTo(names.startOf(folder), longestStart)
				isCramped := len(names.startOf(path.Dir(folder))) > roomForMark
				for _, other := range paths {
					name, isWithin := names.nameOf(other, nil), strings.HasPrefix(other, folder+"/")
					covers := strings.HasPrefix(name, strings.TrimRight(start, "-"))
					if len(name) > 128 || isWithin && !covers || covers && !isWithin && !isCramped {
						t.Fatalf("seed %d: %q has the prefix %s, and %q is %s", seed, folder, start, other, name)
					}
				}
			}
			top, _, _ := strings.Cut(file, "/")
			usual, name := cutTo(folderNames{prefix: "z"}.startOf(top), roomForMark), names.nameOf(file, nil)
			isRenamed := name != nameOfImport("z", file, nil)
			if top != file && !strings.HasPrefix(name, usual) || isRenamed && notices == nil {
				t.Fatalf("seed %d: %q is %s, with the notices %q", seed, file, name, notices)
			}
		}
	}
}

func TestAnImportedFileKeepsItsNameWhateverComesOrGoesBesideIt(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var paths, documents []string
		given := map[string]string{}
		for range 4 {
			paths = append(paths, somePaths(random)...)
			present := slices.DeleteFunc(slices.Clone(paths), func(file string) bool {
				return given[file] == "" && random.IntN(2) == 0
			})
			if gone := alikeFolders[random.IntN(len(alikeFolders))]; random.IntN(2) == 0 {
				present = slices.DeleteFunc(present, func(file string) bool {
					return strings.HasPrefix(file, gone+"/")
				})
			}
			names, _ := nameFolders("z", present, slices.Sorted(slices.Values(documents)), emptyFile)
			for _, file := range present {
				name := names.nameOf(file, nil)
				if given[file] != "" && given[file] != name {
					t.Fatalf("seed %d: %q was %s, and is now %s", seed, file, given[file], name)
				}
				if random.IntN(2) == 0 { // The run may be broken off before it comes to this file.
					given[file], documents = name, append(documents, name)
				}
			}
		}
	}
}

func TestFoldersWithLikeNamesAreImportedApart(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}.at(labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0])
	file := prose.New(1).WordContract(prose.WordOptions{Size: 500})
	add := func(paths ...string) {
		for _, path := range paths {
			t.check(os.MkdirAll(filepath.Join(t.dir, "old", filepath.Dir(path)), 0o700))
			t.write("old/"+path, string(file))
		}
	}
	add("A&B/Lease.docx", "a-b/Lease.docx", "Beta/Lease.docx")
	t.says(`"A&B" has the prefix z.a-b.5km57fhx.*`, "import", "z", "old")

	t.check(os.RemoveAll(filepath.Join(t.dir, "old", "a-b")))
	add("A&B/Sale.docx", "Beta/Sale.docx", "BETA/Lease.docx")
	t.says(`"Beta" has the prefix z.beta.*, which covers another folder too`, "import", "z", "old")
	t.says("Of 5 files: 0 imported, 5 there already", "import", "z", "old")

	out, err := t.try("list")
	t.check(err)
	var starts []string
	for line := range strings.Lines(out) {
		start, _, _ := strings.Cut(line, "\t")
		starts = append(starts, start[:strings.LastIndex(start, "-")])
	}
	want := []string{
		"z.a-b.5km57fhx.lease", "z.a-b.5km57fhx.sale", "z.a-b.2rbwfvt5.lease",
		"z.beta.lease", "z.beta.sale", "z.beta.moiyd7ld.lease",
	}
	if slices.Sort(want); !slices.Equal(starts, want) {
		t.Errorf("the documents begin %q", starts)
	}
}
