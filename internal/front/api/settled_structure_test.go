package api

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

// shape is all that a version shows.
func (d noted) shape(version string) string {
	d.Helper()
	return encoded(decoded[read.View](d.want("GET "+d.path+"/structure?at="+version, "", 200)).Paragraphs)
}

// Ann deletes some words while Bob changes a few of them. Settling with the original, or with his wording, must give back that whole document.
func TestASettlementBringsBackTheStructureOfItsWords(t *testing.T) {
	t.Parallel()
	const words = "Fees\nThe cap is 106 euros, net of tax.\nSetup\n500\nSupport\n900\nSigned today.\n"
	at := func(part string) int { return strings.Index(words, part) }
	first := fmt.Sprintf(`"patches":[{"at":0,"insert":%q}],"operations":[{"op":"paragraph","from":0,"to":0,"set":{"style":"Heading1"}},{"op":"paragraph","from":5,"to":5,"set":{"list":"decimal"}},
		{"op":"format","from":%d,"to":%d,"set":{"script":"super"}},{"op":"add_note","at":%d,"text":"Yearly."},{"op":"add_link","from":%d,"to":%d,"target":"https://example.com/"},
		{"op":"make_table","from":%d,"to":%d,"columns":2}]`, words, at("6"), at("6")+1, at(","), at("tax"), at("tax")+3, at("Setup"), at("Signed")-1)
	cluster, r := startQuickSites(t), rand.New(rand.NewPCG(1, 2))
	for i, c := range []struct{ deleted, old, new string }{
		{"Setup\n500\n", "500", "600"}, {"Support\n900\n", "Support", "Care"}, {"Setup\n500\nSupport\n900\n", "900", "950"},
		{"The cap is 106 euros, net of tax.\n", "cap", "limit"}, {"The cap is 106 euros, net of tax.\n", "6", "7"}, {"106 euros, net of tax", "net", "free"},
		{"es\nThe cap is 106", "cap", "limit"},
	} {
		for variant := range 8 {
			isOriginal, isAnnFirst, route := variant&1 != 0, variant&2 != 0, []string{"/edits", "/structure"}[variant/4]
			t.Run(fmt.Sprint(i, "-", variant), func(t *testing.T) {
				sites := cluster.of(t)
				d := noted{rig: sites[r.IntN(len(sites))], path: fmt.Sprint("/v1/docs/d", i, "-", variant)}
				d.base = d.send("/structure", "ann:1", d.want("PUT "+d.path, "", 201).version(), first, 200)
				ann := func() {
					d.send(route, "ann:2", d.base, fmt.Sprintf(`"patches":[{"at":%d,"delete":%d}]`, at(c.deleted), len(c.deleted)), 200)
				}
				if isAnnFirst {
					ann()
				}
				bob := fmt.Sprintf(`"patches":[{"at":%d,"delete":%d,"insert":%q}]`, at(c.old), len(c.old), c.new)
				d.send("/edits", "bob:1", d.base, bob, 200)
				ann()

				listed := decoded[conflictsAnswer](d.want("GET "+d.path+"/conflicts?fresh=true", "", 200))
				text := c.deleted
				if !isOriginal {
					text = strings.Replace(text, c.old, c.new, 1)
				}
				settled := d.send("/conflicts/"+listed.Conflicts[0].ID+"/settle", "cy:1", listed.Version, fmt.Sprintf(`"text":%q`, text), 200)
				d.want("GET "+d.path+"/to-check?at="+settled, "", 200, `"items":[]`)
				if !isOriginal {
					settled = d.send("/edits", "bob:2", settled, fmt.Sprintf(`"patches":[{"at":%d,"delete":%d,"insert":%q}]`, at(c.old), len(c.new), c.old), 200)
				}
				if got, want := d.shape(settled), d.shape(d.base); got != want {
					t.Errorf("got\n%s\nwant\n%s", got, want)
				}
			})
		}
	}
}

func TestASettlementKeepsWhatItsWordsWereGivenDuringTheConflict(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	for i, text := range []string{"The cap is 106 euros, due in 45 days.", "The cap is 106 pounds, due in 30 days."} {
		d := r.newCap(fmt.Sprint("cap", i), `{"op":"paragraph","from":0,"to":0,"set":{"align":"center"}}`)
		d.send("/edits", "bot:1", d.base, rewriteCap, 200)
		d.send("/structure", "ann:2", d.send("/edits", "cy:1", d.base, fmt.Sprintf(`"patches":[{"at":0,"delete":%d}]`, len(capClause)-1), 200), raiseSix, 200)
		listed := decoded[conflictsAnswer](d.want("GET "+d.path+"/conflicts?fresh=true", "", 200))
		settled := d.send("/conflicts/"+listed.Conflicts[0].ID+"/settle", "ann:3", listed.Version, fmt.Sprintf(`"text":%q`, text), 200)
		d.want("GET "+d.path+"/structure?at="+settled, "", 200, `"runs":[{"from":13,"to":14,"format":{"script":"super"}}]`)
	}
}

func TestASettlementsNewFigureIsNotFormattedLikeAnEqualOneElsewhere(t *testing.T) {
	t.Parallel()
	d := startQuickSites(t).of(t)[0].newCap("cap", `{"op":"format","from":13,"to":14,"set":{"script":"super"}}`)
	d.send("/edits", "bot:1", d.base, `"patches":[{"at":13,"delete":1,"insert":"66"}]`, 200)
	d.send("/edits", "cy:1", d.base, fmt.Sprintf(`"patches":[{"at":0,"delete":%d}]`, len(capClause)-1), 200)
	listed := decoded[conflictsAnswer](d.want("GET "+d.path+"/conflicts?fresh=true", "", 200))
	settled := d.send("/conflicts/"+listed.Conflicts[0].ID+"/settle", "ann:3", listed.Version, `"text":"The cap is 1066 euros, due in 6 days."`, 200)
	d.want("GET "+d.path+"/structure?at="+settled, "", 200, `"runs":[{"from":13,"to":15,"format":{"script":"super"}}]`)
}
