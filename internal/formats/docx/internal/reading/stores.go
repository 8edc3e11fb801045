package reading

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A Binding names the value in a store of custom XML that a control shows.
type Binding struct {
	Store string // "" if it names none, and so may be to any
	Path  string
}

func BindingOf(n *ooxml.Node) Binding {
	return Binding{strings.Clone(strings.ToUpper(n.Attr("storeItemID"))), strings.Clone(n.Attr("xpath"))}
}

var pathStep = regexp.MustCompile(`^(?:[\w.-]+:)?([\pL\w.-]+)(?:\[(\d+)\])?$`)

// ElementAt follows a path such as Word writes, /a:terms[1]/a:price[2]. It gives nil for any other.
func ElementAt(root *ooxml.Node, path string) (n *ooxml.Node) {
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
