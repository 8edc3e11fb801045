package reading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Imported is the one edit that makes an empty document into a file's.
type Imported struct {
	Text   string
	Pins   []text.Pin
	Values *text.Values
	Report Report
}

// Report says what an import found.
type Report struct {
	Paragraphs  int            `json:"paragraphs"`
	Suggestions int            `json:"suggestions" jsonschema:"made from tracked changes"`
	Comments    int            `json:"comments"`
	Hidden      int            `json:"hidden" jsonschema:"the stretches of words that Word would not show. They are objects, and not in the text"`
	Kept        []catalog.Kept `json:"kept" jsonschema:"what will be exported as it came, but cannot be shown or edited"`
}

// Reserve is asked for more memory as the work goes on. Its error ends the work.
type Reserve func(bytes int) error

type importer struct {
	wordfile.File
	plan          *sheet.Plan
	builder       *vocab.Builder
	catalog       *wordfile.CatalogReader
	links         map[string]string // addresses, by the ID of their relationship
	notes         map[[2]string]*wordfile.Part
	headers       []header
	stores        map[string]*ooxml.Node // their roots, by their IDs; nil until a control is bound to one
	formats       map[string]string      // of the notes' numbers, by their type
	restartsNotes bool                   // by its settings
	kept          map[string]int
	authors       map[string]bool // of the tracked changes
	exported      map[string]bool // those of them with a change that an export has numbered
	lastOwnTie    int             // its number, or 0: see OwnTie
	lastRevision  int             // the greatest ID of a tracked change, wherever it lies

	markNames       bool
	formsAreObjects bool // see Options

	ctx     context.Context
	reserve Reserve
	spare   int // bytes reserved, and not yet used
	again   int // bytes that each export will need too
	refusal error
}

// Options say how a file is read.
type Options struct {
	// MarkNames keeps the names in the file from passing for those of authors who are known by their credentials.
	MarkNames bool
	// FormsAreObjects keeps words that the file has in several forms as an object, as release 0.3 did.
	FormsAreObjects bool
}

// A hasher records in a new import's origin how an export would write each paragraph.
type hasher func(context.Context, *sheet.Sheet, []*review.Suggestion, []*review.Comment, wordfile.File, *wordfile.Origin)

// ImportFile reads a Word file. Its errors are the context's, or problems that a client may be told.
func ImportFile(ctx context.Context, bytes []byte, o Options, reserve Reserve, hash hasher) (*Imported, error) {
	im := newImporter(ctx, o, reserve)
	imported, err := im.run(bytes, hash)
	if err = im.explain(err); err != nil {
		return nil, err
	}
	return imported, nil
}

func newImporter(ctx context.Context, o Options, reserve Reserve) *importer {
	plan := sheet.NewPlan(sheet.Empty(), review.ImportID, 0)
	return &importer{
		plan: plan, builder: vocab.NewBuilder(plan, ""), ctx: ctx, reserve: reserve, authors: map[string]bool{}, exported: map[string]bool{},
		links: map[string]string{}, notes: map[[2]string]*wordfile.Part{}, formats: map[string]string{"endnote": "lowerRoman"}, kept: map[string]int{},
		markNames: o.MarkNames, formsAreObjects: o.FormsAreObjects,
	}
}

// explain gives the error that a client is told.
func (im *importer) explain(err error) error {
	switch {
	case im.refusal != nil:
		return im.refusal
	case errors.Is(err, ooxml.ErrTooLarge):
		return problem.New(problem.TooLarge, "this Word file cannot be taken: %v. Split it, or remove its largest pictures", err)
	case err != nil:
		return problem.New(problem.BadRequest, "this is not a Word file that can be read: %v. Open it in Word, and save it as .docx", err)
	}
	return nil
}

const FromFile = review.FromFile

func (im *importer) author(who wordfile.Revision) text.Author {
	return AuthorOf(who.Author, im.markNames)
}

