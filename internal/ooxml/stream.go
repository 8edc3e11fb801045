package ooxml

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	// MaxDepth is how deep elements may lie within each other.
	MaxDepth = 200
	// An element that is read whole, such as a paragraph, may have this many bytes and nodes.
	maxElementBytes = 16 << 20
	maxElementNodes = 250_000
	readSize        = 256 << 10
	nodeBytes       = 64
)

var (
	// ErrTooLarge means that the XML may be sound, but is more than we take.
	ErrTooLarge = errors.New("too large")

	errCutShort = errors.New("the XML is cut short")
	errSyntax   = errors.New("the XML is not well formed")
	errDeep     = fmt.Errorf("the XML is nested over %d deep", MaxDepth)
)

// Stream goes through a part. After an error it yields nothing more.
type Stream struct {
	source io.Reader // nil once it has ended
	window string    // read, and not yet passed
	offset int       // of the window in the part
	prefix string    // the root element's, with its colon
	open   []string  // the names of the elements that have been entered
	err    error
	// mayGrow, if set, is asked before each read, for all the memory that a large element may take.
	mayGrow Afford

	peeked token // the next one, if it has been cut

	slab  []Node
	nodes int
}

// NewStream reads a part, which must be in UTF-8.
func NewStream(r io.Reader) *Stream { return &Stream{source: r} }

// Scan goes through some elements that were cut from a part, whose root had some prefix.
func Scan(elements, prefix string) *Stream { return &Stream{window: elements, prefix: prefix} }

// Parse returns a node that holds some elements which were cut from a part. Whatever the first one's prefix is, it counts as the root's.
// It is only for what has been read whole before, and so cannot fail.
func Parse(elements string) *Node {
	s := &Stream{window: elements}
	if i := strings.IndexByte(elements, '<'); i >= 0 {
		s.prefix = prefixOf(elements[i+1 : i+1+nameLength(elements[i+1:])])
	}
	holder := &Node{}
	for last := &holder.first; s.Peek() != nil; last = &(*last).next {
		*last = s.Next()
		if *last == nil {
			break
		}
	}
	return holder
}

func prefixOf(name string) string { return name[:strings.IndexByte(name, ':')+1] }

// Err is the first thing that went wrong.
func (s *Stream) Err() error { return s.err }

// Offset is how many bytes have been passed.
func (s *Stream) Offset() int { return s.offset }

// Prefix is that of the root element, with its colon.
func (s *Stream) Prefix() string { return s.prefix }

// Root enters the root element, and returns it without its children. The prologue is what came before it.
func (s *Stream) Root() (prologue string, root *Node) { return s.root(s.Enter) }

func (s *Stream) root(take func() *Node) (prologue string, root *Node) {
	var passed strings.Builder
	for n := s.Peek(); n != nil && passed.Len() <= readSize; n = s.Peek() {
		if n.Name != "" {
			s.prefix = n.Prefix()
			return passed.String(), take()
		}
		passed.WriteString(s.Next().Raw)
	}
	s.fail(errSyntax)
	return "", &Node{Tag: "<none/>"}
}

// Peek returns the next node without its children, or nil at the end of the element that was last entered.
func (s *Stream) Peek() *Node {
	if k := len(s.open) - 1; k >= 0 && s.open[k] == "" {
		return nil
	}
	t := s.token()
	if t.kind == endTag || s.err != nil || t.raw == "" {
		return nil
	}
	return s.node(t)
}

// Enter passes the start tag that Peek has shown, and returns it again.
func (s *Stream) Enter() *Node {
	t := s.token()
	s.pass(len(t.raw))
	if t.kind == emptyTag {
		s.open = append(s.open, "")
	} else {
		s.open = append(s.open, t.name)
	}
	if len(s.open) > MaxDepth {
		s.fail(errDeep)
	}
	return s.node(t)
}

// Leave passes the end tag of the element that was last entered, and returns it. An empty element has none.
func (s *Stream) Leave() string {
	if s.err != nil {
		return ""
	}
	name := s.open[len(s.open)-1]
	s.open = s.open[:len(s.open)-1]
	if name == "" {
		return ""
	}
	t := s.token()
	if t.raw == "" {
		s.fail(errCutShort)
	} else if t.kind != endTag || t.name != name {
		s.fail(errSyntax)
	}
	s.pass(len(t.raw))
	return t.raw
}

