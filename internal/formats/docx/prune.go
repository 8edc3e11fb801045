package docx

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// The imported file is kept whole, so it still has the notes, pictures and links of text that has been deleted, and any internal comments.
// A pruner reads all that an export writes, and then leaves out whatever none of that refers to. It knows only XML, and nothing of how that was made.

var (
	// namedParts are the kinds that count only where some element names them. Others, such as the styles, count by being there.
	namedParts = setOf(`image hdphoto hyperlink chart chartEx diagramData diagramLayout diagramQuickStyle diagramColors diagramDrawing
		oleObject package control aFChunk subDocument audio video media model3d header footer`)
	// commentCompanions say more about comments and their authors, or may picture them. Word does without them, so they stay behind if any comment does.
	commentCompanions = setOf("commentsIds commentsExtensible people documenttasks thumbnail")
	// macros are in no export, since Word refuses a .docx that has them.
	macros = setOf("vbaProject keyMapCustomizations attachedToolbars")

	commentAnchors = setOf("commentRangeStart commentRangeEnd commentReference")
)

type pruner struct {
	file
	keepsAll bool            // it is for the firm's own copy
	withheld map[string]bool // the IDs of comments

	named    map[string]map[string]bool // for each part that it has read: whether each relationship has been named
	notes    map[[2]string]bool         // those that have been referred to, by kind and ID
	bindings map[string]int             // how many of the body's controls are bound to each store of custom XML
	stale    map[string]bool            // the parts of the stores that hold words which the body no longer has
	lostNote bool                       // one has been left out
	err      error
}

func newPruner(f file, withheld map[string]bool, keepsAll bool) *pruner {
	return &pruner{
		file: f, keepsAll: keepsAll, withheld: withheld,
		named: map[string]map[string]bool{}, notes: map[[2]string]bool{}, bindings: map[string]int{}, stale: map[string]bool{},
	}
}

// begin says that all which is written of a part will pass through here.
func (p *pruner) begin(part string) (named map[string]bool) {
	if p.named[part] == nil {
		related, err := p.Relationships(part)
		p.named[part], p.err = map[string]bool{}, cmp.Or(p.err, err)
		for _, r := range related {
			p.named[part][r.ID] = false
		}
	}
	return p.named[part]
}

// pass returns what to write for some XML of a part, and notes what that refers to.
func (p *pruner) pass(part, xml string) string {
	if p.keepsAll {
		return xml
	}
	xml = p.withoutAnchors(xml)
	named := p.begin(part)
	for n := range ooxml.StartTags(xml) {
		switch name := n.Local(); name {
		case "footnoteReference", "endnoteReference":
			p.noteReference(strings.TrimSuffix(name, "Reference"), n)
		case "dataBinding":
			p.bindings[storeOf(n)]++
		default:
			noteNames(named, n)
		}
	}
	return xml
}

func (p *pruner) noteReference(kind string, n *ooxml.Node) {
	p.notes[[2]string{strings.Clone(kind), strings.Clone(n.Attr("id"))}] = true
}

func (p *pruner) withoutAnchors(xml string) string {
	if len(p.withheld) == 0 || !strings.Contains(xml, "commentR") {
		return xml
	}
	var kept strings.Builder
	ooxml.Parse(xml).Walk(func(n *ooxml.Node) bool {
		if !commentAnchors[n.Local()] || !p.withheld[n.Attr("id")] {
			return true
		}
		before, after, _ := strings.Cut(xml, n.Raw)
		kept.WriteString(before)
		xml = after
		return false
	})
	return kept.String() + xml
}

// keeps reports whether one of a part's relationships goes out.
func (p *pruner) keeps(part string, r ooxml.Relationship) bool {
	isInk := r.Type == "customXml" && path.Base(path.Dir(r.Target)) == "ink"
	switch named, wasRead := p.named[part]; {
	case macros[r.Type]:
		return false
	case p.keepsAll || !wasRead:
		return true
	case namedParts[r.Type] || isInk:
		return named[r.ID]
	case r.Type == "thumbnail" && p.lostNote: // It may picture that note.
		return false
	case commentCompanions[r.Type]:
		return len(p.withheld) == 0
	}
	return !p.stale[r.Target]
}

