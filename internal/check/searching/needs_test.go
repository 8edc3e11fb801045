package searching

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
)

type open struct {
	Suggestions, Comments, Conflicts int
	ToCheck                          int `json:"to_check"`
}

type row struct {
	Name, Matter string
	Open         open
}

// rows reads all the pages, until none of them is partial.
func (r *rig) rows(n *lab.Node, query string) (all []row) {
	r.Helper()
	r.Eventually("a list is whole", func() bool {
		all = nil
		for after := ""; ; {
			var page struct {
				Docs    []row
				Next    string
				Partial bool
			}
			r.get(n, "", "/v1/docs?fresh=true&after="+after+query, &page)
			if all, after = append(all, page.Docs...), page.Next; page.Partial || after == "" {
				return !page.Partial
			}
		}
	})
	return all
}

type remark struct {
	ID, Author string
	Mentions   []string
	Resolved   bool
	Replies    []remark
}

// lists is what a document's own routes say.
type lists struct {
	Suggestions, Conflicts, Items []struct{ ID string }
	Comments                      []remark
}

func (r *rig) listsOf(n *lab.Node, doc string) (l lists) {
	for _, path := range []string{"suggestions", "conflicts", "to-check", "comments"} {
		r.get(n, "", "/v1/docs/"+doc+"/"+path+"?fresh=true", &l)
	}
	l.Comments = slices.DeleteFunc(l.Comments, func(thread remark) bool { return thread.Resolved })
	return l
}

func (l lists) await(me string) bool {
	isMe := func(name string) bool { return strings.EqualFold(name, me) }
	return slices.ContainsFunc(l.Comments, func(thread remark) bool {
		for _, m := range slices.Backward(append([]remark{thread}, thread.Replies...)) {
			if isMe(m.Author) || slices.ContainsFunc(m.Mentions, isMe) {
				return !isMe(m.Author)
			}
		}
		return false
	})
}

func TestNeedsAndCountsAgreeWithEachDocumentsOwnLists(t *testing.T) {
	t.Parallel()
	r, random := start(t, lab.Config{Sizes: [3]int{2, 1, 1}}), rand.New(rand.NewPCG(1, 0))
	first, people := r.Nodes[0], []string{"ann", "Bob", "cy"}
	r.ok(first, "", "PUT /v1/matters/a", `{"title":"A","team":[{"name":"ann","role":"editor"},{"name":"Bob","role":"suggester"}]}`)
	r.ok(first, "", "PUT /v1/matters/b", `{"title":"B","team":[{"name":"Bob","role":"editor"}]}`)
	editorOf := map[string]string{"a": "ann", "b": "Bob"}
	docs := []string{"a.1", "a.2", "a.3", "a.4", "b.1", "b.2", "b.3", "loose"}
	for _, doc := range docs {
		r.create(first, doc, "Rent is due in thirty days.")
	}
	r.ok(first, "", "PUT /v1/docs/a.word/docx", string(prose.New(1).WordContract(prose.WordOptions{Size: 6000})))
	r.write(first, "a.word", "/edits", patch(100, 5000, "Struck out."))

	var most open
	for round := range 4 {
		for range 14 {
			n, doc := r.Nodes[random.IntN(len(r.Nodes))], docs[random.IntN(len(docs))]
			l, words := r.listsOf(n, doc), fmt.Sprintf(`"author":%q,"text":"Well?","mentions":[%q]`, people[random.IntN(3)], strings.ToUpper(people[random.IntN(3)]))
			switch action := random.IntN(8); {
			case action < 3 && len(l.Comments) > 0:
				r.write(n, doc, "/comments", fmt.Sprintf(`%s,"reply_to":%q`, words, l.Comments[0].ID))
			case action == 3 && len(l.Comments) > 0:
				r.ok(n, "", "POST /v1/docs/"+doc+"/comments/"+l.Comments[0].ID+"/resolve", "")
			case action < 5:
				r.write(n, doc, "/comments", words+`,"from":0,"to":4`)
			case len(l.Suggestions) > 0:
				r.ok(n, "", "POST /v1/docs/"+doc+"/suggestions/"+l.Suggestions[0].ID+"/reject", "")
			case action < 7:
				r.write(n, doc, "/edits", `"mode":"suggest",`+patch(0, 4, "Fee"))
			default:
				base := r.ok(n, "", "GET /v1/docs/"+doc+"?fresh=true", "").Version
				for _, author := range people[:2] {
					r.writeOn(n, doc, base, "/edits", fmt.Sprintf(`"author":%q,%s`, author, patch(15, 6, author+"'s 60")))
				}
			}
		}
		r.ok(first, "", "PUT /v1/docs/"+docs[round]+"/matter", `{"matter":"b"}`)
		if round == 2 {
			r.ok(first, "", "DELETE /v1/docs/loose", "")
			docs = docs[:len(docs)-1]
		}
		n, needs := r.Nodes[round], map[string][]row{}
		for _, listed := range r.rows(n, "") {
			l := r.listsOf(n, listed.Name)
			want := open{len(l.Suggestions), len(l.Comments), len(l.Conflicts), len(l.Items)}
			if listed.Open != want {
				t.Errorf("round %d: %+v should have %+v", round, listed, want)
			}
			most = open{max(most.Suggestions, want.Suggestions), max(most.Comments, want.Comments), max(most.Conflicts, want.Conflicts), max(most.ToCheck, want.ToCheck)}
			for _, me := range people {
				if l.await(me) || editorOf[listed.Matter] == me && want.Suggestions+want.Conflicts+want.ToCheck > 0 {
					needs[me] = append(needs[me], listed)
				}
			}
		}
		for _, me := range people {
			if got := r.rows(n, "&needs=me&limit=2&author="+me); !slices.Equal(got, needs[me]) {
				t.Errorf("round %d: %s is needed in %v, not in %v", round, me, needs[me], got)
			}
			inB := slices.DeleteFunc(needs[me], func(listed row) bool { return listed.Matter != "b" })
			if got := r.rows(n, "&needs=me&matter=b&author="+me); !slices.Equal(got, inB) {
				t.Errorf("round %d: within b, %s is needed in %v, not in %v", round, me, inB, got)
			}
		}
	}
	if min(most.Suggestions, most.Comments, most.Conflicts, most.ToCheck) == 0 {
		t.Errorf("some count was never tried: %+v", most)
	}
	for _, query := range []string{"needs=me", "needs=ann&author=ann"} {
		if reply := r.Do(first, "", "GET /v1/docs?"+query, ""); reply.Code != "bad_request" {
			t.Errorf("%s gets %v", query, reply)
		}
	}
}
