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

func TestAReferenceThatWasCorrectedOrRightlyTypedIsNotListed(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	audit, correction := [2]string{"Term.", "Term.\nAudit."}, [2]string{"clause 2", "clause 3"}
	for name, steps := range map[string][][2]string{"after": {audit, correction}, "ahead": {correction, audit}} {
		for _, mode := range []string{"merge", "suggest"} {
			d := noted{rig: r, path: "/v1/docs/" + name + mode}
			now := d.send("/structure", "ann:1", d.want("PUT "+d.path, "", 201).version(),
				`"patches":[{"at":0,"insert":"Due.\nTerm.\nCaps.\nSigned.\n"}],"operations":[{"op":"paragraph","from":5,"to":20,"set":{"list":"decimal"}}]`, 200)
			now = d.send("/replace", "ann:2", now, `"old":"Due","new":"Due under clause 2"`, 200)
			for i, step := range steps {
				now = d.send("/replace", fmt.Sprint("bot:", i), now, fmt.Sprintf(`"mode":%q,"old":%q,"new":%q`, mode, step[0], step[1]), map[string]int{"merge": 200, "suggest": 202}[mode])
			}
			for i := 0; i < len(steps) && mode == "suggest"; i++ {
				now = d.want(fmt.Sprintf("POST %s/suggestions/bot:%d/accept", d.path, i), "", 200).version()
			}
			now = d.send("/replace", "ann:3", now, `"old":"Signed","new":"Audited by clause 2"`, 200)
			d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"items":[]`)
			now = d.send("/replace", "ann:4", now, `"old":"Term.","new":"Term.\nTax."`, 200)
			d.want("GET "+d.path+"/to-check?at="+now, "", 200, `"text":"2"`, `"text":"3"`)
		}
	}
}

func TestASuggestionsReferenceToItsOwnNewClauseIsListedIfThatIsRenumbered(t *testing.T) {
	t.Parallel()
	r := startQuickSites(t).of(t)[0]
	const citing = `"mode":"suggest","patches":[{"at":3,"insert":" under clause 2"},`
	for way, request := range map[string][2]string{
		"before": {"/edits", `{"at":11,"insert":"Audit.\n"}]`},
		"behind": {"/edits", `{"at":10,"insert":"\nAudit.\nCosts."}]`},
		"last":   {"/edits", `{"at":10,"insert":"\nAudit."}]`},
		"stated": {"/structure", `{"at":11,"insert":"Audit.\n"}],"operations":[{"op":"format","from":26,"to":31,"set":{"bold":true}}]`},
	} {
		for meanwhile, wanted := range map[string][]string{"Tax. ": {`"items":[]`}, "Tax.\n": {`"reason":"renumbered"`, `"value":"3"`}} {
			d := noted{rig: r, path: fmt.Sprint("/v1/docs/", way, len(wanted))}
			base := d.send("/structure", "ann:1", d.want("PUT "+d.path, "", 201).version(),
				`"patches":[{"at":0,"insert":"Due.\nTerm.\nCaps.\n"}],"operations":[{"op":"paragraph","from":5,"to":15,"set":{"list":"decimal"}}]`, 200)
			d.send(request[0], "bot:1", base, citing+request[1], 202)
			d.send("/edits", "ann:2", base, fmt.Sprintf(`"patches":[{"at":5,"insert":%q}]`, meanwhile), 200)
			d.want("GET "+d.path+"/to-check?at="+d.want("POST "+d.path+"/suggestions/bot:1/accept", "", 200).version(), "", 200, wanted...)
		}
	}
}
