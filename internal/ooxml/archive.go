package ooxml

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"
)

const (
	// MaxUnpacked is the most bytes that a file's parts may come to. Three million characters take 20 to 80 MB.
	MaxUnpacked = 200 << 20
	maxParts    = 5000
	longestName = 1024
	// A file that unpacks to more than suspectAbove may shrink by at most maxRatio. Real XML shrinks by 10 to 60, and zeros by 1,000.
	suspectAbove = 32 << 20
	maxRatio     = 500
)

// Archive is an Office file: a zip of parts.
type Archive struct {
	files  []*zip.File
	byName map[string]*zip.File // in lower case
	afford Afford
	// streamBytes is the most that any stream has needed so far. Parts are read one after the other.
	streamBytes int
}

// Afford is asked before reading takes memory that the file's size does not show. It reports whether to go on.
type Afford func(bytes int) bool

var errNoMemory = errors.New("there is no memory to read it")

// partBytes is about what it takes to know of a part, apart from its name.
const partBytes = 512

// OpenArchive unpacks nothing. It trusts the sizes that the zip declares, because reading a part fails if it is any larger.
func OpenArchive(file []byte, afford Afford) (*Archive, error) {
	// The zip reader lists every part before it can be asked how many there are. Each has this signature.
	if !afford(partBytes * bytes.Count(file, []byte("PK\x01\x02"))) {
		return nil, errNoMemory
	}
	z, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return nil, errors.New("it is not a zip archive, as a .docx is (an old .doc or a file with a password is not)")
	}
	z.RegisterDecompressor(zip.Deflate, flate.NewReader)
	a := &Archive{files: z.File, byName: map[string]*zip.File{}, afford: afford}
	unpacked := uint64(0)
	for _, f := range z.File {
		name := strings.ToLower(f.Name)
		if a.byName[name] != nil {
			return nil, fmt.Errorf("it has two parts named %.80q", f.Name)
		}
		if len(name) > longestName {
			return nil, fmt.Errorf("the name of its part %.80q is too long", f.Name)
		}
		a.byName[name] = f
		unpacked += min(f.UncompressedSize64, MaxUnpacked+1)
	}
	if len(z.File) > maxParts || unpacked > MaxUnpacked || unpacked > max(suspectAbove, maxRatio*uint64(len(file))) {
		return nil, fmt.Errorf("%d parts that unpack to %d bytes or more are %w", len(z.File), unpacked, ErrTooLarge)
	}
	return a, a.checkBounds(len(file))
}

// checkBounds sees to it that every part can be copied, and that parts do not share their bytes, which a copy would multiply.
func (a *Archive) checkBounds(size int) error {
	packed := uint64(0)
	for _, f := range a.files {
		offset, err := f.DataOffset()
		packed += min(f.CompressedSize64, uint64(size)+1)
		if err != nil || packed > uint64(size) || uint64(offset)+f.CompressedSize64 > uint64(size) {
			return fmt.Errorf("the part %.80q is damaged", f.Name)
		}
	}
	return nil
}

// Has reports whether there is a part of some name.
func (a *Archive) Has(name string) bool { return a.byName[strings.ToLower(name)] != nil }

// Names yields those of all the parts, in lower case.
func (a *Archive) Names() iter.Seq[string] { return maps.Keys(a.byName) }

// Open returns a part's bytes. They need no closing.
func (a *Archive) Open(name string) (io.Reader, error) {
	f := a.byName[strings.ToLower(name)]
	if f == nil {
		return nil, fmt.Errorf("it has no part %.80q", name)
	}
	return f.Open()
}

// Stream reads a part.
func (a *Archive) Stream(name string) (*Stream, error) {
	r, err := a.Open(name)
	return &Stream{source: r, mayGrow: a.affordStream}, err
}

func (a *Archive) affordStream(bytes int) bool {
	more := max(0, bytes-a.streamBytes)
	a.streamBytes += more
	return a.afford(more)
}

// Each visits the elements directly within a part's root. A part that is not there has none.
func (a *Archive) Each(name string, visit func(*Node)) error {
	if !a.Has(name) {
		return nil
	}
	return a.rewrite(name, io.Discard, Change{Child: func(n *Node) string {
		if n.Name != "" {
			visit(n)
		}
		return ""
	}})
}

// Whole returns a part's root with all that it holds, which may be as much as one paragraph.
func (a *Archive) Whole(name string) (*Node, error) {
	s, err := a.Stream(name)
	if err != nil {
		return nil, err
	}
	_, root := s.root(s.Next)
	return root, s.Err()
}