func AuthorOf(name string, isMarked bool) text.Author {
	if isMarked {
		name += FromFile
	}
	return text.Author{Name: name}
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

// DefinitionCopies is how often a definition is in memory at the worst moment of an import.
const DefinitionCopies = 4

// keep makes a definition, unless its memory is refused. All go through here, since a few bytes of a file can repeat a long one.
func (im *importer) keep(props property.Props) property.Def {
	if !im.affordCopies(props) {
		return 0
	}
	return im.builder.Define(props)
}

func (im *importer) affordCopies(props property.Props) bool {
	bytes := 0
	for _, value := range props {
		bytes += len(value)
	}
	return im.afford(DefinitionCopies * bytes)
}

func (im *importer) read(bytes []byte) (body *bodyReader, comments *importedComments, err error) {
	im.File, err = wordfile.OpenFile(bytes, im.affordAgain)
	if err != nil || !im.afford(2*len(bytes)) {
		return nil, nil, err
	}
	if err = cmp.Or(im.readCatalog(), im.readOtherParts()); err != nil {
		return nil, nil, err
	}
	if comments, err = im.readComments(); err != nil {
		return nil, nil, err
	}
	body, err = im.readBody()
	return body, comments, err
}

func (im *importer) run(bytes []byte, hash hasher) (*Imported, error) {
	body, comments, err := im.read(bytes)
	if err != nil || im.refusal != nil {
		return nil, err
	}
	body.tokens = withHiddenFolded(body.tokens)
	changes := im.build(body.tokens, comments)
	defined := im.catalog.Catalog
	defined.Sections, defined.PackageBytes = im.sectionsOf(body), im.again
	for _, what := range slices.Sorted(maps.Keys(im.kept)) {
		if im.kept[what] > 0 {
			defined.Kept = append(defined.Kept, catalog.Kept{What: what, Count: im.kept[what]})
		}
	}
	if im.refusal != nil {
		return nil, nil
	}
	vocab.AddCatalog(im.plan, "", defined)
	read.NameAutoNumbers(im.plan) // The targets' labels depend on those.
	recordRepeats(im.plan, read.RecordTargets(im.plan))
	im.plan.SetValue(AllRecordedKey, "1")
	changes.judgeNumbers(body)
	changes.recordCitations()

	suggestions, threads := changes.suggestions, comments.threads()
	body.origin.LastRevision = max(body.origin.LastRevision, im.lastRevision)
	body.origin.HadSuggestions = len(suggestions) > 0
	hash(im.ctx, im.plan.Sheet, suggestions, threads, im.File, &body.origin)
	vocab.SetPackage(im.plan, "", body.origin.Pack(bytes))

	edit := im.plan.Emit(text.Editing)
	pins := slices.Concat(edit.Pins, changes.pins(), im.commentPins(threads))
	if !im.afford(0) {
		return nil, nil
	}
	report := Report{len(body.origin.Sources), len(suggestions), len(threads), changes.hidden, defined.Kept}
	return &Imported{changes.text, pins, edit.Values, report}, nil
}

func (im *importer) commentPins(comments []*review.Comment) (pins []text.Pin) {
	for _, comment := range comments {
		comment.Quote = im.plan.Text(comment.From, min(comment.To, comment.From+review.MaxQuote))
		if !im.afford(2 * len(comment.Quote)) {
			return nil
		}
		pins = append(pins, comment.Pins()...)
	}
	return pins
}

// readOtherParts takes what the body needs from them, counts what they hold, and checks all that an export may have to rewrite.
func (im *importer) readOtherParts() error {
	seen := map[string]bool{strings.ToLower(im.Part("styles")): true, strings.ToLower(im.Part("numbering")): true}
	for _, r := range im.Related {
		if r.Type == "hyperlink" {
			im.links[r.ID] = r.Target
		}
		if !slices.Contains(wordfile.RewrittenParts, r.Type) || seen[strings.ToLower(r.Target)] {
			continue
		}
		seen[strings.ToLower(r.Target)] = true
		isHeader, trackedBefore := r.Type == vocab.Header || r.Type == vocab.Footer, im.kept[TrackedInParts]
		im.kept[r.Type] += markup.OneIf(isHeader)
		hasFields := false
		err := im.Each(r.Target, func(n *ooxml.Node) {
			hasFields = hasFields || isHeader && MayHaveFields(n.Raw)
			im.countRevisions(n, TrackedInParts)
			if n.Name == "footnote" || n.Name == "endnote" {
				im.readNote(n)
			}
			if (n.Name == "footnotePr" || n.Name == "endnotePr") && n.Val("numRestart")+n.Val("numStart") != "" {
				im.restartsNotes = true
			}
			if kind, ok := strings.CutSuffix(n.Name, "Pr"); ok && strings.HasSuffix(kind, "note") && n.Val("numFmt") != "" {
				im.formats[strings.Clone(kind)] = strings.Clone(wordfile.Shorten(n.Val("numFmt")))
			}
		})
		if isTracked := im.kept[TrackedInParts] > trackedBefore; err == nil && isHeader && (isTracked || hasFields) {
			err = im.readHeader(r, isTracked)
		}
		if err != nil {
			return err
		}
	}
	// A clean export may read every part's relationships, so their memory must be counted.
	_, charts, err := im.Reachable(func(string, ooxml.Relationship) bool { return true })
	for _, part := range append(charts, markup.ContentTypes) {
		err = cmp.Or(err, im.Each(part, func(*ooxml.Node) {}))
	}
	return err
}

func (im *importer) countRevisions(n *ooxml.Node, what string) {
	n.Walk(func(n *ooxml.Node) bool {
		if story.IsInsertion(n.Name) || story.IsDeletion(n.Name) || IsFormatChange(n.Name) {
			im.kept[what]++
			im.noteAuthor(n, story.RevisionOf(n).Author)
		}
		return true
	})
}

func (im *importer) noteAuthor(change *ooxml.Node, name string) {
	im.authors[name] = true
	id, _ := change.Int("id")
	if im.lastRevision = max(im.lastRevision, id); wordfile.FirstRevision < id && id < wordfile.FirstRevision+wordfile.MostRevisions {
		im.exported[name] = true
	}
}

func IsFormatChange(name string) bool {
	return strings.HasSuffix(name, "Change") && !strings.Contains(name, ":") || name == "cellMerge"
}

func checkRoot(root *ooxml.Node, prefix string) (namespace string, err error) {
	for name, value := range root.Attrs() {
		if name == strings.TrimSuffix("xmlns:"+prefix, ":") {
			namespace = value
		}
	}
	if root.Name != "document" || namespace != markup.MainNamespace && namespace != markup.StrictNamespace {
		return "", fmt.Errorf("its main part is not a Word document, but %.40q", root.Name)
	}
	return namespace, nil
}
