package api

import (
	"fmt"
	"testing"
)

func TestATypedReferenceIsListedHoweverItWasWritten(t *testing.T) {
	t.Parallel()
	cluster := startQuickSites(t)
	const typing, listed = `"patches":[{"at":3,"insert":" under clause 2"}]`, `"text":"2","edit":"","reason":"renumbered","to":18,"value":"3"`
	now := func(d noted) string { return d.want("GET "+d.path+"?fresh=true", "", 200).version() }
	wantItems := func(d noted, count int, fragments ...string) {
		d.Helper()
		if items := decoded[toCheckAnswer](d.want("GET "+d.path+"/to-check?fresh=true", "", 200, fragments...)).Items; len(items) != count {
			d.Errorf("the list has %+v", items)
		}
	}
	renumber := func(d noted, at int) string {
		wantItems(d, 0)
		return d.send("/edits", "bob:1", now(d), fmt.Sprintf(`"patches":[{"at":%d,"insert":"Audit.\n"}]`, at), 200)
	}
	run := func(name string, write func(noted)) {
		t.Run(name, func(t *testing.T) {
			d := noted{rig: cluster.of(t)[0], path: "/v1/docs/" + name}
			d.base = d.send("/structure", "ann:1", d.want("PUT "+d.path, "", 201).version(),
				`"patches":[{"at":0,"insert":"Due.\nTerm.\nCaps.\n"}],"operations":[{"op":"paragraph","from":5,"to":15,"set":{"list":"decimal"}}]`, 200)
			write(d)
			wantItems(d, 1, listed)
			d.want("POST "+d.path+"/turns", `{"id":"t","as":"Us","against":"none"}`, 409, "unsettled")
		})
	}
	for _, mode := range []string{"merge", "if_unchanged"} {
		run(mode, func(d noted) {
			d.send("/edits", "bot:1", d.base, fmt.Sprintf(`"mode":%q,%s`, mode, typing), 200)
			renumber(d, 20)
		})
		run("late-"+mode, func(d noted) {
			renumber(d, 5)
			d.send("/edits", "bot:1", d.base, fmt.Sprintf(`"mode":%q,%s`, mode, typing), 200)
		})
	}
	run("replace", func(d noted) {
		d.send("/replace", "bot:1", d.base, `"old":"Due","new":"Due under clause 2"`, 200)
		renumber(d, 20)
	})
	for name, meanwhile := range map[string]string{"suggest": "Signed.", "suggest-beside-another": "See clause 2."} {
		run(name, func(d noted) {
			d.send("/edits", "bot:1", d.base, `"mode":"suggest",`+typing, 202)
			d.send("/edits", "bob:2", renumber(d, 5), fmt.Sprintf(`"patches":[{"at":24,"insert":%q}]`, meanwhile), 200)
			d.want("POST "+d.path+"/suggestions/bot:1/accept", "", 200)
		})
	}
}