// Replace adds a part, or gives one other bytes, for all later reads and copies. They are kept packed.
func (a *Archive) Replace(name string, write func(*bufio.Writer) error) error {
	var packed bytes.Buffer
	c, old := a.CopyTo(&packed), a.byName[strings.ToLower(name)]
	if old != nil {
		name = old.Name
	}
	c.Write(name, write)
	if err := errors.Join(c.err, c.zip.Close()); err != nil {
		return err
	}
	z, err := zip.NewReader(bytes.NewReader(packed.Bytes()), int64(packed.Len()))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return err
	}
	if old == nil {
		old = new(zip.File)
		a.files, a.byName[strings.ToLower(name)] = append(a.files, old), old
	}
	*old = *z.File[0]
	return nil
}

// Put is Replace with some bytes.
func (a *Archive) Put(name, content string) error {
	return a.Replace(name, func(w *bufio.Writer) error {
		_, err := w.WriteString(content)
		return err
	})
}

// Change rewrites a part. If there is none, it starts from the empty one that is given.
func (a *Archive) Change(name, empty string, change Change) error {
	return a.Replace(name, a.changed(name, empty, change))
}

func (a *Archive) changed(name, empty string, change Change) func(*bufio.Writer) error {
	return func(w *bufio.Writer) error {
		if a.Has(name) {
			return a.rewrite(name, w, change)
		}
		return NewStream(strings.NewReader(empty)).rewrite(w, change)
	}
}

// Checksum tells a part from those with other bytes, without unpacking it. It is empty if there is none of that name.
func (a *Archive) Checksum(name string) string {
	if f := a.byName[strings.ToLower(name)]; f != nil {
		return fmt.Sprint(f.CRC32, "/", f.UncompressedSize64)
	}
	return ""
}

// Amend replaces a part with one whose elements have been rewritten, if any would differ. It may ask about each twice.
func (a *Archive) Amend(name string, child func(*Node) string) error {
	if differs, err := a.wouldDiffer(name, child); !differs {
		return err
	}
	return a.Replace(name, func(w *bufio.Writer) error { return a.rewrite(name, w, Change{Child: child}) })
}

// Append replaces a part with one that has some more elements in its root.
func (a *Archive) Append(name, xml string) error {
	return a.Replace(name, func(w *bufio.Writer) error { return a.rewrite(name, w, Change{End: func() string { return xml }}) })
}

func (a *Archive) wouldDiffer(name string, child func(*Node) string) (differs bool, err error) {
	err = a.Each(name, func(n *Node) { differs = differs || child(n) != n.Raw })
	return differs, err
}

// Change alters the children of a part's root.
type Change struct {
	Child func(*Node) string // returns what to write in a child's place; nil keeps each
	End   func() string      // returns what to add after them; may be nil
	Bare  bool               // leaves out the comments and instructions around the root
}

// Header begins a part.
const Header = `<?xml version="1.0" encoding="UTF-8" standalone="yes"?>` + "\n"

func (a *Archive) rewrite(name string, w io.Writer, c Change) error {
	s, err := a.Stream(name)
	if err == nil {
		err = s.rewrite(w, c)
	}
	if err != nil {
		return fmt.Errorf("%.80s: %w", name, err)
	}
	return nil
}

// rewrite copies a part with a change. Errors in writing are left to w.
func (s *Stream) rewrite(w io.Writer, c Change) error {
	prologue, root := s.Root()
	if c.Bare {
		prologue = Header
	}
	io.WriteString(w, prologue+root.Open())
	for s.Peek() != nil {
		n := s.Next()
		if c.Child == nil {
			io.WriteString(w, n.Raw)
		} else {
			io.WriteString(w, c.Child(n))
		}
	}
	if c.End != nil {
		io.WriteString(w, c.End())
	}
	s.Leave()
	io.WriteString(w, root.Close())
	if epilogue := s.End(); !c.Bare {
		io.WriteString(w, epilogue)
	}
	return s.Err()
}

// Relationship is a reference from one part to another, or to something outside.
type Relationship struct {
	ID     string
	Type   string // the last word of it, such as "styles"
	Target string // a part's name, or an address
}

// RelationshipsOf names the part that holds another's relationships. The file's own are those of "".
func RelationshipsOf(part string) string {
	folder, name := path.Split(part)
	return folder + "_rels/" + name + ".rels"
}

// Relationships returns those of a part.
func (a *Archive) Relationships(part string) (all []Relationship, err error) {
	err = a.Each(RelationshipsOf(part), func(n *Node) {
		if len(all) == maxRelationships || !a.afford(2*(len(n.Tag)+len(part))) {
			return
		}
		all = append(all, RelationshipOf(part, n))
	})
	return all, err
}

