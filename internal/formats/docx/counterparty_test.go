package docx

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A counterparty edits a file's XML as Word would, and knows nothing of sheets.
type counterparty struct {
	*rand.Rand
	parts map[string]string
	count int
}

const notesPart = "word/footnotes.xml"

func counterpartyWith(t testing.TB, file []byte, r *rand.Rand) *counterparty {
	return &counterparty{r, partsOf(t, file), 1000 * (1 + r.IntN(100_000))}
}

func (c *counterparty) file() []byte {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	for _, name := range slices.Sorted(maps.Keys(c.parts)) {
		w, _ := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
		io.WriteString(w, c.parts[name])
	}
	z.Close()
	return file.Bytes()
}

func (c *counterparty) word() string {
	c.count++
	return fmt.Sprint("their", c.count)
}

func (c *counterparty) attributes() string {
	c.count++
	return fmt.Sprintf(` w:id="%d" w:author="Opposing" w:date="2027-02-01T10:%02d:00Z"`, c.count, c.count/8%60)
}

// change replaces one element of a part, chosen among those that fit and that lie in no deletion, object or field's code.
func (c *counterparty) change(part string, fits func(n, parent *ooxml.Node) bool, replace func(n, parent *ooxml.Node) string) {
	type place struct {
		n, parent *ooxml.Node
		at        int
	}
	var places []place
	var visit func(n, parent *ooxml.Node, at int)
	visit = func(n, parent *ooxml.Node, at int) {
		if parent != nil && fits(n, parent) {
			places = append(places, place{n, parent, at})
		}
		isTracked := strings.Contains(markup.ElementsOf(n.Child("trPr"), nil).String()+markup.ElementsOf(n.Child("tcPr"), nil).String(), "author=")
		if at += len(n.Tag); n.Name == "r" || story.IsDeletion(n.Name) || isTracked || strings.Contains(n.Name, ":") {
			return
		}
		for child := range n.Children() {
			visit(child, n, at)
			at += len(child.Raw)
		}
	}
	if visit(ooxml.Parse(c.parts[part]), nil, 0); len(places) > 0 {
		p := pick(c.Rand, places...)
		c.parts[part] = c.parts[part][:p.at] + replace(p.n, p.parent) + c.parts[part][p.at+len(p.n.Raw):]
	}
}

func runOf(rPr *ooxml.Node, element, words string) string {
	if words == "" {
		return ""
	}
	return "<w:r>" + wrapped("rPr", writing.Untracked(rPr)) + string(writing.AppendElement(nil, element, words)) + "</w:r>"
}

var (
	hasLetters  = regexp.MustCompile(`\pL{3}`)
	isIntricate = regexp.MustCompile(`author=|fldChar|instrText|fldSimple|sectPr|bookmark|comment|perm|<w:(sdt|hyperlink|drawing|pict|object|smartTag|customXml|vMerge|ruby)|<m:`)
)

func isPlainRun(n, parent *ooxml.Node) bool {
	return n.Name == "r" && (parent.Name == "p" || parent.Name == "ins") && len(markup.ElementsOf(n, nil).Nodes) == 1+oneIf(n.Child("rPr") != nil) &&
		hasLetters.MatchString(n.Child("t").Text()) && !strings.Contains(n.Raw, "vanish") && !strings.Contains(n.Raw, "Change")
}

// reword changes a word or two of a part.
func (c *counterparty) reword(part string, tracks bool) {
	c.change(part, isPlainRun, func(n, parent *ooxml.Node) string {
		rPr, words := n.Child("rPr"), strings.SplitAfter(n.Child("t").Text(), " ")
		from := c.IntN(len(words))
		to := min(len(words), from+c.IntN(3))
		old, middle := strings.Join(words[from:to], ""), runOf(rPr, "w:t", pick(c.Rand, c.word()+" ", c.word()+" the ", ""))
		if tracks && parent.Name == "ins" {
			middle = ""
		}
		if tracks && middle != "" {
			middle = "<w:ins" + c.attributes() + ">" + middle + "</w:ins>"
		}
		if tracks && old != "" {
			middle = "<w:del" + c.attributes() + ">" + runOf(rPr, "w:delText", old) + "</w:del>" + middle
		}
		return runOf(rPr, "w:t", strings.Join(words[:from], "")) + middle + runOf(rPr, "w:t", strings.Join(words[to:], ""))
	})
}

