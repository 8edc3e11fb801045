package policy

import (
	"bytes"
	"encoding/binary"
	"time"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A node reads 100,000 settings before it is ready. So they have a codec of their own, and their texts are read in place.
//
//	settingPrefix, kind, name, value, tag, depth, replaces, if-match, maker, extension
//
// The value has its length before it, so that a kind of a later build is kept and passed on.

// settingPrefix begins the bytes of a setting, and of no JSON.
const settingPrefix = 1

// tentative begins the extension of such a change. It is the first field of a protobuf message, set to true.
const tentative = "\x08\x01"

// listsShares begins the extension of such a change instead. It is the second field, whose bytes are the shares' keys.
const listsShares = "\x12"

func isSetting(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == settingPrefix }

// encodeValue gives all of a setting that its request chose.
func encodeValue(s access.Setting) wire.Writer {
	var w, value wire.Writer
	switch m := s.Matter; s.Kind {
	case access.OfMatter:
		value.Text(m.Title)
		value.Text(m.Client)
		value.Bool(m.Restricted)
		value.Bool(m.Providers != nil)
		writeTexts(&value, m.Providers)
		value.Count(len(m.Team))
		for _, member := range m.Team {
			value.Text(member.Name)
			value.Text(member.Group)
			value.Text(string(member.Role))
		}
	case access.OfCap:
		value.Int(s.Cap)
	case access.OfUpgrade:
		value.Uint(uint64(s.From))
	case access.OfPrices:
		value.Count(len(s.Prices))
		for _, p := range s.Prices {
			for _, number := range [...]int64{p.FromMS, p.Input, p.CacheRead, p.CacheWrite, p.Output} {
				value.Int(number)
			}
		}
	default:
		value.Text(s.FiledIn)
	}
	w.Byte(settingPrefix)
	w.Uint(uint64(s.Kind))
	w.Text(s.Name)
	w.Bytes(value)
	return w
}

func encodeSetting(c access.SettingChange, ifMatch []string, by *maker) (record, error) {
	w := encodeValue(c.Setting)
	w.Fixed64(c.Tag)
	w.Uint(uint64(c.Depth))
	w.Count(len(c.Replaces))
	for _, tag := range c.Replaces {
		w.Fixed64(tag)
	}
	writeTexts(&w, ifMatch)
	w.Text(by.ID)
	w.Text(by.Name)
	w.Int(by.Issued.Unix())
	w.Uint(uint64(by.Issued.Nanosecond()))
	writeTexts(&w, by.Groups)
	writeTexts(&w, by.Lifted)
	w.Text(by.Restore)
	switch {
	case c.Tentative:
		w.Extension(tentative)
	case c.ListsShares:
		var keys []byte
		for _, key := range c.Shares {
			keys = binary.LittleEndian.AppendUint64(keys, key)
		}
		w.Extension(wire.Extension(protowire.AppendBytes([]byte(listsShares), keys)))
	default:
		w.EmptyExtension()
	}
	return decodeRecord(w)
}

func writeTexts(w *wire.Writer, texts []string) {
	w.Count(len(texts))
	for _, text := range texts {
		w.Text(text)
	}
}

// inPlace reads a record's bytes, which never change. Whoever keeps one of its texts must copy that, or keeps them all.
type inPlace struct{ *wire.Reader }

func (r inPlace) text() string {
	b := r.Bytes()
	return unsafe.String(unsafe.SliceData(b), len(b))
}

func (r inPlace) texts() []string {
	texts := make([]string, r.Count())
	for i := range texts {
		texts[i] = r.text()
	}
	return texts
}

func decodeSetting(r record) (record, error) {
	in, c := inPlace{wire.NewReader(r.encoded[1:])}, new(access.SettingChange)
	c.Kind, c.Name = access.Kind(in.Below(1<<32)), in.text()
	value := inPlace{wire.NewReader(in.Bytes())}
	switch c.Kind {
	case access.OfMatter:
		c.Matter = value.matter()
	case access.OfFiling:
		c.FiledIn = value.text()
	case access.OfCap:
		c.Cap = max(value.Int(), pool.NoLimit)
	case access.OfUpgrade:
		c.From = pool.Date(value.Uint())
	case access.OfPrices:
		for range value.Count() {
			from := value.Int()
			c.Prices = append(c.Prices, access.Price{FromMS: from, Counts: pool.Counts{Input: value.Int(), CacheRead: value.Int(), CacheWrite: value.Int(), Output: value.Int()}})
		}
	}
	c.ID, c.Tag, c.Depth = r.checksum(), in.Fixed64(), uint32(in.Below(1<<32))
	for range in.Count() {
		c.Replaces = append(c.Replaces, in.Fixed64())
	}
	r.setting, r.shutsOut, r.fence.IfMatch = c, true, in.texts()
	r.maker = &maker{ID: in.text(), Name: in.text(), Issued: time.Unix(in.Int(), int64(in.Uint())), Groups: in.texts(), Lifted: in.texts(), Restore: in.text()}
	if !readExtension(c, in.Bytes()) || value.Err() != nil {
		in.Fail()
	}
	return r, in.End()
}

// readExtension reports whether the fields that it knows are whole.
func readExtension(c *access.SettingChange, extension []byte) bool {
	c.Tentative = bytes.HasPrefix(extension, []byte(tentative))
	field, isList := bytes.CutPrefix(extension, []byte(listsShares))
	if !isList {
		return true
	}
	keys, size := protowire.ConsumeBytes(field)
	for ; len(keys) >= 8; keys = keys[8:] {
		c.Shares = append(c.Shares, binary.LittleEndian.Uint64(keys))
	}
	c.ListsShares = true
	return size > 0 && len(keys) == 0
}

func (r inPlace) matter() access.Matter {
	m := access.Matter{Title: r.text(), Client: r.text(), Restricted: r.Bool()}
	if limits, providers := r.Bool(), r.texts(); limits {
		m.Providers = providers
	}
	m.Team = make([]access.TeamMember, r.Count())
	for i := range m.Team {
		m.Team[i] = access.TeamMember{Name: r.text(), Group: r.text(), Role: auth.Role(r.text())}
	}
	return m
}