// End passes what follows the root element, and returns it.
func (s *Stream) End() string {
	var rest strings.Builder
	for t := s.token(); t.raw != ""; t = s.token() {
		if t.kind != other || rest.Len() > readSize || t.raw[0] != '<' && strings.TrimSpace(t.raw) != "" {
			s.fail(errSyntax)
			break
		}
		rest.WriteString(t.raw)
		s.pass(len(t.raw))
	}
	return rest.String()
}

// Next passes the node that Peek has shown, and returns it with all that it holds. It keeps a large window of the part alive: copy what is to last.
func (s *Stream) Next() *Node {
	for s.err == nil {
		s.nodes = 0
		n, err := s.parse(s.window, len(s.open))
		if err == nil {
			s.pass(len(n.Raw))
			return n
		}
		s.retry(err)
	}
	return &Node{Raw: " "}
}

func (s *Stream) pass(bytes int) {
	s.window, s.offset, s.peeked = s.window[bytes:], s.offset+bytes, token{}
}

func (s *Stream) fail(err error) {
	if s.err == nil {
		s.err = fmt.Errorf("%w, near byte %d", err, s.offset)
	}
}

// retry reads more, if that may cure an error.
func (s *Stream) retry(err error) {
	switch {
	case err != errCutShort || s.source == nil:
		s.fail(err)
		return
	case len(s.window) > maxElementBytes:
		s.fail(fmt.Errorf("a paragraph or other element of over %d bytes is %w", maxElementBytes, ErrTooLarge))
		return
	}
	var b strings.Builder
	wanted := max(readSize, min(len(s.window), maxElementBytes+1-len(s.window)))
	size := len(s.window) + wanted
	needs := 0
	if size > 2*readSize {
		needs = 2*size + nodeBytes*min(size/4, maxElementNodes)
	}
	if s.mayGrow != nil && !s.mayGrow(needs) {
		s.fail(errNoMemory)
		return
	}
	b.Grow(size)
	b.WriteString(s.window)
	_, err = io.CopyN(&b, s.source, int64(wanted))
	s.window = b.String()
	if err == io.EOF {
		s.source = nil
	} else if err != nil {
		s.fail(err)
	}
}

// token returns the next one, which is empty at the end of the part.
func (s *Stream) token() token {
	if s.err == nil && s.peeked.raw != "" {
		return s.peeked
	}
	for s.err == nil && (s.window != "" || s.source != nil) {
		t, err := cutToken(s.window, s.source == nil)
		if err == nil {
			s.peeked = t
			return t
		}
		s.retry(err)
	}
	return token{}
}

func (s *Stream) node(t token) *Node {
	if len(s.slab) == 0 {
		s.slab = make([]Node, min(256, 2+len(s.window)/16))
	}
	n := &s.slab[0]
	s.slab = s.slab[1:]
	n.Raw = t.raw
	if t.kind != other {
		n.Name, n.Tag = s.shortName(t.name), t.raw
	}
	return n
}

func (s *Stream) shortName(name string) string {
	switch prefix := prefixOf(name); prefix {
	case s.prefix, "w:":
		return name[len(prefix):]
	case "":
		return ":" + name
	}
	return name
}

func (s *Stream) parse(data string, depth int) (*Node, error) {
	t, err := cutToken(data, s.source == nil)
	s.nodes++
	switch {
	case err != nil:
		return nil, err
	case t.kind == endTag:
		return nil, errSyntax
	case depth > MaxDepth:
		return nil, errDeep
	case s.nodes > maxElementNodes:
		return nil, fmt.Errorf("a paragraph or other element with over %d parts is %w", maxElementNodes, ErrTooLarge)
	}
	n, length := s.node(t), len(t.raw)
	if t.kind != startTag {
		return n, nil
	}
	for last := &n.first; !strings.HasPrefix(data[length:], "</"); last = &(*last).next {
		*last, err = s.parse(data[length:], depth+1)
		if err != nil {
			return nil, err
		}
		length += len((*last).Raw)
	}
	end, err := cutToken(data[length:], true)
	if err == nil && end.name != t.name {
		err = errSyntax
	}
	n.Raw = data[:length+len(end.raw)]
	return n, err
}

type tokenKind uint8

const (
	other tokenKind = iota // text, a comment or an instruction
	startTag
	emptyTag
	endTag
)

type token struct {
	kind      tokenKind
	raw, name string
}

