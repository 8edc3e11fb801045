package api

import (
	"archive/zip"
	"fmt"
	"io"
	"strings"
	"testing"
)

func (d reviewed) commentOnBuyer(id, words string, external bool) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,"from":4,"to":9,"text":%q,"external":%t}`, id, d.base, words, external)
}

func (d reviewed) wantComments(want ...string) {
	for _, r := range d.sites {
		r.Helper()
		r.want("GET "+d.path+"/comments?fresh=true", "", 200, want...)
	}
}

func checkAmendments(t *testing.T, d reviewed) {
	comments, one := d.path+"/comments", d.path+"/comments/ann:2"
	first, reply := d.commentOnBuyer("ann:2", "Who?", false), `{"id":"bob:1","reply_to":"ann:2","text":"Us.","external":true}`
	d.sites[0].want("POST "+comments, first, 200)
	d.sites[0].want("POST "+comments, d.commentOnBuyer("ann:2", "Who?", true), 409, "id_reused")
	d.sites[1].want("POST "+comments, reply, 200)
	d.sites[1].want("PATCH "+one+"?author=bob", `{"external":true}`, 403)
	d.sites[1].want("PATCH "+one, `{"external":true,"author":"bob"}`, 403)
	d.sites[1].want("DELETE "+one+"?author=bob", "", 403)
	d.sites[1].want("PATCH "+one+"?author=ann", `{}`, 400)
	d.sites[1].want("PATCH "+one+"?author=ann", `{"text":""}`, 400)
	d.sites[1].want("PATCH "+comments+"/nobody:1", `{"text":"?"}`, 404)

	share := `{"id":"ann:3","author":"ann","text":"Which one?","external":true}`
	d.race("PATCH "+one, func(int) string { return share })
	d.wantComments(`"text":"Which one?","external":true,"from_file":false,"revision":1`)
	d.sites[2].want("PATCH "+one, `{"author":"ann","external":false,"revision":0}`, 200)
	d.sites[0].want("PATCH "+one, share, 200, `"duplicate":true`)
	d.sites[0].want("PATCH "+one, strings.Replace(share, "true", "false", 1), 409, "id_reused")
	d.sites[1].want("PATCH "+one, `{"author":"ann","external":true,"revision":1}`, 412, "changed")
	d.wantComments(`"text":"Which one?","external":false,"from_file":false,"revision":2`)

	// Whichever site is first, the one that shares has not seen the other.
	d.race("PATCH "+one, func(site int) string { return fmt.Sprintf(`{"author":"ann","external":%t,"revision":2}`, site > 0) })
	d.wantComments(`"text":"Which one?","external":false`)

	for _, r := range d.sites {
		r.want("DELETE "+one+"?author=ann", "", 200)
	}
	d.sites[1].want("POST "+comments, first, 200, `"duplicate":true`)
	d.sites[2].want("POST "+comments, reply, 200, `"duplicate":true`)
	d.sites[2].want("POST "+comments, `{"id":"bob:2","reply_to":"ann:2","text":"Still?"}`, 404)
	d.sites[2].want("PATCH "+one, `{"author":"ann","text":"Again"}`, 404)
	d.wantComments(`"comments":[]`)
}

// wantInFile looks at every byte of a Word file's parts.
func wantInFile(t *testing.T, file string, wanted map[string]bool) {
	t.Helper()
	z, err := zip.NewReader(strings.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	var all strings.Builder
	for _, f := range z.File {
		part, _ := f.Open()
		io.Copy(&all, part)
	}
	for words, isWanted := range wanted {
		if strings.Contains(all.String(), words) != isWanted {
			t.Errorf("that the file has %q should be %t", words, isWanted)
		}
	}
}

func checkEditions(t *testing.T, d reviewed) {
	r, file := d.sites[0], "GET "+d.path+"/docx"
	r.want("POST "+d.path+"/comments", d.commentOnBuyer("ann:2", "PRIVILEGED", false), 200)
	r.want("POST "+d.path+"/comments", d.commentOnBuyer("ann:3", "Agreed?", true), 200)
	r.want("POST "+d.path+"/replace", d.replacement("bot:1", "suggest", "writing", "person"), 202)
	r.want("POST "+d.path+"/replace", d.replacement("cy:1", "merge", "30", "45"), 200)
	r.want("POST "+d.path+"/replace", d.replacement("bot:2", "if_unchanged", "30", "twelve"), 202, "outdated")
	r.want(file+"?clean=true", "", 200)
	r.want("POST "+d.path+"/replace", d.replacement("di:1", "merge", "30", "60"), 200)
	d.sites[1].want(file+"?clean=true", "", 409, `"code":"unsettled"`)
	d.sites[1].want(file+"?clean=true&force=true", "", 200)
	d.sites[1].want(file+"?clean=true&internal=true", "", 400)

	outgoing := map[string]bool{"Agreed?": true, "person": true, "PRIVILEGED": false, "policy": false, "twelve": false}
	wantInFile(t, d.sites[1].want(file, "", 200).body, outgoing)
	own := d.sites[2].want(file+"?internal=true", "", 200).body
	wantInFile(t, own, map[string]bool{"Agreed?": true, "PRIVILEGED": true, "policy": true, "twelve": true})

	again := d.path + "-again"
	r.want("PUT "+again+"/docx", own, 201)
	wantInFile(t, r.want("GET "+again+"/docx", "", 200).body, outgoing)
	r.want("GET "+again+"/comments", "", 200, `"author":"ann"`, `"text":"PRIVILEGED","external":false,"from_file":true`)
	r.want("PATCH "+again+"/comments/word-comment:1?author=ann", `{"external":true}`, 403)
}

// checkWithdrawn exports a version from before some remarks were taken back.
func checkWithdrawn(t *testing.T, d reviewed) {
	r, comments := d.sites[0], d.path+"/comments"
	for _, name := range []string{"standing", "deleted", "reworded", "withheld"} {
		r.want("POST "+comments, d.commentOnBuyer("c-"+name, name+" comment", true), 200)
		r.want("POST "+comments, fmt.Sprintf(`{"id":"r-%s","reply_to":"c-standing","text":"%[1]s reply","external":true}`, name), 200)
	}
	r.want("POST "+comments, d.commentOnBuyer("c-shared", "shared afterwards", false), 200)
	earlier := "GET " + d.path + "/docx?at=" + r.want("GET "+d.path+"/docx", "", 200).Header.Get("Quillmesh-Version")
	r.want("PATCH "+comments+"/c-shared", `{"external":true}`, 200)
	outgoing, all := map[string]bool{"shared afterwards": false, "other words": false}, map[string]bool{}
	for prefix, kind := range map[string]string{"/c-": " comment", "/r-": " reply"} {
		r.want("DELETE "+comments+prefix+"deleted", "", 200)
		r.want("PATCH "+comments+prefix+"reworded", `{"text":"other words"}`, 200)
		r.want("PATCH "+comments+prefix+"withheld", `{"external":false}`, 200)
		for _, name := range []string{"standing", "deleted", "reworded", "withheld"} {
			outgoing[name+kind], all[name+kind] = name == "standing", true
		}
	}
	d.wantComments()
	for _, site := range d.sites {
		wantInFile(t, site.want(earlier, "", 200).body, outgoing)
	}

	own, again := r.want(earlier+"&internal=true", "", 200).body, d.path+"-again/docx"
	wantInFile(t, own, all)
	r.want("PUT "+again, own, 201)
	wantInFile(t, r.want("GET "+again, "", 200).body, outgoing)
}
