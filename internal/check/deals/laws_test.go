package deals

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

var (
	firstSeed = flag.Uint64("first", 0, "the seed of the first deal")
	seeds     = flag.Uint64("seeds", 200, "how many deals to draw")
)

func start(t *testing.T) labtest.Client {
	pool := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}
	t.Cleanup(pool.CloseIdleConnections)
	return labtest.Client{T: t, Cluster: labtest.Start(t, lab.Config{Delays: &lab.Delays{}}), HTTP: pool}
}

func TestWhatIsSignedIsWhatSomebodyMeant(t *testing.T) { playDeals(t, draw, *seeds) }

func TestItIsSoIfClausesAreMovedAsPlainWords(t *testing.T) { playDeals(t, drawRetyped, *seeds/2) }

func playDeals(t *testing.T, draw func(uint64) script, seeds uint64) {
	cluster := start(t)
	var refused atomic.Uint64
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				d := begin(t, cluster, draw(seed))
				if d.play(d.steps...); d.finish() == "" {
					refused.Add(1)
				}
			})
		}
	})
	t.Logf("%d of %d deals end with something to check", refused.Load(), seeds)
	if seeds >= 100 && refused.Load() > seeds/4 {
		t.Error("the laws are kept by refusing ordinary work")
	}
}

func TestTheDealsThatOnceBrokeALawKeepThemAll(t *testing.T) {
	cluster := start(t)
	for _, seed := range []uint64{202, 372, 399, 431, 444, 560, 732, 918} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := begin(t, cluster, draw(seed))
			d.play(d.steps...)
			d.finish()
		})
	}
}

func rewords(by, clause string, behind int) step {
	return step{do: reword, by: by, clause: clause, slot: wordSlot, salt: uint64(by[len(by)-1]), mode: "merge", behind: behind}
}

func retypes(by, clause string, behind int, salt uint64) step {
	return step{do: reword, by: by, clause: clause, isOfOneDigit: true, salt: salt, mode: "merge", behind: behind}
}

func moves(by, clause, before string, behind int) step {
	return step{do: move, by: by, clause: clause, before: before, mode: "merge", behind: behind}
}

func deletes(by, clause string, behind int) step {
	return step{do: remove, by: by, clause: clause, mode: "merge", behind: behind}
}

func (s step) in(mode string) step { s.mode = mode; return s }
func (s step) inNewTab() step      { s.isInNewTab = true; return s }
func (s step) untracked() step     { s.isUntracked = true; return s }

