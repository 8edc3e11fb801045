// Package ooxml reads and rewrites the parts of an Office file without changing a byte that it is not told to.
// It goes through a part as a stream, an element at a time, and keeps each element's own bytes beside its tree.
// encoding/xml can give those bytes too, but takes several times as long (journal/decisions/word-files.md).
package ooxml

import (
	"encoding/xml"
	"html"
	"iter"
	"regexp"
	"strconv"
	"strings"
)

// Node is an element, or the text or comment between two. A nil Node is empty, so lookups may be chained.
type Node struct {
	// Name is without its prefix if that is w or the root element's, and "" for anything but an element.
	Name string
	Raw  string // all of it, as it was written
	Tag  string // its start tag

	first, next *Node
}

// Children yields the elements and the text directly within n.
func (n *Node) Children() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		if n == nil {
			return
		}
		for c := n.first; c != nil && yield(c); {
			c = c.next
		}
	}
}

// Child returns the first element within n that has some name, or nil.
func (n *Node) Child(name string) *Node {
	for c := range n.Children() {
		if c.Name == name {
			return c
		}
	}
	return nil
}

// Walk visits n and, wherever visit returns true, all that lies within.
func (n *Node) Walk(visit func(*Node) bool) {
	if n != nil && visit(n) {
		for c := range n.Children() {
			c.Walk(visit)
		}
	}
}

// StartTags yields those of some XML, which need not be whole, as nodes that have only a name and attributes. Each is valid until the next.
func StartTags(xml string) iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		var n Node
		for at := strings.IndexByte(xml, '<'); at >= 0; at = strings.IndexByte(xml, '<') {
			n.Tag, xml = xml[at:], xml[at+1:] // Attrs stops at the tag's end.
			if n.Name = xml[:nameLength(xml)]; isName(n.Name) && !yield(&n) {
				return
			}
		}
	}
}

// Local is the name without any prefix.
func (n *Node) Local() string { return localOf(n.Name) }

// Prefix is the one with which the element was written, with its colon.
func (n *Node) Prefix() string {
	if n.Name == "" {
		return ""
	}
	return prefixOf(n.Tag[1 : 1+nameLength(n.Tag[1:])])
}

func localOf(name string) string { return name[strings.IndexByte(name, ':')+1:] }

// Attrs yields each attribute's name and its value, still escaped.
func (n *Node) Attrs() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if n == nil || n.Name == "" {
			return
		}
		rest := n.Tag[1+nameLength(n.Tag[1:]):]
		for {
			name, value, after, err := cutAttr(rest)
			if err != nil || name == "" || !yield(name, value) {
				return
			}
			rest = after
		}
	}
}

// Attr returns the value of the attribute with some name, whatever its prefix, or "".
func (n *Node) Attr(local string) string {
	for name, value := range n.Attrs() {
		if localOf(name) == local && !strings.HasPrefix(name, "xmlns:") {
			return unescape(value)
		}
	}
	return ""
}

// TagWith is the start tag with only some attributes, whose escaped values may be changed. It keeps the declarations of namespaces.
func (n *Node) TagWith(keep func(local, value string) (string, bool)) string {
	if !strings.Contains(n.Tag, "=") {
		return n.Tag
	}
	var tag strings.Builder
	tag.Grow(len(n.Tag))
	tag.WriteString(n.Tag[:1+nameLength(n.Tag[1:])])
	for name, value := range n.Attrs() {
		isKept := strings.HasPrefix(name, "xmlns")
		if !isKept {
			value, isKept = keep(localOf(name), value)
		}
		if isKept {
			for _, s := range []string{" ", name, `="`, strings.ReplaceAll(value, `"`, "&quot;"), `"`} {
				tag.WriteString(s)
			}
		}
	}
	if n.IsEmpty() {
		tag.WriteByte('/')
	}
	tag.WriteByte('>')
	return tag.String()
}

// Val is the val attribute of a child, which is how most properties are written.
func (n *Node) Val(child string) string { return n.Child(child).Attr("val") }

// Says reports whether an attribute is on, which a file may write in three ways.
func (n *Node) Says(local string) bool {
	value := n.Attr(local)
	return value == "1" || value == "true" || value == "on"
}

// IsOn is for an element that is a switch. One without a value is on.
func (n *Node) IsOn() bool { return n != nil && (n.Attr("val") == "" || n.Says("val")) }

// Int reads an attribute as a number, even one written as 10070.0. It reports false if there is none.
func (n *Node) Int(local string) (int, bool) {
	f, err := strconv.ParseFloat(n.Attr(local), 64)
	if err != nil || !(-1<<31 < f && f < 1<<31) {
		return 0, false
	}
	return int(f), true
}

// Text returns the characters directly within n.
func (n *Node) Text() string {
	if n != nil && n.first != nil && n.first.next == nil && n.first.Raw[0] != '<' {
		return unescape(n.first.Raw)
	}
	var b strings.Builder
	for c := range n.Children() {
		if data, ok := strings.CutPrefix(c.Raw, "<![CDATA["); ok {
			b.WriteString(strings.TrimSuffix(data, "]]>"))
		} else if c.Raw[0] != '<' {
			b.WriteString(unescape(c.Raw))
		}
	}
	return b.String()
}

// IsEmpty reports whether the element was written as one tag.
func (n *Node) IsEmpty() bool { return strings.HasSuffix(n.Tag, "/>") }

// Open is a start tag for the element, even if it was written as one tag.
func (n *Node) Open() string {
	if n.IsEmpty() {
		return n.Tag[:len(n.Tag)-2] + ">"
	}
	return n.Tag
}

// Close is an end tag for the element.
func (n *Node) Close() string { return "</" + n.Tag[1:1+nameLength(n.Tag[1:])] + ">" }

// unescape is for text whose references have been checked, and so are only XML's. HTML has the same names, but reads some numbers otherwise.
func unescape(s string) string {
	if !strings.Contains(s, "&#") {
		return html.UnescapeString(s)
	}
	return reference.ReplaceAllStringFunc(s, func(escaped string) string {
		digits, base := escaped[2:len(escaped)-1], 10
		if hex, isHex := strings.CutPrefix(digits, "x"); isHex {
			digits, base = hex, 16
		}
		if code, err := strconv.ParseInt(digits, base, 32); err == nil {
			return string(rune(code))
		}
		return html.UnescapeString(escaped)
	})
}

var reference = regexp.MustCompile(`&#?\w+;`)

// Escape makes any string fit for text or for an attribute's value. What XML cannot hold becomes U+FFFD.
func Escape(s string) string {
	if !strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r == '&' || r == '<' || r == '>' || r == '"' || r >= 0xfffd }) {
		return s
	}
	var b strings.Builder
	_ = xml.EscapeText(&b, []byte(s)) // A Builder does not fail.
	return b.String()
}

// Next is the node that follows within the same element, or nil.
func (n *Node) Next() *Node { return n.next }
