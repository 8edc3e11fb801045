package docx

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/prose"
)

// -tools has other programs judge our Word files: pandoc agreed on all twelve real ones. Off because they must be installed; "make word" turns
// it on, for a change to import or export. See journal/decisions/word-files.md.
var tools = flag.Bool("tools", false, `judge by pandoc, python-docx and LibreOffice, as "make word" does`)

// judge has the outside tools read files. A tool that cannot read the original says nothing of the exports.
type judge struct {
	*testing.T
	dir string
}

func (j judge) save(name string, file []byte) string {
	path := filepath.Join(j.dir, name+".docx")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		j.Fatal(err)
	}
	return path
}

// pandoc returns the body's characters, with the tracked changes accepted or rejected.
func (j judge) pandoc(path, changes string) (string, error) {
	out, err := exec.Command("pandoc", "--track-changes="+changes, "--from=docx", "--to=json", path).Output()
	var doc struct{ Meta, Blocks any }
	if err == nil {
		err = json.Unmarshal(out, &doc)
	}
	var b strings.Builder
	collect(&b, doc.Blocks)
	return b.String(), err
}

// collect leaves out notes, and what we keep as objects.
func collect(b *strings.Builder, node any) {
	switch n := node.(type) {
	case []any:
		for _, child := range n {
			collect(b, child)
		}
	case map[string]any:
		switch n["t"] {
		case "Str":
			b.WriteString(n["c"].(string))
		case "Code", "CodeBlock":
			b.WriteString(n["c"].([]any)[1].(string))
		case "Note", "Math", "Image":
		default:
			collect(b, n["c"])
		}
	}
}

// libreOffice returns the lines of its plain export, which have the labels, or nil if it cannot open the file.
func (j judge) libreOffice(path string) []string {
	exec.Command("soffice", "-env:UserInstallation=file://"+j.dir+"/profile", "--headless", "--convert-to", "txt:Text (encoded):UTF8", "--outdir", j.dir, path).Run()
	plain, err := os.ReadFile(strings.TrimSuffix(path, ".docx") + ".txt")
	if err != nil {
		return nil
	}
	return strings.Split(strings.TrimPrefix(string(plain), "\ufeff"), "\n")
}

const readEverything = `
import docx, sys
def walk(holder):
    for p in holder.paragraphs: p.text, p.style
    for table in holder.tables:
        for row in table.rows:
            for tc in row._tr.tc_lst: walk(docx.table._Cell(tc, table))
walk(docx.Document(sys.argv[1]))`

func (j judge) pythonDocx(path string) error {
	return exec.Command("/usr/bin/python3", "-c", readEverything, path).Run() // Debian's, which has the package
}

func squeezed(s string) string { return strings.Join(strings.FieldsFunc(s, unicode.IsSpace), "") }

var simpleField = regexp.MustCompile(`</?w:fldSimple[^>]*>`)

// withoutSimpleFields takes their tags away, if the file has any, because pandoc 2.17 drops the text within them.
func (j judge) withoutSimpleFields(path string) string {
	parts := partsOf(j, []byte(readFile(j, path)))
	if !simpleField.MatchString(parts[mainPart]) {
		return path
	}
	parts[mainPart] = simpleField.ReplaceAllString(parts[mainPart], "")
	return j.save("unwrapped", zipOf(parts))
}

// wantText allows for pandoc's taking a title and the like out of the body.
func (j judge) wantText(what string, o opened, path, changes string) {
	theirs, err := j.pandoc(j.withoutSimpleFields(path), changes)
	if err != nil {
		j.Errorf("pandoc cannot read %s: %v", what, err)
	}
	theirs = squeezed(theirs)
	for _, p := range o.Open(0).View(0, 1<<30, 1<<20).Paragraphs {
		rest, found := strings.CutPrefix(theirs, squeezed(p.Text))
		style, _ := p.Format["style"].(string)
		if !found && !strings.Contains(" Title Subtitle Author Date Abstract ", " "+style+" ") {
			j.Errorf("%s, by pandoc's %s: %s", what, changes, difference(squeezed(p.Text), theirs))
			return
		}
		theirs = rest
	}
	if theirs != "" {
		j.Errorf("%s, by pandoc's %s, also has %.200q", what, changes, theirs)
	}
}