// cutToken checks the first token of some data. Text may end with the data only if that is all there is.
func cutToken(data string, isAll bool) (token, error) {
	if data == "" || data == "<" {
		return token{}, errCutShort
	}
	if data[0] != '<' {
		end := strings.IndexByte(data, '<')
		if end < 0 && !isAll {
			return token{}, errCutShort
		} else if end >= 0 {
			data = data[:end]
		}
		if strings.Contains(data, "]]>") {
			return token{}, errSyntax
		}
		return token{raw: data}, checkText(data, true)
	}
	if data[1] == '!' || data[1] == '?' {
		return cutAside(data)
	}
	t, rest := token{kind: startTag}, data[1:]
	if rest[0] == '/' {
		t.kind, rest = endTag, rest[1:]
	}
	t.name = rest[:nameLength(rest)]
	rest = rest[len(t.name):]
	for t.kind == startTag && rest != "" && isSpace(rest[0]) {
		name, value, after, err := cutAttr(rest)
		if err == nil {
			err = checkText(value, true)
		}
		if err != nil {
			return t, err
		}
		rest = after
		if name == "" {
			break
		}
	}
	rest = skipSpace(rest)
	if t.kind == startTag && strings.HasPrefix(rest, "/") {
		t.kind, rest = emptyTag, rest[1:]
	}
	switch {
	case rest == "":
		return t, errCutShort
	case rest[0] != '>' || !isName(t.name):
		return t, errSyntax
	}
	t.raw = data[:len(data)-len(rest)+1]
	return t, nil
}

// cutAside cuts a comment, an instruction or a CDATA section. A document type, and so any entity of its own, is refused.
func cutAside(data string) (token, error) {
	for _, ends := range [][2]string{{"<!--", "-->"}, {"<![CDATA[", "]]>"}, {"<?", "?>"}} {
		rest, found := strings.CutPrefix(data, ends[0])
		if !found {
			continue
		}
		inside, _, found := strings.Cut(rest, ends[1])
		if !found {
			return token{}, errCutShort
		}
		return token{raw: data[:len(ends[0])+len(inside)+len(ends[1])]}, checkText(inside, false)
	}
	if len(data) < len("<![CDATA[") {
		return token{}, errCutShort
	}
	return token{}, errors.New("the XML declares a document type, which a Word file never does")
}

// cutAttr gives no name if the tag has no more attributes.
func cutAttr(data string) (name, value, rest string, err error) {
	rest = skipSpace(data)
	name = rest[:nameLength(rest)]
	if name == "" {
		return "", "", rest, nil
	}
	rest, found := strings.CutPrefix(skipSpace(rest[len(name):]), "=")
	rest = skipSpace(rest)
	switch {
	case rest == "":
		return "", "", "", errCutShort
	case !found || rest[0] != '"' && rest[0] != '\'' || !isName(name):
		return "", "", "", errSyntax
	}
	length := strings.IndexByte(rest[1:], rest[0])
	if length < 0 {
		return "", "", "", errCutShort
	}
	return name, rest[1 : 1+length], rest[2+length:], nil
}

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\r' || c == '\t' }

func skipSpace(s string) string {
	for s != "" && isSpace(s[0]) {
		s = s[1:]
	}
	return s
}

func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' }

func isName(s string) bool { return s != "" && isLetter(s[0]) }

// nameLength takes names in ASCII only, as all of Office's are.
func nameLength(s string) (n int) {
	for n < len(s) && (isLetter(s[n]) || '0' <= s[n] && s[n] <= ':' || s[n] == '-' || s[n] == '.') {
		n++
	}
	return n
}

func isChar(r rune) bool {
	return r >= ' ' && r != 0xfffe && r != 0xffff && utf8.ValidRune(r) || r == '\t' || r == '\n' || r == '\r'
}

// checkText refuses what is not UTF-8, characters that XML does not allow and, in escaped text, unknown references.
func checkText(s string, escaped bool) error {
	for i := 0; i < len(s); i++ {
		c := s[i]
		switch {
		case escaped && (c == '<' || c == '&' && !startsWithReference(s[i+1:])):
			return errSyntax
		case c < ' ' || c >= utf8.RuneSelf:
			r, size := utf8.DecodeRuneInString(s[i:])
			if !isChar(r) || r == utf8.RuneError && size == 1 {
				return errors.New("the XML is not in UTF-8, or has a character that it may not")
			}
			i += size - 1
		}
	}
	return nil
}

func startsWithReference(s string) bool {
	name, _, found := strings.Cut(s[:min(len(s), 12)], ";")
	digits, isNumber := strings.CutPrefix(name, "#")
	if !isNumber {
		return found && (name == "amp" || name == "lt" || name == "gt" || name == "quot" || name == "apos")
	}
	base := 10
	if strings.HasPrefix(digits, "x") {
		base, digits = 16, digits[1:]
	}
	code, err := strconv.ParseUint(digits, base, 31)
	return found && err == nil && isChar(rune(code))
}