// Main names the part that is the document, and gives its relationships.
func (a *Archive) Main() (name string, related []Relationship, err error) {
	top, err := a.Relationships("")
	i := slices.IndexFunc(top, func(r Relationship) bool { return r.Type == "officeDocument" })
	if err != nil || i < 0 || !a.Has(top[i].Target) || !a.Has(ContentTypes) {
		return "", nil, cmp.Or(err, errors.New("it is a zip archive, but has no Word document in it"))
	}
	related, err = a.Relationships(top[i].Target)
	return top[i].Target, related, err
}

// ContentTypes is the part that says what each of the others is.
const ContentTypes = "[Content_Types].xml"

// RelationshipOf reads one of a part's.
func RelationshipOf(part string, n *Node) Relationship {
	r := Relationship{strings.Clone(n.Attr("Id")), strings.Clone(path.Base(n.Attr("Type"))), strings.Clone(n.Attr("Target"))}
	if name, isAbsolute := strings.CutPrefix(r.Target, "/"); isAbsolute {
		r.Target = name
	} else if n.Attr("TargetMode") != "External" {
		r.Target = path.Join(path.Dir(part), r.Target)
	}
	return r
}

const maxRelationships = 100_000

// Copy is a new file in the making. Any part that it is not given is copied from the old one, still packed.
type Copy struct {
	// IsStamped gives the parts that are written another time of day, which changes none of their bytes: see IsUnstampedCopy.
	IsStamped bool

	from    *Archive
	zip     *zip.Writer
	handled map[string]bool
	err     error
}

// CopyTo starts a copy.
func (a *Archive) CopyTo(w io.Writer) *Copy {
	c := &Copy{from: a, zip: zip.NewWriter(w), handled: map[string]bool{}}
	c.zip.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, 5) })
	return c
}

// Write replaces or adds a part, unless it has been written or dropped already.
func (c *Copy) Write(name string, write func(*bufio.Writer) error) {
	if c.err != nil || c.handled[strings.ToLower(name)] {
		return
	}
	c.Drop(name)
	stamp := uint16(0)
	if c.IsStamped {
		stamp = noon
	}
	w, err := c.zip.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, ModifiedDate: firstDay, ModifiedTime: stamp}) //lint:ignore SA1019 Modified adds a field that Word does not write.
	if err != nil {
		c.err = err
		return
	}
	buffered, finish := beside(w)
	c.err = errors.Join(write(buffered), finish())
}

// firstDay is 1 January 1980. With one date, one version always exports as the same bytes.
const firstDay, noon = 1<<5 | 1, 12 << 11

// IsUnstampedCopy reports whether a Copy without a stamp wrote a part.
func (a *Archive) IsUnstampedCopy(name string) bool {
	return a.IsCopy(name) && a.byName[strings.ToLower(name)].ModifiedTime == 0
}

// IsCopy reports whether a Copy wrote a part. Word gives its parts that date too, but never puts their sizes behind them.
func (a *Archive) IsCopy(name string) bool {
	const sizesFollow, zipVersion = 8, 20
	f := a.byName[strings.ToLower(name)]
	return f != nil && f.ModifiedDate == firstDay && f.Flags == sizesFollow && f.CreatorVersion == zipVersion && len(f.Extra) == 0
}

// Change rewrites a part. If there is none, it starts from the empty one that is given.
func (c *Copy) Change(name, empty string, change Change) {
	c.Write(name, c.from.changed(name, empty, change))
}

// Amend is like Change, but leaves a part as it is, packed or missing, unless one of its elements would differ. It may ask about each twice.
func (c *Copy) Amend(name string, change Change) error {
	differs, err := c.from.wouldDiffer(name, change.Child)
	if differs {
		c.Change(name, "", change)
	}
	return err
}

// AmendBytes is Amend for a part that is no XML. It leaves one as it is that would take far more memory than the file does.
func (c *Copy) AmendBytes(name string, change func([]byte) []byte) error {
	f := c.from.byName[strings.ToLower(name)]
	if f == nil || f.UncompressedSize64 > max(maxElementBytes, 2*f.CompressedSize64) {
		return nil
	}
	part, err := f.Open()
	if err != nil {
		return err
	}
	content := make([]byte, f.UncompressedSize64)
	if _, err = io.ReadFull(part, content); err != nil {
		return nil // A part that is damaged goes out as it came.
	}
	if changed := change(content); !bytes.Equal(changed, content) {
		c.Write(f.Name, func(w *bufio.Writer) error {
			_, err := w.Write(changed)
			return err
		})
	}
	return nil
}

// Drop leaves a part out.
func (c *Copy) Drop(name string) { c.handled[strings.ToLower(name)] = true }

// Close copies the other parts, and returns the first error.
func (c *Copy) Close() error {
	for _, f := range c.from.files {
		if c.err == nil && !c.handled[strings.ToLower(f.Name)] && !strings.HasSuffix(f.Name, "/") {
			c.err = c.zip.Copy(f)
		}
	}
	return errors.Join(c.err, c.zip.Close())
}
