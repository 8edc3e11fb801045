package text

import (
	"encoding/binary"
	"iter"
	"strings"
)

// Look is a character's values, by key. Neither keys nor values mean anything to this package.
// Equal looks are equal strings: each key and its value in the keys' order, each behind its length as a varint.
// No key or value is empty, and the zero Look has none.
type Look string

// All yields the keys in order, with their values.
func (l Look) All() iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for l != "" {
			var key, value string
			key, value, l = l.first()
			if !yield(key, value) {
				return
			}
		}
	}
}

// Get returns a key's value, or nothing.
func (l Look) Get(key string) string {
	for k, value := range l.All() {
		if k == key {
			return value
		}
	}
	return ""
}

// Split parts the keys that sort before one from the rest. The two, end to end, are l again.
func (l Look) Split(key string) (before, rest Look) {
	for rest = l; rest != ""; {
		k, _, behind := rest.first()
		if k >= key {
			break
		}
		rest = behind
	}
	return l[:len(l)-len(rest)], rest
}

// With returns the look in which a key has a value. An empty value removes the key.
func (l Look) With(key, value string) Look {
	before, behind := l.Split(key)
	old := ""
	if k, v, rest := behind.first(); k == key {
		old, behind = v, rest
	}
	if old == value {
		return l
	}
	var out strings.Builder
	out.Grow(len(before) + len(key) + len(value) + len(behind) + 4)
	out.WriteString(string(before))
	if value != "" {
		writeLookField(&out, key)
		writeLookField(&out, value)
	}
	out.WriteString(string(behind))
	return Look(out.String())
}

// IsValid reports whether l is encoded as With would have it.
func (l Look) IsValid() bool {
	var again strings.Builder
	previous := ""
	for key, value := range l.All() {
		if key <= previous || value == "" {
			return false
		}
		writeLookField(&again, key)
		writeLookField(&again, value)
		previous = key
	}
	return again.String() == string(l)
}

func (l Look) first() (key, value string, rest Look) {
	key, rest = l.field()
	value, rest = rest.field()
	return key, value, rest
}

// field gives nothing if the look is cut short.
func (l Look) field() (string, Look) {
	if l != "" && l[0] < 0x80 && int(l[0]) < len(l) { // Nearly all are so short.
		end := 1 + int(l[0])
		return string(l[1:end]), l[end:]
	}
	n, size := binary.Uvarint([]byte(l[:min(len(l), binary.MaxVarintLen32)]))
	if size <= 0 || n > uint64(len(l)-size) {
		return "", ""
	}
	return string(l[size : size+int(n)]), l[size+int(n):]
}

func writeLookField(out *strings.Builder, field string) {
	var length [binary.MaxVarintLen64]byte
	out.Write(binary.AppendUvarint(length[:0], uint64(len(field))))
	out.WriteString(field)
}
