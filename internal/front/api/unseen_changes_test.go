package api

import (
	"fmt"
	"testing"
)

const capClause = "The cap is 106 euros, due in 30 days.\n"

var (
	rewriteCap = fmt.Sprintf(`"patches":[{"at":0,"delete":%d,"insert":"The cap is 106 euros, due in 45 days."}]`, len(capClause)-1)
	raiseSix   = `"operations":[{"op":"format","from":13,"to":14,"set":{"script":"super"}}]`
)

func (r *rig) newCap(name, operations string) noted {
	d := noted{rig: r, path: "/v1/docs/" + name}
	d.base = d.send("/structure", "ann:1", d.want("PUT "+d.path, "", 201).version(), fmt.Sprintf(`"patches":[{"at":0,"insert":%q}],"operations":[%s]`, capClause+"Signed.\n", operations), 200)
	return d
}

// newPlainCap has lines with no IDs.
func (r *rig) newPlainCap(name string) noted {
	d := noted{rig: r, path: "/v1/docs/" + name}
	d.base = d.send("/edits", "ann:1", d.want("PUT "+d.path, "", 201).version(), fmt.Sprintf(`"patches":[{"at":0,"insert":%q}]`, capClause+"Signed.\n"), 200)
	return d
}

func TestFormattingThatARewriteHadNotSeenIsKeptOrListed(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	for name, operations := range map[string]string{"plain": "", "styled": `{"op":"paragraph","from":0,"to":0,"set":{"align":"center"}}`} {
		d := r.newCap(name+"-kept", operations)
		d.send("/structure", "ann:2", d.base, raiseSix, 200)
		now := d.send("/edits", "bot:1", d.base, rewriteCap, 200)
		d.want("GET "+d.path+"/structure?at="+now, "", 200, `"runs":[{"from":13,"to":14,"format":{"script":"super"}}]`)
		d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"items":[]`)

		d = r.newCap(name+"-listed", operations)
		d.send("/edits", "bot:1", d.base, rewriteCap, 200)
		d.want("GET "+d.path+"/to-check?at="+d.send("/structure", "ann:2", d.base, raiseSix, 200), "", 200, `"reason":"unseen"`)
	}
}

func TestAGuardedRewriteKeepsTheFormattingOfTheWordsThatItReplaces(t *testing.T) {
	t.Parallel()
	d := startQuickSites(t).of(t)[0].newPlainCap("guarded")
	d.send("/structure", "ann:2", d.base, `"operations":[{"op":"format","from":29,"to":31,"set":{"bold":true}}]`, 200)
	d.send("/replace", "bot:1", d.base, `"old":"due in 30 days.","new":"due in 45 days.","mode":"if_unchanged"`, 200)
	d.want("GET "+d.path+"/structure?fresh=true", "", 200, "45 days", `"runs":[{"from":29,"to":31,"format":{"bold":true}}]`)
	d.want("GET "+d.path+"/to-check", "", 200, `"items":[]`)
}

func TestARestoreTakesLostFormattingOffTheList(t *testing.T) {
	t.Parallel()
	d := startQuickSites(t).of(t)[0].newPlainCap("restored")
	d.send("/edits", "bot:1", d.base, rewriteCap, 200)
	now := d.send("/structure", "ann:2", d.base, raiseSix, 200)
	d.want("GET "+d.path+"/to-check", "", 200, `"reason":"unseen"`)
	d.send("/restore", "ann:3", now, fmt.Sprintf(`"version":%q`, d.base), 200)
	d.want("GET "+d.path+"/to-check", "", 200, `"items":[]`)
}

func TestWhatAPersonRemovedIsListedIfItComesBackWithItsWords(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	for kind, add := range map[string]string{"note": `{"op":"add_note","at":7,"text":"We would take less."}`, "link": `{"op":"add_link","from":4,"to":7,"target":"https://example.com/"}`} {
		for _, way := range []string{"rewrite", "move", "cut", "undo", "restore"} {
			d := r.newCap(kind+"-"+way, add)
			p := decoded[struct {
				Paragraphs []struct{ Objects, Fields []struct{ ID string } }
			}](d.want("GET "+d.path+"/structure", "", 200)).Paragraphs[0]
			id := append(p.Objects, p.Fields...)[0].ID
			now := d.send("/structure", "ann:2", d.base, fmt.Sprintf(`"operations":[{"op":"remove_object","id":%q}]`, id), 200)
			cut, clause := fmt.Sprintf(`{"at":0,"delete":%d}`, len(capClause)), fmt.Sprintf(`"copy":{"version":%q,"from":0,"to":%d}`, d.base, len(capClause))
			switch way {
			case "rewrite":
				now = d.send("/edits", "bot:2", d.send("/edits", "bot:1", d.base, rewriteCap, 200), rewriteCap, 200)
			case "move":
				now = d.send("/edits", "bot:1", d.base, fmt.Sprintf(`"patches":[%s,{"at":%d,%s}]`, cut, len(capClause+"Signed.\n"), clause), 200)
			case "cut":
				now = d.send("/structure", "bob:2", d.send("/structure", "bob:1", d.base, `"patches":[`+cut+`]`, 200), `"patches":[{"at":8,`+clause+`}]`, 200)
			case "undo":
				now = d.send("/structure", "ann:3", now, fmt.Sprintf(`"undo":true,"operations":[{"op":"place","id":%q,"at":7,"from":4,"to":7}]`, id), 200)
			case "restore":
				now = d.send("/restore", "ann:3", now, fmt.Sprintf(`"version":%q`, d.base), 200)
			}
			if way != "undo" && way != "restore" {
				d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"id":"`+id, `"reason":"removed"`)
				now = d.send("/structure", "ann:3", now, fmt.Sprintf(`"operations":[{"op":"confirm","id":%q}]`, id), 200)
			}
			d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"items":[]`)
			d.want("GET "+d.path+"/structure?at="+now, "", 200, id)
		}
	}
}

func TestAStyleThatARewriteHadNotSeenIsKeptOrListed(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	const number, rewrite = `"operations":[{"op":"paragraph","from":0,"to":0,"set":{"style":"Heading1","list":"decimal"}}]`, `"old":"30 days.\nSigned.","new":"45 days.\nSigned.","mode":"merge"`
	d := r.newPlainCap("kept")
	d.send("/structure", "ann:2", d.base, number, 200)
	now := d.send("/replace", "bot:1", d.base, rewrite, 200)
	d.want("GET "+d.path+"/structure?at="+now, "", 200, `45 days.","label":"1."`, "Heading1")
	d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"items":[]`)
	d.want("POST "+d.path+"/revert", `{"id":"ann:3","author":"bot","since":"2000-01-01T00:00:00Z"}`, 200)
	now = d.want("POST "+d.path+"/suggestions/ann:3~1/accept", "", 200).version()
	d.want("GET "+d.path+"/structure?at="+now, "", 200, `30 days.","label":"1."`)

	d = r.newPlainCap("listed")
	d.send("/replace", "bot:1", d.base, rewrite, 200)
	d.want("GET "+d.path+"/to-check?at="+d.send("/structure", "ann:2", d.base, number, 200), "", 200, `"reason":"unseen"`)
}

func TestFormattingOfALineThatWasRetypedAndMovedIsListed(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	for _, when := range []string{"before", "after"} {
		d := r.newPlainCap(when)
		typed := d.send("/edits", "bob:1", d.base, `"patches":[{"at":29,"delete":2,"insert":"45"}]`, 200)
		if when == "before" {
			d.send("/structure", "ann:2", d.base, raiseSix, 200)
		}
		move := fmt.Sprintf(`"patches":[{"at":0,"delete":%d},{"at":%d,"copy":{"version":%q,"from":0,"to":%[1]d}}]`, len(capClause), len(capClause+"Signed.\n"), typed)
		now := d.send("/edits", "bob:2", typed, move, 200)
		if when == "after" {
			now = d.send("/structure", "ann:2", d.base, raiseSix, 200)
		}
		d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"reason":"unseen"`)
	}
}
