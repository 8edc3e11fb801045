package numbering

import (
	"maps"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// Label is a paragraph's place in a list. Its text is made only when it is wanted.
type Label struct {
	List  *List // nil if the paragraph has no label
	Level int
	// IsOfField means that a field gives it, and IsUnsure that Word may count otherwise: see NextWithFields.
	IsOfField, IsUnsure bool

	numbers [property.MaxLevels]int32
	latin   bool // other scripts are written as figures
}

// A counter numbers the paragraphs of the lists that share it.
type counter struct {
	numbers  [property.MaxLevels]int32
	begun    [property.MaxLevels]bool
	isUnsure bool
}

func (c *counter) count(list *List, level int) {
	for i := range level + 1 {
		if !c.begun[i] {
			c.numbers[i], c.begun[i] = int32(list.Levels[i].Start), true
		} else if i == level {
			c.numbers[i]++
		}
	}
	for i := level + 1; i < property.MaxLevels; i++ {
		if level < i-list.Levels[i].Ignores {
			c.begun[i] = false
		}
	}
}

// Counters numbers a document's paragraphs, which it must be given in order. The zero value is ready.
type Counters struct {
	byName map[string]*counter
	used   map[*List]bool
	last   *List // that was counted
}

// Next counts one paragraph. Each of the document's lists must always be the same pointer.
func (cs *Counters) Next(list *List, level int) Label {
	if cs.byName == nil {
		cs.byName, cs.used = map[string]*counter{}, map[*List]bool{}
	}
	level = min(max(level, 0), property.MaxLevels-1)
	c := cs.byName[list.Counter]
	if c == nil {
		c = &counter{}
		cs.byName[list.Counter] = c
	}
	if list.Levels[level].StartsAgain && !cs.used[list] {
		c.begun[level], cs.used[list] = false, true
	}
	c.count(list, level)
	cs.last = list
	return Label{List: list, Level: level, IsUnsure: c.isUnsure, numbers: c.numbers}
}

// Clone gives counters that go on from here by themselves.
func (cs *Counters) Clone() *Counters {
	clone := &Counters{maps.Clone(cs.byName), maps.Clone(cs.used), cs.last}
	for name, c := range cs.byName {
		own := *c
		clone.byName[name] = &own
	}
	return clone
}

// Numbers has no space, and is never empty. With its list and its level, it is all of a label that no field has had a part in.
func (l Label) Numbers() string {
	var b []byte
	for _, n := range l.numbers {
		b = append(strconv.AppendInt(b, int64(n), 10), '.')
	}
	numbers := string(b)
	for strings.HasSuffix(numbers, ".0.") {
		numbers = strings.TrimSuffix(numbers, "0.")
	}
	return numbers
}

// LabelWith gives the one that has some Numbers.
func (list *List) LabelWith(level int, numbers string) Label {
	l := Label{List: list, Level: min(max(level, 0), property.MaxLevels-1)}
	for i := 0; numbers != ""; i++ {
		var number string
		number, numbers, _ = strings.Cut(numbers, ".")
		n, _ := strconv.Atoi(number)
		l.numbers[i] = int32(n)
	}
	return l
}

func (l Label) String() string {
	if l.List == nil {
		return ""
	}
	own := l.List.Levels[l.Level]
	if own.Format == "bullet" {
		return own.Text
	}
	var b strings.Builder
	for i := 0; i < len(own.Text); i++ {
		if own.Text[i] != '%' || i+1 == len(own.Text) || own.Text[i+1] < '1' || own.Text[i+1] > '9' {
			b.WriteByte(own.Text[i])
			continue
		}
		i++
		level := int(own.Text[i] - '1')
		if level <= l.Level && b.Len() < longestLabel {
			b.WriteString(l.numeral(level))
		}
	}
	return strings.TrimSpace(b.String())
}

// numeral writes the label's number at a level.
func (l Label) numeral(level int) string {
	format := l.List.Levels[level].Format
	if l.List.Levels[l.Level].AllArabic && format != "decimalZero" || l.latin && inScript(1, format) != "" {
		format = "decimal"
	}
	return Numeral(int(l.numbers[level]), format)
}

// longestLabel is the bytes after which a label takes no more numbers. A few bytes of a list could ask for tens of thousands.
const longestLabel = 100

// IsNumber is false of a bullet, and of a paragraph with no label.
func (l Label) IsNumber() bool { return l.number() != "" }

// number is String, but empty for a bullet.
func (l Label) number() string {
	if l.List == nil || l.List.Levels[l.Level].Format == "bullet" {
		return ""
	}
	return l.String()
}

// Context returns the label with more and more of those above it, as a reference writes them: "(i)", "(a)(i)", "1.1(a)(i)".
// The first few are too short for a reference under the label here, where they would name another paragraph.
func (l Label) Context(here Label) (forms []string, tooShort int) {
	written, shared := "", l.sharedLevels(here)
	for l.Level >= 0 && len(written) < longestLabel {
		if own := l.number(); own != "" {
			if l.Level >= shared {
				tooShort = len(forms)
			}
			written = joinLabels(own, written)
			forms = append(forms, written)
		}
		template := l.List.Levels[l.Level].Text
		l.Level--
		for l.Level >= 0 && strings.Contains(template, "%"+strconv.Itoa(l.Level+1)) {
			l.Level--
		}
	}
	return forms, tooShort
}

// InFull is the number as a reference from anywhere would write it, such as "1.1(a)". It is empty for a bullet.
func (l Label) InFull() string {
	if !l.IsNumber() {
		return ""
	}
	forms, _ := l.Context(Label{})
	return strings.Join(strings.Fields(forms[len(forms)-1]), " ")
}

// AsTyped is InFull as a reference in English has it: in figures, where the label is in another script.
func (l Label) AsTyped() string {
	l.latin = true
	return l.InFull()
}

// AtEveryLevel gives the forms of a label at each level of its list.
func (l Label) AtEveryLevel() (all []string) {
	for l.Level = 0; l.List != nil && l.Level < property.MaxLevels; l.Level++ {
		forms, _ := l.Context(Label{})
		all = append(all, forms...)
	}
	return all
}

// sharedLevels counts the clauses that both labels lie within.
func (l Label) sharedLevels(other Label) (n int) {
	if other.List == nil || other.List.Counter != l.List.Counter {
		return 0
	}
	for n <= min(l.Level, other.Level) && l.numbers[n] == other.numbers[n] {
		n++
	}
	return n
}

// joinLabels keeps a full stop only where it parts two numbers: "2.b", but "2(b)".
func joinLabels(upper, lower string) string {
	first, _ := utf8.DecodeRuneInString(lower)
	switch {
	case !unicode.IsLetter(first) && !unicode.IsNumber(first):
		upper = strings.TrimRight(upper, ".")
	case !strings.HasSuffix(upper, ".") && leadingWords.MatchString(lower):
		upper += " "
	}
	return upper + lower
}

// FirstLabels gives that of each level.
func (list *List) FirstLabels() (labels []string) {
	var c counter
	for level := range list.Levels {
		c.count(list, level)
		labels = append(labels, Label{List: list, Level: level, numbers: c.numbers}.String())
	}
	return labels
}
