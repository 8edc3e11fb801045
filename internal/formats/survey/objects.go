package survey

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// object reads anything that is no text, and then its text boxes.
func (r *reader) object(whole *ooxml.Node, p place) {
	made, details, pictures := &facts{values: values{}, own: values{}}, digest{}, map[string]bool{}
	var boxes []*ooxml.Node
	details.walk(whole, 0, func(n *ooxml.Node) bool {
		if n.Local() == "txbxContent" {
			boxes, details[uint64(len(boxes)+1)] = append(boxes, n), true
			return false
		}
		made.values.addShape(n)
		for attr, id := range n.Attrs() {
			switch related, found := r.relationship(p.part, id); {
			case !found || !strings.Contains(attr, ":") || strings.HasPrefix(attr, "w:"):
			case !r.Has(related.Target):
				made.own["link"] += related.Target
			case related.Type == "image":
				pictures[r.Checksum(related.Target)] = true
			case strings.HasPrefix(related.Type, "chart") || strings.HasPrefix(related.Type, "diagram"):
				details[r.digestOf(related.Target)] = true
			default:
				made.own["embedded"] += r.Checksum(related.Target)
			}
		}
		return true
	})
	sorted := slices.Sorted(maps.Keys(pictures))
	if p.where == "body" && len(sorted) > 0 && !p.isUnread { // The comparison of words knows an object by the last.
		made.basis, sorted = sorted[len(sorted)-1], sorted[:len(sorted)-1]
	}
	if strings.HasPrefix(whole.Local(), "oMath") {
		made.basis = story.Formula(whole, r.Styles, story.AsProposed)
		if p.where != "body" {
			made.own["equation"] = made.basis
		}
	}
	made.basis += strings.Clone(whole.Name) // An editor may turn one kind of drawing into the other.
	made.own["picture"], made.values["details"] = strings.Join(sorted, " "), strconv.FormatUint(details.sum(), 36)
	covering, colours := fillsOf(whole)
	made.own.put("covering", strconv.Itoa(covering))
	made.own["fillColours"] = colours
	maps.Copy(made.values, made.own)
	r.Afford(factBytes * (len(made.values) + 4))

	own := p
	own.of[ofObject], own.of[ofRun] = made, nil
	own.isUnread = p.isUnread || p.where != "body" && whole.Name != "br"
	if r.write(cmp.Or(map[string]string{"altChunk": "[an embedded document]"}[whole.Name], object), own); p.isUnread && len(boxes) == 0 {
		r.write(story.OneLine.Replace(story.Read(whole, r.Styles).Proposed()), p)
	}
	for _, box := range boxes {
		r.inner(box.Raw, "text box", p)
	}
}

const emusPerTwip = 635

// addShape has what every editor writes alike of a drawing.
func (v values) addShape(n *ooxml.Node) {
	twips := func(emus string) string {
		number, _ := strconv.Atoi(strings.TrimSpace(emus))
		return strconv.Itoa(number / emusPerTwip)
	}
	switch name := strings.Clone(n.Local()); name {
	case "extent":
		v["size across"], v["size down"] = twips(n.Attr("cx")), twips(n.Attr("cy"))
	case "positionH", "positionV":
		v["position "+name] = twips(n.Child(n.Prefix() + "posOffset").Text())
	case "docPr":
		v.put("visibility", n.Attr("hidden"))
	case "textpath":
		v["lettering"] += strings.Clone(n.Attr("string"))
	}
}

// A digest has a hash for each attribute within some XML, with the names of the elements around it.
type digest map[uint64]bool

// walk leaves out words, which are compared apart, and how they are cut into runs.
func (d digest) walk(n *ooxml.Node, around uint64, visit func(*ooxml.Node) bool) {
	name := n.Local()
	if name == "" || idleInObjects[name] || name == "t" || name == "v" || story.IsDeletion(n.Name) || !visit(n) {
		return
	}
	hash := func(s string) uint64 { return around*31 + xxhash.Sum64String(s) }
	if story.OffersForms(n) {
		shown := story.ShownForm(n)
		for form := range n.Children() {
			if form != shown { // Another editor may go by it.
				d.walk(form, around, func(n *ooxml.Node) bool { return n.Local() != "txbxContent" })
			}
		}
		n = shown
	} else if !story.IsInsertion(n.Name) {
		around = hash(name)
		d[hash(strings.TrimSpace(n.Text()))] = true
		for attr, value := range n.Attrs() {
			if local := attr[strings.IndexByte(attr, ':')+1:]; !idleInObjects[local] && !strings.HasPrefix(attr, "xmlns") && !strings.HasPrefix(attr, "r:") {
				d[hash(local+"="+value)] = true
			}
		}
	}
	for child := range n.Children() {
		d.walk(child, around, visit)
	}
}

func (d digest) sum() (sum uint64) {
	for hash := range d {
		sum += hash
	}
	return sum
}

func (f *File) digestOf(part string) uint64 {
	if _, isKnown := f.digests[part]; !isKnown {
		d := digest{}
		f.err = cmp.Or(f.err, f.Each(part, func(n *ooxml.Node) { d.walk(n, 0, func(*ooxml.Node) bool { return f.Afford(factBytes) }) }))
		f.digests[part] = d.sum()
	}
	return f.digests[part]
}