// wantAnyOrder holds random orders of acceptance against the file's accepted view.
func (j judge) wantAnyOrder(path string) {
	for seed := range uint64(3) {
		o := open(j, []byte(readFile(j, path)))
		o.decideAtRandom(rand.New(rand.NewPCG(seed, 0)), acceptEach)
		j.wantText("a random order", o, path, "accept")
	}
}

// wantReading holds LibreOffice's lines against the agreed text of a marked file. It writes a note's number into them.
func (j judge) wantReading(o opened, lines []string, isHidden func(word string) bool) {
	words := regexp.MustCompile(markedWord.String() + `|[A-Za-z.]+?`)
	ours := strings.Join(slices.DeleteFunc(words.FindAllString(o.Text(0), -1), isHidden), "")
	if theirs := strings.Join(words.FindAllString(strings.Join(lines, "\n"), -1), ""); ours != theirs {
		j.Errorf("LibreOffice's reading of the clean export: %s", difference(ours, theirs))
	}
}

// numberedLine is how LibreOffice writes a paragraph of a list. It does not indent a numbered heading.
var numberedLine = regexp.MustCompile(`^    +\S*[\d.)] `)

// wantLabels finds our numbered paragraphs among the lines, in order, and wants no other numbered line between them.
func (j judge) wantLabels(what string, o opened, lines []string) {
	checked := 0
	for _, p := range o.Open(0).View(0, 1<<30, 1<<20).Paragraphs {
		if !strings.ContainsFunc(p.Label, func(r rune) bool { return unicode.IsDigit(r) || unicode.IsLetter(r) && p.Label != "o" }) {
			continue
		}
		plain := min(p.To-p.From, 10) // LibreOffice writes notes' numbers and fields' values in the text.
		for _, object := range p.Objects {
			plain = min(plain, object.At-p.From)
		}
		for _, field := range p.Fields {
			plain = min(plain, field.From-p.From)
		}
		first, _, _ := strings.Cut(string([]rune(p.Text)[:plain]), "\v")
		isOurs := func(line string) bool { return strings.HasPrefix(squeezed(line), squeezed(p.Label+first)) }
		i := slices.IndexFunc(lines, func(line string) bool { return isOurs(line) || numberedLine.MatchString(line) })
		if i < 0 || !isOurs(lines[i]) {
			j.Errorf("%s: we have %q %q, and LibreOffice %.60q", what, p.Label, first, lines[max(0, i)])
			return
		}
		lines = lines[i+1:]
		checked++
	}
	if i := slices.IndexFunc(lines, numberedLine.MatchString); i >= 0 {
		j.Errorf("%s: LibreOffice also numbers %.60q", what, lines[i])
	}
	j.Logf("%s: %d labels agree", what, checked)
}

func TestByOutsideTools(t *testing.T) {
	if !*tools {
		t.Skip(`run "make word"`)
	}
	eachFile(t, judgeFile)
	t.Run("long", func(t *testing.T) {
		t.Parallel()
		judgeFile(t, prose.New(2).WordContract(prose.WordOptions{Size: 700_000, Negotiated: true}))
	})
	t.Run("negotiated", func(t *testing.T) {
		t.Parallel()
		for seed := range uint64(50) {
			body, _ := negotiated(rand.New(rand.NewPCG(seed, 0)))
			j := judge{t, t.TempDir()}
			j.wantAnyOrder(j.save("original", bodyFile(body)))
		}
	})
	t.Run("marked", func(t *testing.T) {
		t.Parallel()
		f, file := newMarkedFile(t, 8)
		for seed := range uint64(5) {
			j, o := judge{t, t.TempDir()}, open(t, file)
			f.negotiate(o, rand.New(rand.NewPCG(seed, 0)))
			j.wantReading(o, j.libreOffice(j.save("clean", o.export(true))), f.isHidden)
		}
	})
	t.Run("plain", func(t *testing.T) {
		t.Parallel()
		judgeFile(t, openText(t, prose.New(3).Contract(5000)).export(false))
	})
}

