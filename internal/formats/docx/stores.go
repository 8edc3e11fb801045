package docx

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A control may be bound to a value in a store of custom XML, which still has its old words after it has been changed or deleted.
// Such a store stays behind. The firm's copy keeps it without those values, since an import of that copy could not tell them from the rest.

type binding struct {
	store string // "" if it names none, and so may be to any
	path  string
}

func bindingOf(n *ooxml.Node) binding {
	return binding{strings.Clone(strings.ToUpper(n.Attr("storeItemID"))), strings.Clone(n.Attr("xpath"))}
}

func (p *pruner) pruneStores() {
	if p.part("customXml") == "" {
		return
	}
	imported := map[binding]int{}
	for _, part := range []string{p.main, p.part("footnotes"), p.part("endnotes")} {
		if p.Has(part) {
			p.err = cmp.Or(p.err, p.countBindings(part, imported))
		}
	}
	hasLost, unused := map[string]bool{}, map[string][]string{} // by store. The second has the paths that no control shows
	for b, count := range imported {
		hasLost[b.store] = hasLost[b.store] || p.bindings[b] < count
		if p.bindings[b] == 0 {
			unused[b.store] = append(unused[b.store], b.path)
		}
	}
	for _, r := range p.related {
		if r.Type != "customXml" || len(imported) == 0 {
			continue
		}
		if id := p.idOfStore(r.Target); hasLost[""] || hasLost[id] {
			p.stale[r.Target] = !p.keepsAll || !p.emptyValues(r.Target, slices.Concat(unused[""], unused[id]))
		}
	}
}

// emptyValues reports whether it could find them all.
func (p *pruner) emptyValues(store string, paths []string) bool {
	root, err := p.Whole(store)
	if err != nil {
		return false
	}
	emptied := map[*ooxml.Node]bool{}
	for _, path := range paths {
		emptied[elementAt(root, path)] = true
	}
	return !emptied[nil] && p.Replace(store, func(w *bufio.Writer) error {
		writeEmptied(w, root, emptied)
		return nil
	}) == nil
}

var pathStep = regexp.MustCompile(`^(?:[\w.-]+:)?([\pL\w.-]+)(?:\[(\d+)\])?$`)

// elementAt follows a path such as Word writes, /a:terms[1]/a:price[2]. It gives nil for any other.
func elementAt(root *ooxml.Node, path string) (n *ooxml.Node) {
	candidates := []*ooxml.Node{root}
	for step := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		match := pathStep.FindStringSubmatch(step)
		if match == nil {
			return nil
		}
		number, _ := strconv.Atoi(cmp.Or(match[2], "1"))
		candidates = slices.DeleteFunc(candidates, func(c *ooxml.Node) bool { return c.Local() != match[1] })
		if number < 1 || number > len(candidates) {
			return nil
		}
		n = candidates[number-1]
		candidates = slices.Collect(n.Children())
	}
	return n
}

func writeEmptied(w *bufio.Writer, n *ooxml.Node, emptied map[*ooxml.Node]bool) {
	if n.Name == "" || n.IsEmpty() {
		w.WriteString(n.Raw)
		return
	}
	w.WriteString(n.Tag)
	for child := range n.Children() {
		if !emptied[n] {
			writeEmptied(w, child, emptied)
		}
	}
	w.WriteString(n.Close())
}

func (p *pruner) countBindings(name string, counts map[binding]int) error {
	part, err := p.Open(name)
	tags := bufio.NewReader(part)
	for err == nil || err == bufio.ErrBufferFull {
		var tag []byte
		if tag, err = tags.ReadSlice('<'); !bytes.Contains(tag, []byte("dataBinding")) {
			continue
		}
		for n := range ooxml.StartTags("<" + string(tag)) {
			if n.Local() == "dataBinding" {
				counts[bindingOf(n)]++
			}
		}
	}
	if err == io.EOF {
		err = nil
	}
	return err
}

// idOfStore is "" if that cannot be read, and then no binding names the store either.
func (f file) idOfStore(part string) string {
	related, _ := f.Relationships(part)
	for _, r := range related {
		if properties, err := f.Stream(r.Target); err == nil && r.Type == "customXmlProps" {
			_, root := properties.Root()
			return strings.ToUpper(root.Attr("itemID"))
		}
	}
	return ""
}
