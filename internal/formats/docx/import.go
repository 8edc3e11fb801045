// Package docx turns a Word file into a text with pins, and any text with pins into a Word file. docs/word.md says what it does.
//
// An import keeps the file itself, and for each paragraph a hash of the XML that an export would write for it.
// An export writes every paragraph afresh, and wherever the hash is the same it copies the file's own bytes instead.
// So what nobody has touched comes back exactly as it came, whether or not we understood it.
package docx

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	mainNamespace   = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
	strictNamespace = "http://purl.oclc.org/ooxml/wordprocessingml/main"
	declareW        = ` xmlns:w="` + mainNamespace + `"`
)

// Imported is the one edit that makes an empty document into a file's.
type Imported struct {
	Text   string
	Pins   []text.Pin
	Report Report
}

// Report says what an import found.
type Report struct {
	Paragraphs  int              `json:"paragraphs"`
	Suggestions int              `json:"suggestions" jsonschema:"made from tracked changes"`
	Comments    int              `json:"comments"`
	Kept        []structure.Kept `json:"kept" jsonschema:"what will be exported as it came, but cannot be shown or edited"`
}

// Reserve is asked for more memory as the work goes on. Its error ends the work.
type Reserve func(bytes int) error

// file is a Word file, with the relationships of its main part.
type file struct {
	*ooxml.Archive
	main    string
	related []ooxml.Relationship
}

func openFile(bytes []byte, afford ooxml.Afford) (f file, err error) {
	f.Archive, err = ooxml.OpenArchive(bytes, afford)
	if err != nil {
		return f, err
	}
	top, err := f.Relationships("")
	i := slices.IndexFunc(top, func(r ooxml.Relationship) bool { return r.Type == "officeDocument" })
	if err != nil || i < 0 || !f.Has(top[i].Target) || !f.Has(contentTypes) {
		return f, cmp.Or(err, errors.New("it is a zip archive, but has no Word document in it"))
	}
	f.main = top[i].Target
	f.related, err = f.Relationships(f.main)
	return f, err
}

// part names the main part's styles, numbering or the like, or is "" if it has none.
func (f file) part(kind string) string {
	for _, r := range f.related {
		if r.Type == kind {
			return r.Target
		}
	}
	return ""
}

type importer struct {
	file
	builder       *structure.Builder
	catalog       *catalogReader
	links         map[string]string // addresses, by the ID of their relationship
	notes         map[[2]string]note
	formats       map[string]string // of the notes' numbers, by their type
	restartsNotes bool              // by its settings
	kept          map[string]int

	markNames bool

	ctx     context.Context
	reserve Reserve
	spare   int // bytes reserved, and not yet used
	again   int // bytes that each export will need too
	refusal error
}

// Import reads a Word file. Its errors are the context's, or problems that a client may be told.
// Where authors are known by their credentials, markNames keeps the names in the file from passing for theirs.
func Import(ctx context.Context, bytes []byte, markNames bool, reserve Reserve) (*Imported, error) {
	im := &importer{
		builder: structure.NewBuilder(), markNames: markNames, ctx: ctx, reserve: reserve,
		links: map[string]string{}, notes: map[[2]string]note{}, formats: map[string]string{"endnote": "lowerRoman"}, kept: map[string]int{},
	}
	imported, err := im.run(bytes)
	switch {
	case im.refusal != nil:
		return nil, im.refusal
	case errors.Is(err, ooxml.ErrTooLarge):
		return nil, problem.New(problem.TooLarge, "this Word file cannot be taken: %v. Split it, or remove its largest pictures", err)
	case err != nil:
		return nil, problem.New(problem.BadRequest, "this is not a Word file that can be read: %v. Open it in Word, and save it as .docx", err)
	}
	return imported, nil
}

// A few bytes of a file make a comment on many characters, so only so many of those get a pin. One takes witnessBytes during the import.
const mostWitnesses, witnessBytes = 200_000, 150

const fromFile = review.FromFile

func (im *importer) author(who revision) text.Author {
	if im.markNames {
		return text.Author{Name: who.author + fromFile}
	}
	return text.Author{Name: who.author}
}

// afford reports whether there is the memory and the time for something, and so whether to go on.
func (im *importer) afford(bytes int) bool {
	im.spare -= bytes
	im.refusal = cmp.Or(im.refusal, im.ctx.Err())
	if im.spare < 0 && im.refusal == nil {
		step := 1<<20 - im.spare
		im.refusal = im.reserve(step)
		im.spare += step
	}
	return im.refusal == nil
}

