package survey

import (
	"cmp"
	"net/url"
	"regexp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

var unseen = setOf("proofErr lastRenderedPageBreak commentReference annotationRef t delText delInstrText")

// isMarkup is true of what has no place on the page.
func isMarkup(n *ooxml.Node) bool {
	return n.Name == "" || unseen[n.Name] || strings.HasSuffix(n.Name, "Pr") || strings.HasSuffix(n.Name, "Start") || strings.HasSuffix(n.Name, "End")
}

// inline reads what a paragraph holds, or a run, or anything between those.
func (r *reader) inline(holder *ooxml.Node, p place) {
	for n := range holder.Children() {
		switch name, inner := n.Name, p; {
		case story.Characters(n) != "":
			r.write(story.Characters(n), p)
		case story.IsDeletion(name):
			r.noteStruck(n, p)
		case isMarkup(n):
		case name == "r":
			r.run(n, p)
		case story.IsInsertion(name):
			inner.track(n)
			r.inline(n, inner)
		case name == "smartTag" || name == "customXml" || name == "ruby" || name == "rubyBase":
			r.inline(n, p)
		case name == "rt":
			inner.isUnread = true
			r.inline(n, inner)
		case name == "dir" || name == "bdo":
			inner.of[ofWrapper] = &facts{values: values{"direction": strings.Clone(name + n.Attr("val"))}}
			r.inline(n, inner)
		case name == "sdt":
			r.control(p, func(p place) {
				r.bind(n.Child("sdtPr"), p)
				r.inline(n.Child("sdtContent"), p)
			})
		case name == "hyperlink":
			link, _ := r.relationship(p.part, n.Attr("id"))
			r.simpleField(n, `HYPERLINK "`+link.Target+`" \l "`+n.Attr("anchor")+`"`, p)
		case name == "fldSimple":
			r.simpleField(n, n.Attr("instr"), p)
		case name == "fldChar" || name == "instrText":
			r.fieldPart(n, p)
		case name == "footnoteReference" || name == "endnoteReference":
			r.note(strings.Clone(strings.TrimSuffix(name, "Reference")), n.Attr("id"), p)
		case name == "footnoteRef" || name == "endnoteRef":
			r.mark(p)
		case story.OffersForms(n):
			r.forms(n, p, r.inline)
		default:
			r.object(n, p)
		}
	}
}

func (r *reader) run(run *ooxml.Node, p place) {
	rPr := run.Child("rPr")
	if !r.Styles.HidesRun(rPr, p.paragraphStyle) {
		p.of[ofRun] = r.factsOfRun(rPr, p)
		r.inline(run, p)
		return
	}
	for n := range run.Children() {
		r.fieldPart(n, p)
	}
}

// note reads one in the place of its first mark, so that the two files' notes are paired as those are.
func (r *reader) note(kind, id string, p place) {
	r.mark(p)
	if xml := r.notes[[2]string{kind, id}]; xml != "" && !p.isInNote {
		delete(r.notes, [2]string{kind, id})
		p.part, p.prefix, p.isInNote = partOf(r.related, kind+"s"), ooxml.Scan(xml, "").Peek().Prefix(), true
		r.inner(xml, kind, p)
	}
}

const inMark = "mark of a note"

func (r *reader) mark(p place) {
	p.where = inMark
	r.write("*", p)
}

// forms reads the one that Word shows. Other programs may show another, so its words are a fact if they are not the same.
func (r *reader) forms(n *ooxml.Node, p place, read func(*ooxml.Node, place)) {
	shown, others := story.ShownForm(n), ""
	for _, form := range story.OtherWordings(n, r.Styles) {
		others += story.WordsOfForm(form, r.Styles)
	}
	if words := story.WordsOfForm(shown, r.Styles); words != "" {
		p.of[ofWrapper] = &facts{values: values{"fallback": others}, basis: words}
	} else if unread := p; others != "" {
		unread.isUnread = true
		r.write(others, unread)
	}
	if shown != nil {
		read(shown, p)
	}
}

// control is given how to read its properties and its content.
func (r *reader) control(p place, read func(place)) {
	control, from := &facts{values: values{}}, len(r.words)
	r.Afford(4 * factBytes)
	p.of[ofWrapper] = control
	if read(p); control.values["stored"] == "" {
		return
	}
	if control.basis = strings.Join(strings.Fields(string(r.words[from:])), " "); control.basis == control.values["stored"] {
		delete(control.values, "stored")
	}
}

// bind notes the value with which Word fills a control when it opens the file.
func (r *reader) bind(sdtPr *ooxml.Node, p place) {
	for n := range sdtPr.Children() {
		if control := p.of[ofWrapper]; n.Local() == "dataBinding" && control != nil {
			value, isExact := r.Stored(n)
			if control.values["stored"] = strings.Join(strings.Fields(value), " "); isExact && sdtPr.Child("text") != nil {
				control.own = control.values
			}
			r.Afford(len(value))
		}
	}
}

// A field has begun, and not yet ended. A link counts as one.
type field struct {
	code     string
	form     *ooxml.Node
	isLocked bool
	facts    *facts // once its result has begun
}

func (r *reader) isInCode() bool { return len(r.fields) > 0 && r.fields[len(r.fields)-1].facts == nil }

func (r *reader) simpleField(n *ooxml.Node, code string, p place) {
	depth := len(r.fields)
	r.fields = append(r.fields, &field{code: code, isLocked: n.Says("fldLock")})
	r.beginResult()
	if r.inline(n, p); len(r.fields) > depth+1 {
		r.whole.values["field"] = endless
	}
	for len(r.fields) > depth {
		r.endField(p)
	}
}

const longestCode, endless = 4 << 10, "one that never ends"

func (r *reader) fieldPart(n *ooxml.Node, p place) {
	switch kind := n.Attr("fldCharType"); {
	case kind == "begin":
		r.fields = append(r.fields, &field{form: n.Child("ffData"), isLocked: n.Says("fldLock")})
		r.Afford(factBytes)
	case len(r.fields) == 0:
	case kind == "separate":
		r.beginResult()
	case kind == "end":
		r.endField(p)
	case n.Name == "instrText" && len(r.fields[len(r.fields)-1].code) < longestCode:
		r.fields[len(r.fields)-1].code += n.Text()
	}
}

// beginResult does nothing within another field's code, which Word does not show.
func (r *reader) beginResult() {
	top := len(r.fields) - 1
	if f := r.fields[top]; f.facts == nil && (top == 0 || r.fields[top-1].facts != nil) {
		kind, code := plainCode(f.code)
		if f.isLocked {
			code += " (locked)"
		}
		f.facts = &facts{values: values{kind: strings.Clone(code)}, from: len(r.words)}
		r.Afford(4*factBytes + len(code))
	}
}

func (r *reader) endField(p place) {
	r.beginResult()
	f := r.fields[len(r.fields)-1]
	if f.facts != nil && f.facts.from == len(r.words) {
		if isCounting(f.code) {
			r.write(object, p)
		}
		p.isUnread = p.isUnread || p.where != "body"
		r.write(story.Implied(numbering.VerbOf(f.code), f.code, f.form), p)
	}
	if r.fields = r.fields[:len(r.fields)-1]; f.facts != nil {
		f.facts.words = len(r.words) - f.facts.from
	} else if outer := r.fields[len(r.fields)-1]; len(outer.code) < longestCode {
		outer.code += "{" + f.code + "}"
	}
}

var (
	idleSwitches = regexp.MustCompile(`(?i)\\\*\s*(MERGEFORMAT|CHARFORMAT|ARABIC)|\\h\b`)
	linkSwitches = regexp.MustCompile(`\\[ot]\s*"[^"]*"|\\l\s*""`)
)

// plainCode leaves out what editors add to a code, or take from it.
func plainCode(code string) (kind, plain string) {
	verb := numbering.VerbOf(code)
	code = strings.TrimSpace(code)
	code = idleSwitches.ReplaceAllString(code[min(len(verb), len(code)):], "")
	if verb == "HYPERLINK" {
		code = strings.NewReplacer(`"`, "", " ", "", `\l`, "#").Replace(linkSwitches.ReplaceAllString(code, ""))
		address, _ := url.PathUnescape(code)
		return "link", strings.ReplaceAll(strings.TrimSuffix(cmp.Or(address, code), "/"), " ", "")
	}
	if kind = "field"; verb == "REF" || verb == "NOTEREF" {
		kind = "reference"
	}
	return kind, strings.Join(append([]string{verb}, strings.Fields(strings.ReplaceAll(code, `"`, ""))...), " ")
}
