// Package property says which properties text and paragraphs can have, and turns them from JSON and into it.
package property

import (
	"iter"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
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

// Set is the properties that a client may give to one sort of thing.
type Set []property

// OfText are those of characters.
var OfText = Set{
	{name: "bold"}, {name: "italic"}, {name: "underline"}, {name: "strike"}, {name: "caps"}, {name: "small_caps"}, {name: "hidden"},
	{name: "size", least: 1, most: 1638},
	word("script", "super|sub|none"), word("font", anyName), word("style", anyName), word("color", "[0-9A-Fa-f]{6}"),
	word("highlight", "none|black|white|yellow|green|cyan|magenta|blue|red|lightGray|dark(Blue|Cyan|Green|Magenta|Red|Yellow|Gray)"),
}

// OfParagraph are those of paragraphs.
var OfParagraph = Set{
	word("style", anyName), word("list", anyName), word("align", "left|center|right|justify"),
	{name: "level", most: MaxLevels - 1, whole: true}, {name: "outline", least: 1, most: 9, whole: true},
	{name: "indent", least: -1584, most: 1584}, {name: "first_line", least: -1584, most: 1584},
	{name: "before", most: 1584}, {name: "after", most: 1584},
}

// longestShown bounds a name that came from a file, which a view repeats for every run or paragraph. A client can set none so long.
const longestShown = 256

// Look leaves out whatever a client could not set.
func (known Set) Look(p Props) Look {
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

// Parse checks a client's change.
func (known Set) Parse(look Look) (Props, error) {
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

func (known Set) index(name string) int {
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

// Agree takes an absent value for false, or 0.
func (known Set) Agree(key, a, b string) bool {
	isOff := func(value string) bool { return value == "" || value == "false" || value == "0" }
	return a == b || known[known.index(key)].pattern == nil && isOff(a) && isOff(b)
}

// Names yields them all.
func (known Set) Names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, k := range known {
			if !yield(k.name) {
				return
			}
		}
	}
}

// Has reports whether a client may set a property.
func (known Set) Has(name string) bool { return known.index(name) >= 0 }

// Allows reports whether a client could have set a property to a value.
func (known Set) Allows(name, value string) bool {
	parsed, err := known.Parse(known.Look(Props{name: value}))
	return err == nil && parsed[name] == value
}

// Def names a definition: properties that an import stored once. The zero Def has none.
type Def int64

// MaxLevels is how many a list has.
const MaxLevels = 9

// Numbers reads a value that is a list of them, with spaces between.
func Numbers(list string) (ns []int) {
	for field := range strings.FieldsSeq(list) {
		n, _ := strconv.Atoi(field)
		ns = append(ns, n)
	}
	return ns
}