// footnoteNumber counts a file's marks up to the one that a bookmark names.
func footnoteNumber(t *testing.T, path, bookmark string) string {
	before, _, found := strings.Cut(partsOf(t, []byte(readFile(t, path)))[mainPart], `w:name="`+bookmark+`"`)
	if !found {
		t.Fatalf("%s has no bookmark %s", path, bookmark)
	}
	return strconv.Itoa(1 + strings.Count(before, "<w:footnoteReference "))
}

func judgeFile(t *testing.T, file []byte) {
	j := judge{t, t.TempDir()}
	original := j.save("original", file)
	_, pandocErr := j.pandoc(original, "accept")
	pythonErr, hasOffice := j.pythonDocx(original), j.libreOffice(original) != nil
	t.Logf("the original: pandoc %v, python-docx %v, LibreOffice opens it: %v", pandocErr, pythonErr, hasOffice)

	agreed, accepted := open(t, file), open(t, file)
	accepted.decideAll(review.Accepted)
	rewritten := open(t, file)
	rewritten.Request(0, nil, operation.Operation{Op: "format", To: rewritten.Open(0).Sheet.Len(), Set: property.Look{"highlight": "cyan"}})
	rewritten.suggest("bot", text.Patch{Insert: "SUGGESTED"})
	exports := map[string]string{
		"clean": j.save("clean", agreed.export(true)), "accepted": j.save("accepted", accepted.export(false)),
		"rewritten": j.save("rewritten", rewritten.export(false)), "stormy": j.save("stormy", stormy(t, file, 1)),
	}
	noted := open(t, file)
	noted.operate(operation.Operation{Op: "add_note", At: 1, Text: "A footnote of ours."})
	for r := rand.New(rand.NewPCG(1, 0)); len(noted.notesAt(0)) < len(agreed.notesAt(0))+6; {
		noted.makeAtRandom(r, 0)
	}
	exports["noted"] = j.save("noted", noted.export(true))
	for _, f := range slices.Backward(noted.Open(0).Fields(0, noted.Open(0).Sheet.Len())) {
		if f.Target != "" && strings.Contains(partsOf(t, file)[mainPart], "NOTEREF "+f.Target+" ") { // The new notes renumber the old.
			noted.Patch(0, f.From, f.To-f.From, footnoteNumber(t, exports["noted"], f.Target))
		}
	}
	if pandocErr == nil {
		j.wantText("the export with new notes, links and references", noted, exports["noted"], "accept")
		j.wantText("the original", agreed, original, "reject")
		j.wantText("the original", accepted, original, "accept")
		j.wantAnyOrder(original)
		j.wantText("the clean export", agreed, exports["clean"], "accept")
		j.wantText("the rewritten export", agreed, exports["rewritten"], "reject")
		rewritten.decideAll(review.Accepted)
		j.wantText("the rewritten export", rewritten, exports["rewritten"], "accept")
		if _, err := j.pandoc(exports["stormy"], "all"); err != nil {
			t.Errorf("pandoc cannot read the stormy export: %v", err)
		}
	}
	labelled := map[string]opened{"clean": agreed, "accepted": accepted}
	for name, path := range exports {
		if err := j.pythonDocx(path); err != nil && pythonErr == nil {
			t.Errorf("python-docx cannot read the %s export: %v", name, err)
		}
		if !hasOffice {
			continue
		}
		if lines := j.libreOffice(path); lines == nil {
			t.Errorf("LibreOffice cannot open the %s export", name)
		} else if o, isCompared := labelled[name]; isCompared {
			j.wantLabels(name, o, lines)
		}
	}
}