// affordAgain is for memory that each export will take too, however little the document weighs.
func (im *importer) affordAgain(bytes int) bool {
	im.again += bytes
	return im.afford(bytes)
}

// definitionCopies is how often a definition is in memory at the worst moment of an import.
const definitionCopies = 4

// keep makes a definition, unless its memory is refused. All go through here, since a few bytes of a file can repeat a long one.
func (im *importer) keep(props structure.Props) structure.Def {
	bytes := 0
	for _, value := range props {
		bytes += len(value)
	}
	if !im.afford(definitionCopies * bytes) {
		return 0
	}
	return im.builder.Define(props)
}

func (im *importer) run(bytes []byte) (_ *Imported, err error) {
	im.file, err = openFile(bytes, im.affordAgain)
	if err != nil || !im.afford(2*len(bytes)) {
		return nil, err
	}
	err = cmp.Or(im.readCatalog(), im.readOtherParts())
	if err != nil {
		return nil, err
	}
	comments, err := im.readComments()
	if err != nil {
		return nil, err
	}
	body, err := im.readBody()
	if err != nil || im.refusal != nil {
		return nil, err
	}
	changes := im.build(body.tokens, comments)
	im.catalog.catalog.Sections = im.sectionsOf(body)
	if im.refusal != nil {
		return nil, nil
	}

	catalog := im.catalog.catalog
	catalog.PackageBytes = im.again
	for _, what := range slices.Sorted(maps.Keys(im.kept)) {
		catalog.Kept = append(catalog.Kept, structure.Kept{What: what, Count: im.kept[what]})
	}
	whole := im.builder.Finish(catalog)
	doc := Document{Structure: whole.Open(), Suggestions: changes.suggestions, Comments: comments.threads()}
	body.origin.hadSuggestions = len(doc.Suggestions) > 0
	newExporter(doc, im.file, &body.origin, Internal).hashSources()

	pins := slices.Concat(whole.WithPackage(body.origin.pack(bytes)).Pins, changes.pins())
	witnessed := 0
	for _, comment := range doc.Comments {
		comment.Quote = doc.Structure.Text().Text(comment.From, min(comment.To, comment.From+review.MaxQuote))
		witnesses := comment.Witnesses()
		if witnessed += len(witnesses); witnessed > mostWitnesses {
			witnesses = nil
		}
		if !im.afford(2*len(comment.Quote) + witnessBytes*len(witnesses)) {
			return nil, nil
		}
		pins = append(pins, slices.Insert(comment.Pins(), 2, witnesses...)...)
	}
	return &Imported{whole.Text, pins, Report{len(body.origin.sources), len(doc.Suggestions), len(doc.Comments), catalog.Kept}}, nil
}

// readOtherParts takes what the body needs from them, counts what they hold, and checks all that an export may have to rewrite.
func (im *importer) readOtherParts() error {
	seen := map[string]bool{strings.ToLower(im.part("styles")): true, strings.ToLower(im.part("numbering")): true}
	for _, r := range im.related {
		if r.Type == "hyperlink" {
			im.links[r.ID] = r.Target
		}
		if !slices.Contains(rewrittenParts, r.Type) || seen[strings.ToLower(r.Target)] {
			continue
		}
		seen[strings.ToLower(r.Target)] = true
		if r.Type == "header" || r.Type == "footer" {
			im.kept[r.Type]++
		}
		err := im.Each(r.Target, func(n *ooxml.Node) {
			im.countRevisions(n, "tracked change in a header, footer or note")
			if n.Name == "footnote" || n.Name == "endnote" {
				im.readNote(n)
			}
			if (n.Name == "footnotePr" || n.Name == "endnotePr") && n.Val("numRestart")+n.Val("numStart") != "" {
				im.restartsNotes = true
			}
			if kind, ok := strings.CutSuffix(n.Name, "Pr"); ok && strings.HasSuffix(kind, "note") && n.Val("numFmt") != "" {
				im.formats[strings.Clone(kind)] = strings.Clone(shorten(n.Val("numFmt")))
			}
		})
		if err != nil {
			return err
		}
	}
	// A clean export may read every part's relationships, so their memory must be counted.
	_, charts, err := im.reachable(func(string, ooxml.Relationship) bool { return true })
	for _, part := range append(charts, contentTypes) {
		err = cmp.Or(err, im.Each(part, func(*ooxml.Node) {}))
	}
	return err
}