// track marks all the runs, paragraphs and rows of an element as inserted or deleted.
func (c *counterparty) track(n *ooxml.Node, name string) string {
	var content strings.Builder
	for child := range n.Children() {
		if child.Name != "pPr" && child.Name != "trPr" && child.Name != "tblPrEx" {
			content.WriteString(c.track(child, name))
		}
	}
	mark := "<w:" + name + strings.Split(c.attributes(), " w:date")[0]
	switch n.Name {
	case "r":
		raw := n.Raw
		if name == "del" {
			raw = strings.NewReplacer("<w:t>", "<w:delText>", "<w:t ", "<w:delText ", "</w:t>", "</w:delText>").Replace(raw)
		}
		return mark + ">" + raw + "</w:" + name + ">"
	case "p":
		pPr := markup.ElementsOf(n.Child("pPr"), markup.ParagraphOrder)
		pPr.Set("rPr", wrapped("rPr", mark+"/>"))
		return "<w:p>" + wrapped("pPr", pPr.String()) + content.String() + "</w:p>"
	case "tr":
		return "<w:tr><w:trPr>" + markup.ElementsOf(n.Child("trPr"), nil).String() + mark + "/></w:trPr>" + content.String() + "</w:tr>"
	case "tc", "tbl":
		return n.Open() + content.String() + n.Close()
	}
	return n.Raw
}

// edit makes one change of any sort, with tracking on or off.
func (c *counterparty) edit() {
	tracks := c.IntN(2) == 0
	added := func(xml string) string {
		if tracks {
			return c.track(ooxml.Scan(xml, "w:").Next(), "ins")
		}
		return xml
	}
	removed := func(n, _ *ooxml.Node) string {
		if tracks {
			return c.track(n, "del")
		}
		return ""
	}
	isPlain := func(name string, mustHaveNext bool) func(n, _ *ooxml.Node) bool {
		return func(n, _ *ooxml.Node) bool {
			return n.Name == name && !isIntricate.MatchString(n.Raw) && (!mustHaveNext || n.Next() != nil && n.Next().Name == name)
		}
	}
	paragraph := func(pPr *ooxml.Node) string {
		return "<w:p>" + wrapped("pPr", writing.Untracked(pPr)) + runOf(nil, "w:t", c.word()+" and "+c.word()) + "</w:p>"
	}
	switch c.IntN(17) {
	case 0:
		c.change(mainPart, isPlain("p", false), func(n, _ *ooxml.Node) string { return n.Raw + added(paragraph(n.Child("pPr"))) })
	case 1:
		c.change(mainPart, isPlain("p", true), removed)
	case 2:
		c.change(mainPart, isPlain("tr", false), func(n, _ *ooxml.Node) string {
			cells := wrapped("trPr", writing.Untracked(n.Child("trPr")))
			for cell := range n.Children() {
				if cell.Name == "tc" {
					cells += "<w:tc>" + wrapped("tcPr", writing.Untracked(cell.Child("tcPr"))) + paragraph(nil) + "</w:tc>"
				}
			}
			return added("<w:tr>"+cells+"</w:tr>") + n.Raw
		})
	case 3:
		c.change(mainPart, isPlain("tr", true), removed)
	case 4:
		c.reword(notesPart, tracks)
	case 5:
		headers := slices.DeleteFunc(slices.Sorted(maps.Keys(c.parts)), func(name string) bool { return !headerName.MatchString(name) })
		c.reword(pick(c.Rand, append(headers, mainPart)...), tracks)
	case 6:
		c.change(mainPart, isPlainRun, func(n, _ *ooxml.Node) string {
			return runOf(ooxml.Parse(pick(c.Rand, "<w:vanish/>", "<w:b/>", `<w:color w:val="FFFFFF"/>`)), "w:t", n.Child("t").Text())
		})
	case 7:
		hasNotes := func(n, parent *ooxml.Node) bool {
			return c.parts[notesPart] != "" && parent.Name == "p" && isPlainRun(n, parent)
		}
		c.change(mainPart, hasNotes, func(n, _ *ooxml.Node) string {
			words := paragraph(nil)
			id := c.count
			c.parts[notesPart] = strings.Replace(c.parts[notesPart], "</w:footnotes>", fmt.Sprintf(`<w:footnote w:id="%d">%s</w:footnote></w:footnotes>`, id, words), 1)
			return n.Raw + added(fmt.Sprintf(`<w:r><w:footnoteReference w:id="%d"/></w:r>`, id))
		})
	case 8, 9:
		isOfWords := func(n, parent *ooxml.Node) bool {
			isMarked := strings.Contains(markup.ElementsOf(parent.Child("pPr"), nil).String(), "author=")
			return (n.Name == "ins" || n.Name == "del") && parent.Name == "p" && !isMarked && !isIntricate.MatchString(n.Raw[len(n.Tag):])
		}
		c.change(mainPart, isOfWords, func(n, _ *ooxml.Node) string {
			return story.Decide(n, func(int, *ooxml.Node) story.Verdict { return pick(c.Rand, story.Accepted, story.Rejected) })
		})
	case 10:
		isInBody := func(n, parent *ooxml.Node) bool { return parent.Name == "body" && isPlain("p", true)(n, parent) }
		c.change(mainPart, isInBody, func(n, _ *ooxml.Node) string {
			return n.Raw + added(`<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/></w:tblGrid><w:tr><w:tc>`+paragraph(nil)+"</w:tc></w:tr></w:tbl>")
		})
	default:
		c.reword(mainPart, tracks)
	}
}