// Each story ends with an item for its reason, which a person can confirm. One with no reason is signed.
func TestEachKindOfClashIsListedOrAvoided(t *testing.T) {
	const a, b, c = "editor-1", "editor-2", "editor-3"
	sends, receives, settles, decides := step{do: send}, step{do: receive}, step{do: settle}, step{do: decide}
	comments := step{do: comment, by: c, clause: "Fees"}
	rivals := []step{rewords(a, "Fees", 0), rewords(b, "Fees", 1)}
	cluster := start(t)
	for _, story := range []struct {
		name, reason string
		steps        []step
	}{
		{"two digits", "mixed_figure", []step{retypes(a, "Fees", 0, saltOfFirstDigit), retypes(b, "Fees", 1, saltOfLastDigit)}},
		{"two digits in two clauses", "", []step{retypes(a, "Fees", 0, saltOfFirstDigit), retypes(b, "Audit", 1, saltOfLastDigit)}},
		{"a suggested digit", "", []step{retypes(a, "Fees", 0, saltOfFirstDigit).in("suggest"), retypes(b, "Fees", 0, saltOfLastDigit)}},
		{"their digit", "", []step{sends, retypes(them, "Fees", 0, saltOfFirstDigit), receives, retypes(b, "Fees", 0, saltOfLastDigit)}},
		{"two moves", "raced_move", []step{moves(a, "Fees", "Audit", 0), moves(b, "Fees", "Storage", 1)}},
		{"a move and a rewording", "raced_move", []step{moves(a, "Fees", "Audit", 0), rewords(b, "Fees", 1)}},
		{"a move and a comment", "raced_move", []step{rewords(a, "Audit", 0), comments, moves(b, "Fees", "Storage", 1)}},
		{"a deletion and a rewording", "", []step{deletes(a, "Fees", 0), rewords(b, "Fees", 1)}},
		{"one author deletes and rewords", "raced_move", []step{deletes(a, "Fees", 0), rewords(a, "Fees", 1).inNewTab()}},
		{"one author rewords and deletes", "raced_move", []step{rewords(a, "Fees", 0), deletes(a, "Fees", 1).inNewTab()}},
		{"a conflict is settled", "", rivals},
		{"a conflict is moved", "mixed_words", append(slices.Clip(rivals), moves(c, "Fees", "Audit", 0))},
		{"a conflict is deleted", "displaced", append(slices.Clip(rivals), deletes(c, "Fees", 0))},
		{"a conflict is restored", "mixed_words", append(slices.Clip(rivals), settles, step{do: restore, behind: 1})},
		{"a settlement is reverted", "mixed_words", append(slices.Clip(rivals), settles, step{do: revert, by: "partner"})},
		{"moved words are reverted", "unreverted", []step{rewords(a, "Fees", 0), moves(b, "Fees", "Audit", 0), {do: revert, by: a}}},
		{"a reworded move is reverted", "unreverted", []step{moves(a, "Fees", "Audit", 0), rewords(b, "Fees", 0), {do: revert, by: a}}},
		{"words that they moved are reverted", "unreverted", []step{rewords(a, "Fees", 0), sends, moves(them, "Fees", "Audit", 0), receives, decides, {do: revert, by: a}}},
		{"a shared figure is reverted", "unreverted", []step{retypes(a, "Fees", 0, saltOfFirstDigit), retypes(b, "Fees", 0, saltOfLastDigit), {do: revert, by: a}}},
		{"a later digit is reverted", "", []step{retypes(a, "Fees", 0, saltOfFirstDigit), retypes(b, "Fees", 0, saltOfLastDigit), {do: revert, by: b}}},
		{"a commented move is reverted", "", []step{moves(a, "Fees", "Audit", 0), comments, {do: revert, by: a}}},
		{"a commented move is restored", "", []step{moves(a, "Fees", "Audit", 0), comments, {do: restore, behind: 1}}},
		{"we comment on their move", "", []step{sends, moves(them, "Fees", "Audit", 0), rewords(them, "Fees", 0), receives, comments}},
		{"we reword their move", "", []step{sends, moves(them, "Fees", "Audit", 0), receives, rewords(a, "Fees", 0)}},
		{"both sides move", "", []step{sends, moves(a, "Fees", "Insurance", 0), moves(them, "Fees", "Storage", 0), receives}},
		{"the ends of their move touch", "", []step{comments, sends, moves(them, "Fees", "Notices", 0), deletes(them, "Liability", 0), receives}},
		{"their move hides a word", "", []step{sends, rewords(them, "Fees", 0).untracked(), moves(them, "Fees", "Audit", 0), receives}},
	} {
		t.Run(story.name, func(t *testing.T) {
			d := begin(t, cluster, script{steps: story.steps, rejectsUntracked: true})
			d.play(d.steps...)
			signed, items := d.finish(), d.toCheck()
			if hasReason := func(it client.ItemToCheck) bool { return it.Reason == story.reason }; signed == "" && !slices.ContainsFunc(items, hasReason) || signed != "" && story.reason != "" {
				t.Fatalf("signed %q, and listed %+v", signed, items)
			}
			for _, it := range items {
				d.post("structure", object{"author": "partner", "operations": []object{{"op": "confirm", "id": it.ID}}})
			}
			d.must(0, "GET /docx?clean=true", nil)
		})
	}
}

// These give steps that retype the first digit of a figure, and its last.
var saltOfFirstDigit, saltOfLastDigit = saltOfDigit(0), saltOfDigit(len(firstValues[figureSlot]) - 1)

func saltOfDigit(at int) (salt uint64) {
	for (step{isOfOneDigit: true, salt: salt}).rewordingOf(firstValues[figureSlot]).from != at {
		salt++
	}
	return salt
}