// A note that was added with changes tracked has its words in insertions of their own.
type note struct {
	agreed   reading
	author   string  // of its first insertion, if it has one
	accepted reading // with that author's changes
}

// A reading is a note's ItemText and ItemReferences.
type reading struct {
	words, references string
	referenceCount    int
}

func readingOf(note *ooxml.Node, author string) reading {
	var references []structure.NoteReference
	for _, f := range referencesIn(note, author) {
		references = append(references, f.NoteReference)
	}
	return reading{strings.Clone(strings.TrimSpace(wordsOf(note, only(author)))), structure.EncodeReferences(references), len(references)}
}

func (r reading) bytes() int { return len(r.words) + len(r.references) }

func (im *importer) readNote(holder *ooxml.Node) {
	read := note{agreed: readingOf(holder, "")}
	holder.Walk(func(n *ooxml.Node) bool {
		if read.author == "" && isInsertion(n.Name) {
			read.author = authorOf(n)
			read.accepted = readingOf(holder, read.author)
		}
		return read.author == ""
	})
	if im.afford(tokenBytes + 2*read.agreed.bytes() + 2*read.accepted.bytes()) {
		im.notes[[2]string{strings.Clone(holder.Name), strings.Clone(holder.Attr("id"))}] = read
	}
}

func (im *importer) countRevisions(n *ooxml.Node, what string) {
	n.Walk(func(n *ooxml.Node) bool {
		if isInsertion(n.Name) || isDeletion(n.Name) {
			im.kept[what]++
		}
		return true
	})
}

func isInsertion(name string) bool { return name == "ins" || name == "moveTo" || name == "cellIns" }
func isDeletion(name string) bool  { return name == "del" || name == "moveFrom" || name == "cellDel" }

func nobody(string) bool    { return false }
func everybody(string) bool { return true }

// only accepts nobody if it is given "", since every change has an author.
func only(author string) func(string) bool { return func(other string) bool { return other == author } }

// wordsOf is the text of a note, a comment or an object, with the tracked changes of some authors accepted, and the others' rejected.
func wordsOf(holder *ooxml.Node, accepts func(author string) bool) string {
	var b strings.Builder
	holder.Walk(func(n *ooxml.Node) bool {
		words, goesOn := shownBy(n, b.Len() == 0, accepts)
		b.WriteString(words)
		return goesOn
	})
	return b.String()
}

// shownBy gives what one node adds to such a text, and whether those within it may add more.
func shownBy(n *ooxml.Node, atStart bool, accepts func(author string) bool) (words string, goesOn bool) {
	switch {
	case n.Name == "br" || n.Name == "p" && !atStart:
		words = "\n"
	case n.Name != "" && n.Local() == "t":
		words = n.Text()
	case isInsertion(n.Name) || isDeletion(n.Name):
		return "", isInsertion(n.Name) == accepts(authorOf(n))
	default:
		words = charactersOf(n)
	}
	return words, charactersOf(n) == "" && n.Name != "pPr" && n.Name != "rPr" && !strings.HasSuffix(n.Name, ":Fallback")
}

var lineEndsToSpaces = strings.NewReplacer("\r\n", " ", "\n", " ", "\r", " ")

// charactersOf is what an element within a run stands for in the text, if anything.
func charactersOf(n *ooxml.Node) string {
	switch n.Name {
	case "t", "delText":
		s := n.Text()
		if strings.ContainsAny(s, "\r\n") {
			return lineEndsToSpaces.Replace(s)
		}
		return s
	case "tab":
		return "\t"
	case "cr":
		return "\v"
	case "br":
		if kind := n.Attr("type"); kind == "" || kind == "textWrapping" {
			return "\v"
		}
	case "noBreakHyphen":
		return "\u2011"
	case "softHyphen":
		return "\u00ad"
	case "mc:AlternateContent": // Word writes an emoji as a symbol, with its text to fall back on.
		if !hasWords(n.Child("mc:Choice")) {
			return charactersOf(cmp.Or(n.Child("mc:Fallback").Child("t"), &ooxml.Node{}))
		}
	}
	return ""
}

func checkRoot(root *ooxml.Node, prefix string) (namespace string, err error) {
	for name, value := range root.Attrs() {
		if name == strings.TrimSuffix("xmlns:"+prefix, ":") {
			namespace = value
		}
	}
	if root.Name != "document" || namespace != mainNamespace && namespace != strictNamespace {
		return "", fmt.Errorf("its main part is not a Word document, but %.40q", root.Name)
	}
	return namespace, nil
}
