package clients

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/client"
)

func goClient() driver {
	return driver{
		has:   slices.Collect(maps.Keys(goCalls(context.Background(), nil, facts{}))),
		lacks: "printout readSlice styles",
		run: func(s *scene, operations ...string) error {
			c, err := client.New(client.Config{URLs: s.facts.URLs, Credential: s.Token})
			s.must(err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(s.Context(), patience)
			defer cancel()
			for _, name := range operations {
				if err := goCalls(ctx, c, s.facts)[name](); err != nil {
					return err
				}
			}
			return nil
		},
	}
}

const patience = time.Minute

func failure[T any](_ T, err error) error { return err }

func goCalls(ctx context.Context, c *client.Client, f facts) map[string]func() error {
	doc, base, whole := f.Doc, f.Base, client.ReadOptions{}
	file, _ := os.ReadFile(f.File) // Most scenes have none.
	edit := client.Edit{Base: base, Patches: []client.Patch{{At: 4, Insert: "now "}}}
	numbered := edit
	numbered.ID = "root:9"
	return map[string]func() error{
		"createDocument": func() error { return failure(c.Create(ctx, doc+"-new")) },
		"importWord":     func() error { return failure(c.ImportWord(ctx, doc+"-new", file)) },
		"erase":          func() error { return c.Erase(ctx, doc) },
		"edit":           func() error { return failure(c.Edit(ctx, doc, edit)) },
		"restoreEdit":    func() error { return failure(c.RestoreEdit(ctx, doc, numbered, client.Author{Name: "ann"})) },
		"replace": func() error {
			return failure(c.Replace(ctx, doc, client.Replacement{Base: base, Old: "30", New: "60"}))
		},
		"accept":         func() error { return failure(c.Accept(ctx, doc, f.Listed)) },
		"reject":         func() error { return failure(c.Reject(ctx, doc, f.Listed)) },
		"settle":         func() error { return failure(c.Settle(ctx, doc, f.Listed, base, "60")) },
		"counter":        func() error { return failure(c.Counter(ctx, doc, base, f.Listed, "", "60")) },
		"restoreEarlier": func() error { return failure(c.GoBack(ctx, doc, base, f.First)) },
		"revert":         func() error { return failure(c.Revert(ctx, doc, "ann", time.Unix(1e9, 0))) },
		"sendTurn":       func() error { return failure(c.Send(ctx, doc, client.Sending{As: "Us", Against: client.AgainstNone})) },
		"receiveReply":   func() error { return failure(c.Receive(ctx, doc, client.Receiving{Turn: "root:turn", File: file})) },
		"comment":        func() error { return failure(c.Comment(ctx, doc, client.NewComment{Base: base, To: 3, Text: "Why?"})) },
		"amendComment":   func() error { return c.Amend(ctx, doc, "root:1", client.Amendment{Text: "How?"}) },
		"deleteComment":  func() error { return c.DeleteComment(ctx, doc, "root:1") },
		"resolve":        func() error { return c.Resolve(ctx, doc, "root:1") },
		"reopenComment":  func() error { return c.ReopenComment(ctx, doc, "root:1") },
		"reserve":        func() error { return failure(c.Reserve(ctx, doc, 7, 10*time.Minute)) },
		"release":        func() error { return c.Release(ctx, doc, f.Reservation) },
		"nameVersion":    func() error { return c.NameVersion(ctx, doc, "signed", base) },
		"restoreVersion": func() error { return c.RestoreVersion(ctx, doc, "signed", "ann", []byte("Paid.")) },
		"deleteVersion":  func() error { return c.DeleteVersion(ctx, doc, "signed") },
		"setTitle":       func() error { return c.SetTitle(ctx, doc, "Lease") },
		"setSeen":        func() error { return failure(c.MarkSeen(ctx, doc, base, "")) },
		"setBudget":      func() error { return c.SetBudget(ctx, doc, client.Limits{Limit: new(int64(500))}) },
		"placeLegalHold": func() error { return c.PlaceLegalHold(ctx, doc) },
		"liftLegalHold":  func() error { return c.LiftLegalHold(ctx, doc) },
		"setLimit":       func() error { return c.SetLimit(ctx, 16_000_000) },
		"setRetention":   func() error { return c.SetRetention(ctx, 1000*24*time.Hour) },
		"setCap": func() error {
			_, err := c.SetCap(ctx, "matter:"+doc, new(int64(500)))
			return err
		},
		"setPrices": func() error {
			_, err := c.SetPrices(ctx, doc, []client.Price{{From: time.Unix(0, 0), Input: 3_000_000, Output: 15_000_000}})
			return err
		},
		"setMatter": func() error {
			_, err := c.SetMatter(ctx, doc, client.MatterSettings{Title: "Lease"})
			return err
		},
		"refile": func() error {
			_, err := c.Refile(ctx, doc, doc)
			return err
		},
		"share":   func() error { return c.Share(ctx, doc, client.Share{ID: "s", Name: "ann", Role: "reader"}) },
		"unshare": func() error { return c.Unshare(ctx, doc, "s") },
		"raiseWall": func() error {
			return c.RaiseWall(ctx, client.Wall{ID: doc, Docs: []string{doc}, Names: []string{"ann"}})
		},
		"liftWall": func() error { return c.LiftWall(ctx, doc) },
		"revoke":   func() error { return c.Revoke(ctx, client.Revocation{Name: doc}) },
		"editStructure": func() error {
			return failure(c.Operate(ctx, doc, client.Operating{Base: base, Operations: []client.Operation{{Op: "add_note", At: 3, Text: "Net."}}}))
		},

		"readOwn": func() error {
			d, err := c.Read(ctx, doc, whole)
			return cmp.Or(err, checkHasBothEdits(d.Text))
		},
		"watchOwn": func() error {
			for event, err := range c.Watch(ctx, doc, "") {
				return cmp.Or(err, checkHasBothEdits(event.Text))
			}
			return ctx.Err()
		},

		"read":    func() error { return failure(c.Read(ctx, doc, whole)) },
		"outline": func() error { return failure(c.Outline(ctx, doc, client.OutlineOptions{})) },
		"search":  func() error { return failure(c.Search(ctx, doc, "Pay", client.SearchOptions{})) },
		"readClause": func() error {
			return failure(c.Clause(ctx, doc, client.ClauseOptions{ReadOptions: client.ReadOptions{Range: &client.Range{To: 3}}}))
		},
		"listSuggestions": func() error { return failure(client.All(c.Suggestions(ctx, doc, "", whole))) },
		"listConflicts":   func() error { return failure(client.All(c.Conflicts(ctx, doc, whole))) },
		"listComments":    func() error { return failure(client.All(c.Comments(ctx, doc, whole))) },
		"listToCheck":     func() error { return failure(client.All(c.ToCheck(ctx, doc, whole))) },
		"listHistory":     func() error { return failure(client.All(c.History(ctx, doc, client.HistoryFilter{}, whole))) },
		"passages":        func() error { return failure(c.Passages(ctx, doc, whole)) },
		"readStructure":   func() error { return failure(c.Layout(ctx, doc, 1, whole)) },
		"listTurns":       func() error { return failure(c.Turns(ctx, doc)) },
	}
}
