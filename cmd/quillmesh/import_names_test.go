package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestEachFolderHasAPrefixOfItsOwn(t *testing.T) {
	long := strings.Repeat("Société ", 30)
	folders := []string{
		"東京商事", "大阪物産", "Müller", "Muller", "Möller", "M ller", "Müller. Söhne", "Müller 東京", "Müller 大阪", "Ромашка", "Лютик",
		"\x93\x8c\x8b\x9e", "\x91\xe5\x8d\xe3", long + "A", long + "B",
	}
	for _, folder := range folders {
		name := nameOfImport("z", folder+"/契約書.docx", nil)
		prefix := strings.Join(strings.Split(name, ".")[:2], ".") + "."
		for _, other := range folders {
			if deeper := nameOfImport("z", other+"/2026/Lease.docx", nil); strings.HasPrefix(deeper, prefix) != (other == folder) {
				t.Errorf("%q has the prefix %s, and a file of %q is %s", folder, prefix, other, deeper)
			}
		}
		if apart := nameOfImport("z", norm.NFD.String(folder+"/契約書.docx"), nil); apart != name {
			t.Errorf("%q gives %s, or with its accents apart %s", folder, name, apart)
		}
	}
}

func TestTheNamesOfImportsNeverChange(t *testing.T) {
	for path, want := range map[string][2]string{ // as release 0.3 gave it, and now
		"Acme Ltd/A lease.docx": {"z.acme-ltd.a-lease-xslsrch5evbk", "z.acme-ltd.a-lease-xslsrch5evbk"},
		"Müller/Kündigung.docx": {"z.m-ller.k-ndigung-cgczsp4yjvbr", "z.muller-u6cctcm3.kundigung-cgczsp4yjvbr"},
		"東京商事/契約書.docx":         {"z.-.-smvdy4rq5ymk", "z.774mor3t.-smvdy4rq5ymk"},
	} {
		if got := [2]string{formerNameOfImport("z", path, nil), nameOfImport("z", path, nil)}; got != want {
			t.Errorf("%s is named %q", path, got)
		}
	}
}

func TestImportedFoldersAreFoundByTheirNamesAndAnOldRunIsResumed(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}.at(labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0])
	file := prose.New(1).WordContract(prose.WordOptions{Size: 500})
	const tokyo, osaka, earlier = "東京商事/契約書.docx", "大阪物産/契約書.docx", "Ромашка/Договор.docx"
	mueller := norm.NFD.String("Müller/Lease.docx")
	for _, path := range []string{tokyo, osaka, mueller, earlier} {
		t.check(os.MkdirAll(filepath.Join(t.dir, "old", filepath.Dir(path)), 0o700))
		t.write("old/"+path, string(file))
	}
	t.says("", "import", formerNameOfImport("z", earlier, file), "old/"+earlier)
	t.says("Of 4 files: 3 imported, 1 there already", "import", "z", "old")
	t.says("Of 4 files: 0 imported, 4 there already", "import", "z", "old")
	t.says("", "title", nameOfImport("z", osaka, file), norm.NFD.String("Straße, Café"))

	for words, path := range map[string]string{
		"東京商事": tokyo, "müller": mueller, "MÜLLER": mueller, norm.NFD.String("müller"): mueller, "muller lease": mueller,
		"café": osaka, "STRASSE": osaka,
	} {
		out, err := t.try("list", words)
		if err != nil || strings.Count(out, "\n") != 1 || !strings.HasPrefix(out, nameOfImport("z", path, file)+"\t") {
			t.Errorf("%q finds %q: %v", words, out, err)
		}
	}
}
