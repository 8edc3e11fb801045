package writing

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"slices"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A control may be bound to a value in a store of custom XML, which still has its old words after it has been changed or deleted.
// Such a store stays behind. The firm's copy keeps it without those values, since an import of that copy could not tell them from the rest.

func (p *pruner) pruneStores() {
	if p.Part("customXml") == "" {
		return
	}
	imported := map[reading.Binding]int{}
	for _, part := range []string{p.MainPart, p.Part("footnotes"), p.Part("endnotes")} {
		if p.Has(part) {
			p.err = cmp.Or(p.err, p.countBindings(part, imported))
		}
	}
	hasLost, unused := map[string]bool{}, map[string][]string{} // by store. The second has the paths that no control shows
	for b, count := range imported {
		hasLost[b.Store] = hasLost[b.Store] || p.bindings[b] < count
		if p.bindings[b] == 0 {
			unused[b.Store] = append(unused[b.Store], b.Path)
		}
	}
	for _, r := range p.Related {
		if r.Type != "customXml" || len(imported) == 0 {
			continue
		}
		if id := p.IDOfStore(r.Target); hasLost[""] || hasLost[id] {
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
		emptied[reading.ElementAt(root, path)] = true
	}
	return !emptied[nil] && p.Replace(store, func(w *bufio.Writer) error {
		writeEmptied(w, root, emptied)
		return nil
	}) == nil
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

func (p *pruner) countBindings(name string, counts map[reading.Binding]int) error {
	part, err := p.Open(name)
	tags := bufio.NewReader(part)
	for err == nil || err == bufio.ErrBufferFull {
		var tag []byte
		if tag, err = tags.ReadSlice('<'); !bytes.Contains(tag, []byte("dataBinding")) {
			continue
		}
		for n := range ooxml.StartTags("<" + string(tag)) {
			if n.Local() == "dataBinding" {
				counts[reading.BindingOf(n)]++
			}
		}
	}
	if err == io.EOF {
		err = nil
	}
	return err
}