// decideAll accepts or rejects all the changes of an author.
func (c *counterparty) decideAll(author string, verdict story.Verdict) {
	for name, part := range c.parts {
		if name != mainPart && name != notesPart && !headerName.MatchString(name) {
			continue
		}
		for _, root := range markup.ElementsOf(ooxml.Parse(part), nil).Nodes {
			c.parts[name] = markup.XMLHeader + story.Decide(root, func(_ int, n *ooxml.Node) story.Verdict {
				if n.Attr("author") == author {
					return verdict
				}
				return story.Pending
			})
		}
	}
}

var headerName = regexp.MustCompile(`^word/(header|footer)\w*\.xml$`)

// A resolver says what a file reads once some authors' changes are accepted, and all others rejected. It shares no code with the product.
type resolver struct {
	accepts func(author string) bool
	notes   map[string]*tree
	out     strings.Builder
}

type tree struct {
	XMLName  xml.Name
	Attrs    []xml.Attr `xml:",any,attr"`
	Words    string     `xml:",chardata"`
	Children []*tree    `xml:",any"`
}

func treeOf(part string) (root *tree) {
	_ = xml.Unmarshal([]byte(part), &root) // A part that is not there has none.
	return root
}

func (e *tree) attr(name string) string {
	for _, a := range e.Attrs {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

func (e *tree) child(path ...string) *tree {
	for _, name := range path {
		i := slices.IndexFunc(e.Children, func(c *tree) bool { return c.XMLName.Local == name })
		if i < 0 {
			return &tree{}
		}
		e = e.Children[i]
	}
	return e
}

// resolved has each note in brackets at its mark, each cell ended by |, each row by ‖, and then the words of the headers.
func resolved(t testing.TB, file []byte, accepts func(author string) bool) string {
	parts, r := partsOf(t, file), &resolver{accepts: accepts}
	body := r.bodyOf(parts)
	var headers []string
	for name, part := range parts {
		if headerName.MatchString(name) {
			headers = append(headers, r.wordsOf(treeOf(part)))
		}
	}
	slices.Sort(headers)
	// Word needs a paragraph behind a table and in an empty file, whatever is decided.
	return strings.NewReplacer("‖\n|", "‖|", "‖\n§", "‖§").Replace(cmp.Or(body, "\n")+"§") + strings.TrimPrefix(strings.Join(slices.Compact(headers), "§"), "§")
}

func (r *resolver) bodyOf(parts map[string]string) string {
	r.notes = map[string]*tree{}
	for _, kind := range []string{"footnote", "endnote"} {
		if root := treeOf(parts["word/"+kind+"s.xml"]); root != nil {
			for _, note := range root.Children {
				r.notes[kind+"Reference"+note.attr("id")] = note
			}
		}
	}
	r.write(treeOf(parts[mainPart]))
	return r.out.String()
}

func (r *resolver) wordsOf(part *tree) string {
	within := &resolver{accepts: r.accepts}
	within.write(part)
	return strings.TrimSpace(within.out.String())
}

func (r *resolver) takesAway(e *tree) bool {
	switch e.XMLName.Local {
	case "ins", "moveTo", "cellIns":
		return !r.accepts(e.attr("author"))
	case "del", "moveFrom", "cellDel":
		return r.accepts(e.attr("author"))
	}
	return false
}

func (r *resolver) write(e *tree) {
	name := e.XMLName.Local
	vanish := e.child("rPr", "vanish")
	isHidden := vanish.XMLName.Local != "" && vanish.attr("val") != "0" && vanish.attr("val") != "false"
	switch {
	case r.takesAway(e), strings.HasSuffix(name, "Pr"), name == "Fallback", name == "r" && isHidden:
		return
	case (name == "tr" || name == "tc") && slices.ContainsFunc(e.child(name+"Pr").Children, r.takesAway):
		return
	case name == "t" || name == "delText":
		r.out.WriteString(e.Words)
	case r.notes[name+e.attr("id")] != nil:
		r.out.WriteString("[" + r.wordsOf(r.notes[name+e.attr("id")]) + "]")
	}
	for _, child := range e.Children {
		r.write(child)
	}
	if name != "p" || !slices.ContainsFunc(e.child("pPr", "rPr").Children, r.takesAway) {
		r.out.WriteString(map[string]string{"p": "\n", "tc": "|", "tr": "‖", "tab": "\t", "br": "\n"}[name])
	}
}
