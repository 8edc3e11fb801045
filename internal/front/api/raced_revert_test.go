package api

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
)

func (d noted) revertAll(author string) {
	d.Helper()
	request := object{"id": "revert", "author": author, "by": "partner", "since": "2020-01-01T00:00:00Z"}
	reverted := decoded[struct{ Suggestions []string }](d.want("POST "+d.path+"/revert", encoded(request), 200))
	for _, id := range reverted.Suggestions {
		d.want("POST "+d.path+"/suggestions/"+url.PathEscape(id)+"/accept", "", 200)
	}
}

func TestARevertOfBothEditsOfARaceTakesItsItemOffTheList(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	const cut = `"patches":[{"at":4,"delete":19}]`
	for formatter, staysListed := range map[string]bool{"bot": false, "cal": true} {
		d := r.newPlainCap("cut-" + formatter)
		d.send("/structure", formatter+":1", d.base, raiseSix, 200)
		d.send("/edits", "bot:2", d.base, cut, 200)
		d.revertAll("bot")
		list := d.want("GET "+d.path+"/to-check?fresh=true", "", 200)
		isRaised := strings.Contains(d.want("GET "+d.path+"/structure?at="+list.version(), "", 200).body, "super")
		if isListed := strings.Contains(list.body, `"unseen"`); (isListed || isRaised) != staysListed {
			t.Errorf("%s formatted. Whether that is kept is %v, and the list is %s", formatter, isRaised, list.body)
		}
	}
}

// Which of the two tables wins differs from one document to the next.
func TestARevertTakesBackTwoTablesThatWereMadeOfOneLineAtOnce(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	const table = `"operations":[{"op":"make_table","from":0,"to":5,"columns":1}]`
	const centre = `{"op":"paragraph","from":0,"to":0,"set":{"align":"center"}}`
	for i := range 12 {
		d := r.newCap(fmt.Sprint("tables-", i), []string{"", centre}[i%2])
		lines := func() string {
			return encoded(decoded[struct{ Paragraphs, Tables any }](d.want("GET "+d.path+"/structure?fresh=true", "", 200)))
		}
		before := lines()
		d.send("/structure", "bot:1", d.base, table, 200)
		d.send("/structure", "bot:2", d.base, table, 200)
		if d.revertAll("bot"); lines() != before {
			t.Fatalf("it is %s\nand was %s", lines(), before)
		}
	}
}