func TestAReplySaysWhetherBothSidesHaveOneText(t *testing.T) {
	d := begin(t, start(t), script{rejectsUntracked: true})
	want := func(isSame bool, answer labtest.Reply) {
		t.Helper()
		if !strings.Contains(answer.Body, fmt.Sprintf(`"same_text":%t`, isSame)) {
			t.Fatalf("want %t in %v", isSame, answer)
		}
	}
	nextTurn := func() labtest.Reply { return d.must(0, "GET /next-turn", nil) }
	d.play(rewords("editor-1", "Fees", 0), step{do: send})
	want(true, d.receive())
	d.play(rewords("editor-1", "Audit", 0))
	want(false, nextTurn())
	want(false, d.receive())

	d.play(step{do: send}, rewords(them, "Storage", 0))
	want(false, d.receive())
	want(false, nextTurn())
	d.decide("")
	want(true, nextTurn())

	d.play(step{do: send}, rewords(them, "Notices", 0).untracked(), step{do: receive}, step{do: decide})
	want(false, d.receive()) // It has no new changes, but we have rejected the one that it repeats.
}

func TestAnOutdatedRewriteIsNotOfferedTheClauseThatTookItsPlace(t *testing.T) {
	d := begin(t, start(t), script{})
	d.play(moves("editor-1", "Fees", signature, 0), moves("editor-1", "Audit", "Liability", 0))
	seen := d.seen[0]
	answer := d.must(0, "POST /replace", object{"id": "agent:1", "base": seen.Version, "mode": "if_unchanged", "old": wordsOf("Fees", firstValues), "new": "Fees. None."})
	if current := decoded[client.Ack](d, answer).Current; current == nil || current.Text != "" {
		t.Fatal(answer)
	}
}

func TestAGuardedRewriteThatOnlyAddsKeepsAComment(t *testing.T) {
	d := begin(t, start(t), script{})
	d.play(step{do: comment, by: "editor-1", clause: "Fees"})
	d.post("replace", object{"mode": "if_unchanged", "old": "Fees", "new": "Fees and costs"})
	if c := decoded[struct{ Comments []client.Comment }](d, d.must(0, "GET /comments?fresh=true", nil)).Comments[0]; c.From != 0 || c.To != len("Fees") {
		t.Fatalf("%+v", c)
	}
}

func TestDigitsThatRaceAreListedThoughTheirLineWasSplit(t *testing.T) {
	d := begin(t, start(t), script{})
	first := d.seen[0]
	at := strings.Index(first.Text, firstValues[figureSlot])
	d.post("edits", object{"author": "editor-1", "patches": []object{{"at": len("Fees. "), "insert": "\n"}}})
	d.post("edits", object{"author": "editor-1", "patches": []object{{"at": at + 1, "delete": 1, "insert": "2"}}})
	d.must(1, "POST /edits", object{"id": "editor-2:1", "base": first.Version, "patches": []object{{"at": at + 2, "delete": 2, "insert": "75"}}})
	if items := d.toCheck(); len(items) != 1 || items[0].Reason != "mixed_figure" {
		t.Fatalf("%+v", items)
	}
}

func TestAnAuthorsDeletionThatTheirOwnMoveUndoesIsListed(t *testing.T) {
	cluster := start(t)
	for _, movesFirst := range []bool{true, false} {
		d := begin(t, cluster, script{})
		first, move := d.seen[0], moves("editor-1", "Liability", "Storage", 9).inNewTab()
		if movesFirst {
			d.play(move)
		}
		patch := object{"at": strings.Index(first.Text, "never "), "delete": len("never ")}
		d.must(0, "POST /edits", object{"id": "editor-1:1", "author": "editor-1", "base": first.Version, "patches": []object{patch}})
		if !movesFirst {
			d.play(step{do: settle}, move)
		}
		if items := d.toCheck(); len(items) == 0 || items[0].Reason != "raced_move" {
			t.Errorf("%+v", items)
		}
	}
}

func TestAReplyThatGaveANoticeIsNoAgreement(t *testing.T) {
	d := begin(t, start(t), script{})
	d.play(step{do: send})
	d.must(0, "POST /turns/"+d.turn+"/reply?id=reply:1", withBody(d.sentFile, strings.Replace(bodyOf(d.theirs), "<w:pPr>", "<w:pPr><w:pageBreakBefore/>", 1)))
	if next := d.must(0, "GET /next-turn", nil); !strings.Contains(next.Body, `"same_text":false`) || !strings.Contains(next.Body, `"changes":[]`) {
		t.Fatal(next)
	}
}

