package markup

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Rewriting writes a node with other tags for it and the elements within it, or other XML in their place.
func Rewriting(holder *ooxml.Node, tagsOf func(*ooxml.Node) (open, end string, keepsContent bool)) string {
	var out strings.Builder
	var write func(n *ooxml.Node)
	write = func(n *ooxml.Node) {
		if n.Name == "" {
			out.WriteString(n.Raw)
			return
		}
		open, end, keepsContent := tagsOf(n)
		out.WriteString(open)
		for child := range n.Children() {
			if keepsContent {
				write(child)
			}
		}
		out.WriteString(end)
	}
	if holder.Name != "" {
		write(holder)
		return out.String()
	}
	rest := holder.Raw // What ooxml.Parse gives stops at the first element that is not whole.
	for n := range holder.Children() {
		if after, isWhole := strings.CutPrefix(rest, n.Raw); isWhole {
			write(n)
			rest = after
		}
	}
	return out.String() + rest
}

func EndTagOf(n *ooxml.Node) string {
	if n.IsEmpty() {
		return ""
	}
	return n.Raw[strings.LastIndexByte(n.Raw, '<'):]
}

// Replacing writes a node with other XML in the place of some elements.
func Replacing(holder *ooxml.Node, replacement func(*ooxml.Node) (xml string, isReplaced bool)) string {
	return Rewriting(holder, func(n *ooxml.Node) (open, end string, keepsContent bool) {
		if xml, isReplaced := replacement(n); isReplaced {
			return xml, "", false
		}
		return n.Tag, EndTagOf(n), true
	})
}

// Parsed gives a holder for some XML, which need not be whole.
func Parsed(xml string) *ooxml.Node {
	holder := ooxml.Parse(xml)
	holder.Raw = xml
	return holder
}
