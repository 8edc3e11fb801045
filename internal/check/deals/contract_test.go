package deals

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// No two clauses share a word of their forms, so a word in the wrong clause shows. Each has two slots: a figure and a word.
var forms = map[string]string{
	"Fees":      "Fees. Client pays %s euros within %s days.",
	"Liability": "Liability. Damages never exceed %s dollars over %s years.",
	"Notices":   "Notices. Letters above %s yen arrive after %s mornings.",
	"Audit":     "Audit. Inspectors sample %s records every %s months.",
	"Storage":   "Storage. Supplier holds %s pallets for %s weeks.",
	"Insurance": "Insurance. Cover reaches %s francs across %s quarters.",
	"Training":  "Training. Tutors bill %s crowns per %s lessons.",
	"Escrow":    "Escrow. Bank retains %s pounds until %s summers.",
}

var (
	original    = []string{"Fees", "Liability", "Notices", "Audit", "Storage", "Insurance"}
	addable     = []string{"Training", "Escrow"}
	firstValues = values{"1,500,000", "thirty"}
	numberWords = strings.Fields("two four five six seven eight nine ten eleven twelve fifteen twenty forty fifty sixty seventy eighty ninety")
)

// signature names the last line, which is no clause.
const signature = "Signed"

const (
	figureSlot = iota
	wordSlot
)

type values [2]string

func wordsOf(clause string, v values) string { return fmt.Sprintf(forms[clause], v[0], v[1]) }

var shapes = func() map[string]*regexp.Regexp {
	all := map[string]*regexp.Regexp{}
	for clause, form := range forms {
		all[clause] = regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(form), "%s", `(\S+)`) + "$")
	}
	return all
}()

// A place is a line of a text, whose characters are all of one byte. It ends behind its \n.
type place struct {
	from, to int
	values   values
	slots    [2]int // where the values begin
}

// find gives the line that begins with a name, if no other has that. A clause must also have its shape.
func find(text, name string) (p place, found bool) {
	p.from = strings.Index(text, name+".")
	if strings.Count(text, name+".") != 1 || p.from > 0 && text[p.from-1] != '\n' {
		return place{}, false
	}
	line, _, _ := strings.Cut(text[p.from:], "\n")
	if p.to = p.from + len(line) + 1; name == signature {
		return p, true
	}
	m := shapes[name].FindStringSubmatchIndex(line)
	if m == nil {
		return place{}, false
	}
	p.values, p.slots = values{line[m[2]:m[3]], line[m[4]:m[5]]}, [2]int{p.from + m[2], p.from + m[4]}
	return p, true
}

// A rewording gives a slot a new value, by retyping the bytes [from, to) of the old one.
type rewording struct {
	value, typed string
	from, to     int
}

func (s step) rewordingOf(old string) rewording {
	r := rand.New(rand.NewPCG(s.salt, 0))
	switch {
	case s.slot == wordSlot:
		word := pick(r, slices.DeleteFunc(slices.Clone(numberWords), func(w string) bool { return w == old }))
		return rewording{word, word, 0, len(old)}
	case s.isOfOneDigit:
		at := pick(r, []int{0, 2, 3, 4, 6, 7, 8})
		digit := string(pick(r, []rune(strings.ReplaceAll("123456789", old[at:at+1], ""))))
		return rewording{old[:at] + digit + old[at+1:], digit, at, at + 1}
	}
	figure := fmt.Sprintf("%d,%03d,%03d", 1+r.IntN(9), r.IntN(1000), r.IntN(1000))
	return rewording{figure, figure, 0, len(old)}
}

func pick[T any](r *rand.Rand, all []T) T { return all[r.IntN(len(all))] }