func TestAPowerThatIsRewrittenAsFlatTextIsListedInEveryMode(t *testing.T) {
	cluster := start(t)
	for _, mode := range []string{"merge", "if_unchanged", "suggest"} {
		d := begin(t, cluster, script{})
		end := strings.Index(d.seen[0].Text, " euros")
		d.post("structure", object{"author": "partner", "operations": []object{{"op": "format", "from": end - 1, "to": end, "set": object{"script": "super"}}}})
		d.post("replace", object{"mode": mode, "old": "1,500,000 euros", "new": "1,500,007 euros"})
		if signed, items := d.finish(), d.toCheck(); signed != "" || len(items) != 1 || items[0].Reason != "misread" {
			t.Errorf("%s: signed %q, and listed %+v", mode, signed, items)
		}
	}
}

// A move is made in each way, up or down. Somebody else works on that clause before it, after it or at the same time, and either may be reverted.
func TestEveryWayOfMovingKeepsTheLaws(t *testing.T) {
	const a, b = "editor-1", "editor-2"
	cluster := start(t)
	for _, way := range []way{byRetyping, withEndBefore, inOnePatch} {
		for _, before := range []string{"Liability", "Insurance"} {
			move, again := moves(a, "Audit", before, 0), moves(b, "Audit", signature, 0)
			move.way, again.way = way, way
			for _, other := range []step{rewords(b, "Audit", 0), deletes(b, "Audit", 0), again} {
				raced := other
				raced.behind = 1
				for order, steps := range map[string][]step{
					"after": {move, other, {do: revert, by: a}}, "before": {other, move, {do: revert, by: b}}, "raced": {move, raced},
				} {
					t.Run(fmt.Sprintln(way, before, other.do, order), func(t *testing.T) {
						t.Parallel()
						d := begin(t, cluster, script{steps: steps})
						d.play(d.steps...)
						d.finish()
					})
				}
			}
		}
	}
}

func TestARevertStrandsNoWordsOfOthersAndLeavesNoOtherClause(t *testing.T) {
	const a, b = "editor-1", "editor-2"
	cluster, added := start(t), wordsOf("Escrow", firstValues)
	for name, story := range map[string]struct {
		work, other [][2]string
		isListed    bool
	}{
		"a new clause is reworded":       {[][2]string{{"Audit.", added + "\nAudit."}}, [][2]string{{"thirty summers", "ten summers"}}, true},
		"a typed clause is added to":     {[][2]string{{"mornings.", "mornings.\n" + added}}, [][2]string{{"retains", "retains only"}}, true},
		"a typed clause is deleted":      {[][2]string{{"mornings.", "mornings.\n" + added}}, [][2]string{{added + "\n", ""}}, true},
		"a clause is added behind one":   {[][2]string{{"Notices", "Mail"}, {"mornings.", "mornings.\n" + added}}, [][2]string{{"Supplier", "Seller"}}, false},
		"a clause is split":              {[][2]string{{" arrive", ".\nThey arrive"}, {"Supplier", "Seller"}}, [][2]string{{"Seller", "Vendor"}}, false},
		"a clause is split, and its end": {[][2]string{{" arrive", ".\nThey arrive"}, {"mornings.", "mornings!"}}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := begin(t, cluster, script{})
			for i, change := range slices.Concat(story.work, story.other) {
				author := a
				if i >= len(story.work) {
					author = b
				}
				at, old, new := strings.Index(d.read().Text, change[0]), change[0], change[1]
				for ; old != "" && new != "" && old[0] == new[0]; at++ {
					old, new = old[1:], new[1:]
				}
				for old != "" && new != "" && old[len(old)-1] == new[len(new)-1] {
					old, new = old[:len(old)-1], new[:len(new)-1]
				}
				d.post("edits", object{"author": author, "patches": []object{{"at": at, "delete": len(old), "insert": new}}})
			}
			d.revert(a)
			text, items := d.read().Text, d.toCheck()
			if _, isWhole := find(text, "Notices"); !isWhole || len(items) > 0 != story.isListed {
				t.Errorf("%s\nlists %+v", text, items)
			}
		})
	}
}
