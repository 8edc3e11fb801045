package cold

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// A firm's documents follow from their numbers, so that any answer can be checked without keeping them.
const perMatter, mattersPerClient = 100, 5

var (
	syllables = strings.Fields("al ber cor dan el fen gar hol is jan kel lor mül nor ost pen quin ros sten tor ul var wes yor zel bri cas dro ev fal")
	kinds     = strings.Fields("lease letter memo agreement deed invoice notice minutes licence guarantee opinion schedule amendment waiver novation escrow")
	stages    = strings.Fields("draft signed final revised executed")
	words     = strings.Fields("the of and to in shall any party this agreement or be by with under such that for as not tenant landlord rent notice days " +
		"written consent term premises payment liability clause pursuant obligations reasonable provided including without limitation date law court")
)

type paper struct {
	name, matter, title string
	client              string
	changedMS           int64
}

func draw(number, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(number), uint64(stream)))
}

func clientName(client int) string {
	r, name := draw(client, 1), ""
	for range 3 {
		name += syllables[r.IntN(len(syllables))]
	}
	return name
}

func matterOf(matter int) string {
	return fmt.Sprintf("%s-%d", strings.ReplaceAll(clientName(matter/mattersPerClient), "ü", "u"), matter)
}

// paperOf makes the first kinds the commonest. A matter's documents were changed within a year, in one of twenty.
func paperOf(number int) paper {
	const year, first = 365 * 24 * 3600 * 1000, 1_100_000_000_000
	r, matter := draw(number, 2), number/perMatter
	kind, client := kinds[r.IntN(1+r.IntN(len(kinds)))], clientName(matter/mattersPerClient)
	p := paper{matter: matterOf(matter), client: client, changedMS: first + draw(matter, 3).Int64N(20*year) + r.Int64N(year)}
	p.name = fmt.Sprintf("%s.%s-%d", p.matter, kind, number)
	p.title = fmt.Sprintf("%s%s, %s v %s (%s)", strings.ToUpper(kind[:1]), kind[1:], client, clientName(r.IntN(1e6)), stages[r.IntN(len(stages))])
	return p
}

// textOf has about a thousand bytes.
func textOf(number int) string {
	r := draw(number, 4)
	text := fmt.Appendf(make([]byte, 0, 1100), "No. %d.", number)
	for len(text) < 1000 {
		text = append(append(text, ' '), words[r.IntN(len(words))]...)
	}
	return string(text)
}