// finish is for after the main part and the comments. It prunes the others, and returns the names of those dropped, as the content types give them.
func (p *pruner) finish(out *ooxml.Copy, renumbered staleNotes, withCopies func(rewriter) rewriter) (dropped map[string]bool) {
	p.begin("")
	p.findStaleStores()
	p.findSeparators()
	for _, r := range p.related {
		switch {
		case r.Type == "footnotes" || r.Type == "endnotes":
			p.writeNotes(out, r.Target, renumbered, withCopies)
		case (r.Type == "header" || r.Type == "footer") && p.keeps(p.main, r):
			p.err = cmp.Or(p.err, out.Amend(r.Target, ooxml.Change{Child: func(n *ooxml.Node) string { return p.withoutAnchors(n.Raw) }}))
		}
	}
	p.writeRelationships(out)
	return p.dropUnreached(out)
}

func (p *pruner) writeNotes(out *ooxml.Copy, part string, renumbered staleNotes, withCopies func(rewriter) rewriter) {
	p.begin(part)
	err := out.Amend(part, ooxml.Change{Child: withCopies(func(n *ooxml.Node) string {
		if p.isLeftOver(n) {
			p.lostNote = true
			return ""
		}
		return p.pass(part, renumbered.updated(n))
	})})
	p.err = cmp.Or(p.err, err)
}

// findSeparators is for the notes that the settings name, which need not have a type.
func (p *pruner) findSeparators() {
	p.err = cmp.Or(p.err, p.Each(p.part("settings"), func(setting *ooxml.Node) {
		for n := range setting.Children() {
			if isNote(n) {
				p.noteReference(n.Name, n)
			}
		}
	}))
}

func isNote(n *ooxml.Node) bool { return n.Name == "footnote" || n.Name == "endnote" }

func (p *pruner) isLeftOver(n *ooxml.Node) bool {
	return !p.keepsAll && isNote(n) && !isSeparator(n) && !p.notes[[2]string{n.Name, n.Attr("id")}]
}

// writeRelationships leaves the main part's to writeIndexes.
func (p *pruner) writeRelationships(out *ooxml.Copy) {
	for _, part := range slices.Sorted(maps.Keys(p.named)) {
		p.err = cmp.Or(p.err, p.nameDrawings(part, p.named[part]))
		if part != p.main {
			goes := func(n *ooxml.Node) bool { return !p.keeps(part, ooxml.RelationshipOf(part, n)) }
			p.err = cmp.Or(p.err, out.Amend(ooxml.RelationshipsOf(part), without(goes, "")))
		}
	}
}

func (p *pruner) dropUnreached(out *ooxml.Copy) (dropped map[string]bool) {
	before, _, err := p.reachable(func(string, ooxml.Relationship) bool { return true })
	after, _, _ := p.reachable(p.keeps) // It reads no part that the first did not.
	p.err, dropped = cmp.Or(p.err, err), map[string]bool{}
	for name := range before {
		if !after[name] {
			out.Drop(name)
			out.Drop(ooxml.RelationshipsOf(name))
			dropped["/"+name], dropped["/"+ooxml.RelationshipsOf(name)] = true, true
		}
	}
	return dropped
}

// storeOf is "" for a binding that names none, and so may be to any.
func storeOf(binding *ooxml.Node) string {
	return strings.Clone(strings.ToUpper(binding.Attr("storeItemID")))
}

// findStaleStores finds those that have lost a binding. A control's words are in its store too, after it has been deleted or changed.
func (p *pruner) findStaleStores() {
	if p.keepsAll || p.part("customXml") == "" {
		return
	}
	imported, err := p.importedBindings()
	p.err = cmp.Or(p.err, err)
	hasLost := func(store string) bool { return p.bindings[store] < imported[store] }
	for _, r := range p.related {
		if r.Type == "customXml" && len(imported) > 0 {
			p.stale[r.Target] = hasLost("") || hasLost(p.idOfStore(r.Target))
		}
	}
}

func (p *pruner) importedBindings() (counts map[string]int, err error) {
	part, err := p.Open(p.main)
	counts, tags := map[string]int{}, bufio.NewReader(part)
	for err == nil || err == bufio.ErrBufferFull {
		var tag []byte
		if tag, err = tags.ReadSlice('<'); !bytes.Contains(tag, []byte("dataBinding")) {
			continue
		}
		for n := range ooxml.StartTags("<" + string(tag)) {
			if n.Local() == "dataBinding" {
				counts[storeOf(n)]++
			}
		}
	}
	if err == io.EOF {
		err = nil
	}
	return counts, err
}

// idOfStore is "" if that cannot be read, and then no binding names the store either.
func (p *pruner) idOfStore(part string) string {
	related, _ := p.Relationships(part)
	for _, r := range related {
		if properties, err := p.Stream(r.Target); err == nil && r.Type == "customXmlProps" {
			_, root := properties.Root()
			return strings.ToUpper(root.Attr("itemID"))
		}
	}
	return ""
}
