package structure

import (
	"encoding/binary"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Props are properties by name. A value is "true" or "false", a decimal number, or a word.
// In a change, an empty value removes the property.
type Props map[string]string

// Look is properties as JSON shows them. In a change, nil removes the property.
type Look map[string]any

// Number is a property's value, or 0.
func (p Props) Number(key string) int {
	n, _ := strconv.Atoi(p[key])
	return n
}

// With returns p with some changes, and alters neither.
func (p Props) With(changes Props) Props {
	if len(changes) == 0 {
		return p
	}
	result := make(Props, len(p)+len(changes))
	maps.Copy(result, p)
	maps.Copy(result, changes)
	maps.DeleteFunc(result, func(_, value string) bool { return value == "" })
	return result
}

// A property is something that a client may set.
type property struct {
	name        string
	pattern     *regexp.Regexp // for a word
	least, most float64        // for a number; a property with neither is true or false
	whole       bool
}

func word(name, pattern string) property {
	return property{name: name, pattern: regexp.MustCompile("^(" + pattern + ")$")}
}

const anyName = `[^\x00-\x1f\x{fffe}\x{ffff}]{1,64}`

type properties []property

var textProperties = properties{
	{name: "bold"}, {name: "italic"}, {name: "underline"}, {name: "strike"}, {name: "caps"}, {name: "small_caps"}, {name: "hidden"},
	{name: "size", least: 1, most: 1638},
	word("script", "super|sub|none"), word("font", anyName), word("style", anyName), word("color", "[0-9A-Fa-f]{6}"),
	word("highlight", "none|black|white|yellow|green|cyan|magenta|blue|red|lightGray|dark(Blue|Cyan|Green|Magenta|Red|Yellow|Gray)"),
}

var paragraphProperties = properties{
	word("style", anyName), word("list", anyName), word("align", "left|center|right|justify"),
	{name: "level", most: maxLevels - 1, whole: true}, {name: "outline", least: 1, most: 9, whole: true},
	{name: "indent", least: -1584, most: 1584}, {name: "first_line", least: -1584, most: 1584},
	{name: "before", most: 1584}, {name: "after", most: 1584},
}

// longestShown bounds a name that came from a file, which a view repeats for every run or paragraph. A client can set none so long.
const longestShown = 256

// look leaves out whatever a client could not set.
func (known properties) look(p Props) Look {
	var look Look
	for _, k := range known {
		value := p[k.name]
		if value == "" {
			continue
		}
		if look == nil {
			look = Look{}
		}
		switch {
		case k.pattern != nil:
			look[k.name] = strings.ToValidUTF8(value[:min(len(value), longestShown)], "")
		case k.most != 0:
			look[k.name], _ = strconv.ParseFloat(value, 64)
		default:
			look[k.name] = value == "true"
		}
	}
	return look
}

// parse checks a client's change.
func (known properties) parse(look Look) (Props, error) {
	p := Props{}
	for name, value := range look {
		i := known.index(name)
		if i < 0 {
			return nil, problem.New(problem.BadRequest, "there is no property %.40q here: docs/structure.md lists them", name)
		}
		parsed, ok := known[i].parse(value)
		if !ok {
			return nil, problem.New(problem.BadRequest, "%s cannot have that value: docs/structure.md says which it can", name)
		}
		p[name] = parsed
	}
	return p, nil
}

func (known properties) index(name string) int {
	return slices.IndexFunc(known, func(k property) bool { return k.name == name })
}

func (k property) parse(value any) (string, bool) {
	switch v := value.(type) {
	case nil:
		return "", true
	case bool:
		return strconv.FormatBool(v), k.pattern == nil && k.most == 0
	case string:
		return v, k.pattern != nil && k.pattern.MatchString(v)
	case float64:
		s := strconv.FormatFloat(v, 'f', 2, 64)
		s = strings.TrimSuffix(strings.TrimRight(s, "0"), ".")
		return s, k.most != 0 && k.least <= v && v <= k.most && !(k.whole && strings.Contains(s, "."))
	}
	return "", false
}

func (p Props) write(w *wire.Writer) {
	w.Count(len(p))
	for _, key := range slices.Sorted(maps.Keys(p)) {
		w.Text(key)
		w.Text(p[key])
	}
}

// fields reads a pin's data without copying it. Past the end, or after a bad field, every read gives zero.
type fields string

func (f *fields) uint() (n uint64) {
	for i := 0; i < len(*f) && i < binary.MaxVarintLen64; i++ {
		n |= uint64((*f)[i]&0x7f) << (7 * i)
		if (*f)[i] < 0x80 {
			*f = (*f)[i+1:]
			return n
		}
	}
	*f = ""
	return 0
}

func (f *fields) int() int { return int(f.uint() & (1<<31 - 1)) }

// count reads the length of a list whose elements take a byte at least.
func (f *fields) count() int {
	n := f.int()
	return min(n, len(*f))
}

func (f *fields) text() string {
	n := f.count()
	s := string((*f)[:n])
	*f = (*f)[n:]
	return s
}

func (f *fields) props() Props {
	n := f.count()
	if n == 0 {
		return nil
	}
	p := make(Props, n)
	for range n {
		key := f.text()
		p[key] = f.text()
	}
	return p
}
