package survey

import (
	"cmp"
	"maps"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// values are keyed by the names of an element, of those within it and of an attribute, with spaces between: "pBdr top color".
// One that is empty is as good as absent.
type values map[string]string

// facts are what holds for a run, a paragraph or the like.
type facts struct {
	values values // with all that it inherits
	// basis is what the reply compares itself, such as the name of a style. Where that differs, so must much else, and only own is compared.
	basis      string
	own        values
	written    string             // the XML of those, without what tracks them
	withoutEnd string             // the same, without the formatting of a paragraph's end
	former     values             // its own before the tracked change, if there is one
	by         *story.Revision    // who has tracked a change of them
	may        map[[2]string]bool // the values that a table's style gives some of its cells
	words      int                // the bytes of a field's result
	from       int                // where that begins

	endsSection bool // of a paragraph
}

// set lays the children of an element over what is there.
func (v values) set(path string, holder *ooxml.Node) values {
	for n := range holder.Children() {
		if name := path + nameOf(n.Local()); n.Name != "" && !layered[n.Local()] {
			maps.DeleteFunc(v, func(key, _ string) bool { return key == name || strings.HasPrefix(key, name+" ") })
		}
		v.add(path, n)
	}
	return v
}

// layered are the properties of which a style or a paragraph may set a part, and inherit the rest.
var layered = setOf("rFonts ind spacing tabs pBdr tblBorders tblCellMar numPr")

func (v values) add(path string, n *ooxml.Node) {
	name := nameOf(n.Local())
	switch {
	case name == "" || idleElements[name] || strings.HasSuffix(name, "Change") || story.IsInsertion(name) || story.IsDeletion(name):
		return
	case story.OffersForms(n):
		v.set(path, story.ShownForm(n))
		return
	case v.addPlainly(path, name, n):
		return
	}
	path, isBare := strings.Clone(path+name), true
	for attr := range n.Attrs() {
		if local := attr[strings.IndexByte(attr, ':')+1:]; !strings.HasPrefix(attr, "xmlns") {
			isBare = false
			v.put(strings.TrimSuffix(path+" "+nameOf(local), " val"), n.Attr(local))
		}
	}
	for child := range n.Children() {
		isBare = isBare && child.Name == ""
		v.add(path+" ", child)
	}
	if isBare && !mayBeEmpty[name] {
		v.put(path, "1")
	}
}

func (v values) put(key, value string) {
	if last := key[strings.LastIndexByte(key, ' ')+1:]; !idleAttributes[last] {
		v[key] = strings.Clone(plain(key, value))
	}
}

// styles has what a file's runs, paragraphs and tables inherit.
type styles struct {
	defaults *ooxml.Node
	byID     map[string]*ooxml.Node // The default of each type is also under a space and that type.
	lists    map[string]*ooxml.Node // by their element's name and their ID
	theme    map[string]string      // its colours and its fonts
	known    map[[4]string]*facts
	ofTables map[string]map[[2]string]bool
}

func (f *File) readStyles() {
	f.styles = styles{byID: map[string]*ooxml.Node{}, lists: map[string]*ooxml.Node{}, theme: map[string]string{}, known: map[[4]string]*facts{}, ofTables: map[string]map[[2]string]bool{}}
	f.each("styles", func(n *ooxml.Node) {
		if n.Name == "docDefaults" {
			f.defaults = n
		} else if n.Name == "style" {
			f.byID[n.Attr("styleId")] = n
		}
		if n.Says("default") {
			f.byID[" "+n.Attr("type")] = n
		}
	})
	f.each("numbering", func(n *ooxml.Node) { f.lists[n.Name+n.Attr(n.Name+"Id")] = n })
	f.each("theme", func(elements *ooxml.Node) {
		for colour := range elements.Child("clrScheme").Children() {
			f.theme[colour.Name] = strings.ToLower(cmp.Or(colour.Val("srgbClr"), colour.Child("sysClr").Attr("lastClr")))
		}
		for font := range elements.Child("fontScheme").Children() {
			f.theme[strings.TrimSuffix(font.Name, "Font")] = strings.ToLower(font.Child("latin").Attr("typeface"))
		}
	})
}

const longestAncestry = 20

// ancestry has the remotest first, and begins with the default style if there is none of that ID.
func (s *styles) ancestry(kind, id string) (all []*ooxml.Node) {
	for n := cmp.Or(s.byID[id], s.byID[" "+kind]); n != nil && len(all) < longestAncestry; n = s.byID[n.Val("basedOn")] {
		all = append([]*ooxml.Node{n}, all...)
	}
	return all
}

func (s *styles) inherit(v values, kind, id, holder string) {
	for _, style := range s.ancestry(kind, id) {
		v.set("", style.Child(holder))
	}
}

// nameOfStyle is "" for a default one. Editors translate IDs, but not names.
func (s *styles) nameOfStyle(id string) string {
	if name := strings.ToLower(s.byID[id].Val("name")); !s.byID[id].Says("default") && name != "normal" {
		return name
	}
	return ""
}

const factBytes = 100

// once works out the facts of some properties in a paragraph and a table with some styles, unless it has before.
func (f *File) once(kind string, properties *ooxml.Node, p place, work func(*facts)) *facts {
	key := [4]string{kind, cmp.Or(properties, &ooxml.Node{}).Raw, p.paragraphStyle, p.tableStyle}
	if f.known[key] == nil {
		made := &facts{values: values{}, own: values{}.set("", properties), by: changerOf(properties), may: f.givenByTable(p.tableStyle)}
		made.written, made.withoutEnd = untracked(properties), withoutEnd(properties)
		if change := properties.Child("rPrChange"); change != nil {
			made.former = values{}.set("", change.Child("rPr"))
		}
		work(made)
		f.resolve(made.values)
		f.Afford(4*len(key[1]) + factBytes*(len(made.values)+len(made.own)+4))
		f.known[[4]string{kind, strings.Clone(key[1]), strings.Clone(key[2]), strings.Clone(key[3])}] = made
	}
	return f.known[key]
}

func changerOf(properties *ooxml.Node) *story.Revision {
	for n := range properties.Children() {
		if strings.HasSuffix(n.Name, "Change") {
			return new(story.RevisionOf(n))
		}
	}
	return nil
}

func (f *File) inherited(v values, holder string, p place) {
	v.set("", f.defaults.Child(holder+"Default").Child(holder))
	if p.tableStyle != "" {
		f.inherit(v, "table", p.tableStyle, holder)
	}
	f.inherit(v, "paragraph", p.paragraphStyle, holder)
}

func (f *File) factsOfRun(rPr *ooxml.Node, p place) *facts {
	return f.once("run", rPr, p, func(made *facts) {
		f.inherited(made.values, "rPr", p)
		f.inherit(made.values, "character", rPr.Val("rStyle"), "rPr")
		made.values.set("", rPr)
		made.basis = f.nameOfStyle(p.paragraphStyle)
	})
}

func (f *File) factsOfParagraph(pPr *ooxml.Node, p place) *facts {
	return f.once("paragraph", pPr, p, func(made *facts) {
		v := made.values
		made.endsSection = pPr.Child("sectPr") != nil
		v.set("", f.defaults.Child("pPrDefault").Child("pPr"))
		if p.tableStyle != "" {
			f.inherit(v, "table", p.tableStyle, "pPr")
		}
		var list, index string
		lay := func(pPr *ooxml.Node) { // A list's level lies just under whatever names it.
			if numPr := pPr.Child("numPr"); numPr != nil {
				list, index = cmp.Or(numPr.Val("numId"), list), cmp.Or(numPr.Val("ilvl"), index, "0")
				v.set("", f.level(list, index).Child("pPr"))
			}
			v.set("", pPr)
		}
		for _, style := range f.ancestry("paragraph", p.paragraphStyle) {
			lay(style.Child("pPr"))
		}
		lay(pPr)
		made.basis = f.nameOfStyle(p.paragraphStyle)
		if level := f.level(list, index); level != nil && level.Val("lvlText") != "" {
			made.basis += " " + index + level.Val("numFmt") + level.Val("lvlText")
			label := values{}
			f.inherited(label, "rPr", p)
			f.resolve(label.set("", pPr.Child("rPr")).set("", level.Child("rPr")))
			for key, value := range label {
				v["label "+key] = value
			}
			if level.Val("numFmt") == "bullet" {
				made.basis = strings.TrimSuffix(made.basis, level.Val("lvlText"))
				if v["bullet"] = story.Drawn(level.Child("rPr").Child("rFonts").Attr("ascii"), level.Val("lvlText")); story.IsTick(v["bullet"]) {
					made.basis += v["bullet"]
				}
			}
			v.put("label suff", level.Val("suff"))
			v.put("label lvlJc", level.Val("lvlJc"))
		}
	})
}

func (s *styles) level(list, index string) (level *ooxml.Node) {
	concrete := s.lists["num"+list]
	abstract := s.lists["abstractNum"+concrete.Val("abstractNumId")]
	if linked := s.byID[abstract.Val("numStyleLink")]; linked != nil {
		abstract = s.lists["abstractNum"+s.lists["num"+linked.Child("pPr").Child("numPr").Val("numId")].Val("abstractNumId")]
	}
	for _, holder := range []*ooxml.Node{abstract, concrete} {
		holder.Walk(func(n *ooxml.Node) bool {
			if n.Name == "lvl" && n.Attr("ilvl") == index {
				level = n
			}
			return n.Name != "lvl"
		})
	}
	return level
}

// givenByTable is for editors that write what a table's style gives into its cells.
func (f *File) givenByTable(style string) map[[2]string]bool {
	if style != "" && f.ofTables[style] == nil {
		given := map[[2]string]bool{}
		for _, s := range f.ancestry("table", style) {
			s.Walk(func(n *ooxml.Node) bool {
				if n.Name == "rPr" || n.Name == "pPr" || n.Name == "tcPr" {
					for key, value := range f.resolve(values{}.set("", n)) {
						given[[2]string{key, value}] = true
					}
				}
				return true
			})
		}
		f.ofTables[strings.Clone(style)] = given
	}
	return f.ofTables[style]
}

var themeColours = strings.NewReplacer("text", "dk", "dark", "dk", "background", "lt", "light", "lt", "followedhyperlink", "folHlink", "hyperlink", "hlink")

// resolve puts the theme's fonts and colours in the place of their names. Word shows those, whatever else a run says.
func (s *styles) resolve(v values) values {
	for key, value := range v {
		if name, isThemed := strings.CutPrefix(value, themed); isThemed && strings.HasPrefix(key, "rFonts") {
			v[key] = s.theme[name[:min(len(name), len("minor"))]]
		}
	}
	if name := v["color themeColor"]; name != "" {
		colour := cmp.Or(s.theme[themeColours.Replace(name)], name)
		if delete(v, "color themeColor"); colour != cmp.Or(v["color"], "000000") && colour != "text1" {
			v["themeColor"] = colour
		}
	}
	return v
}

const themed = "theme:"
