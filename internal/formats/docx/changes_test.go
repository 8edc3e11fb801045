package docx

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/decider"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func para(content ...string) string { return "<w:p>" + strings.Join(content, "") + "</w:p>" }
func plain(words string) string     { return `<w:r><w:t xml:space="preserve">` + words + "</w:t></w:r>" }

// by gives the attributes of a tracked change. Those with different numbers are different changes.
func by(change int) string {
	return fmt.Sprintf(` w:id="%d" w:author="Ann" w:date="%d-01-01T10:00:00Z"`, 1000+change, 2000+change)
}
func ins(change int, runs string) string { return "<w:ins" + by(change) + ">" + runs + "</w:ins>" }
func del(change int, runs string) string {
	return "<w:del" + by(change) + ">" + strings.ReplaceAll(runs, "w:t", "w:delText") + "</w:del>"
}

// negotiated makes a body in which most changes touch, and says how it reads once they are accepted.
func negotiated(r *rand.Rand) (body, accepted string) {
	change := 0
	next := func() int { change++; return change }
	for range 6 {
		var content string
		for range r.IntN(7) {
			word := fmt.Sprint("w", next(), " ")
			switch r.IntN(6) {
			case 0:
				content, accepted = content+plain(word), accepted+word
			case 1:
				content += del(change, plain(word))
			case 2:
				replaced := strings.Replace(del(change, plain("old ")), `w:id="`, `w:id="5`, 1)
				content, accepted = content+replaced+ins(change, plain(word)), accepted+word
			default:
				content, accepted = content+ins(change, plain(word)), accepted+word
			}
		}
		mark := []string{"", "ins", "del"}[r.IntN(3)]
		if mark != "del" {
			accepted += "\n"
		}
		if mark != "" {
			mark = "<w:pPr><w:rPr><w:" + mark + by(next()) + "/></w:rPr></w:pPr>"
		}
		body += para(mark, content)
	}
	return body + para(plain("End.")), accepted + "End.\n"
}

// decideAtRandom asks for verdicts in a random order, while earlier decisions are still in flight.
func (o opened) decideAtRandom(r *rand.Rand, verdictOf func(*review.Suggestion) review.Act) {
	o.Helper()
	d, left := o.Docs[0], o.at(0).Suggestions
	r.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	pipeline, inFlight := decider.NewPipeline(d.Version(), mesh.Vector{}), []review.Decision(nil)
	for requests := 0; len(left)+requests > 0; {
		if len(left) > 0 && r.IntN(3) > 0 {
			s := review.TextOf(d, d.Version()).Find(left[0].ID, review.Everywhere)
			o.Apply(0, text.Edit{Pins: s.RequestPins(verdictOf(s), text.Author{Name: "partner"})})
			left = left[1:]
		} else if len(inFlight) > 0 {
			if inFlight[0].Verdict == review.Outdated {
				o.Fatalf("%s is outdated", inFlight[0].Subject)
			}
			o.Merge(0, inFlight[0])
			inFlight = inFlight[1:]
		}
		var decisions []review.Decision
		decisions, requests = pipeline.Decide(d, func(mesh.Vector) bool { return true }, 64)
		inFlight = append(inFlight, decisions...)
	}
}

func acceptEach(*review.Suggestion) review.Act { return review.Accepted }

func TestAnyOrderOfAcceptanceGivesTheFilesOwnText(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		body, accepted := negotiated(r)
		o := open(t, bodyFile(body))
		o.decideAtRandom(r, acceptEach)
		o.want(fmt.Sprint("seed ", seed), o.Text(0), accepted)
	}
	eachFile(t, func(t *testing.T, file []byte) {
		inOrder := open(t, file)
		inOrder.decideAll(review.Accepted)
		for seed := range uint64(*storms) {
			o := open(t, file)
			o.decideAtRandom(rand.New(rand.NewPCG(seed, 0)), acceptEach)
			o.want(fmt.Sprint("seed ", seed), o.Text(0), inOrder.Text(0))
		}
	})
}

// applied is the text with some of the suggestions applied, in the order in which they are listed.
func (o opened) applied(suggestions []*review.Suggestion, chosen func(*review.Suggestion) bool) string {
	words := []rune(o.Text(0))
	for _, s := range slices.Backward(suggestions) {
		for _, c := range s.Changes() {
			if chosen(s) {
				words = slices.Replace(words, c.At, c.At+len([]rune(c.Old)), []rune(c.New)...)
			}
		}
	}
	return string(words)
}

// Part of the way, the file goes out and comes back, and old text is purged.
func TestChangesKeepTheirOrderWhateverIsDecidedOfTheOthers(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		body, _ := negotiated(r)
		o, rejected := open(t, bodyFile(body)), map[string]bool{}
		all := o.at(0).Suggestions
		r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		for _, s := range all[:len(all)/4] {
			rejected[s.ID] = true
		}
		wanted := o.applied(o.at(0).Suggestions, func(s *review.Suggestion) bool { return !rejected[s.ID] })
		for _, s := range all[:len(all)/2] {
			o.decide(s.ID, map[bool]review.Act{true: review.Rejected, false: review.Accepted}[rejected[s.ID]])
		}
		o.Age(0, 0)
		for _, o := range []opened{open(t, o.export(false)), o} {
			o.decideAtRandom(r, acceptEach)
			o.want(fmt.Sprint("seed ", seed), o.Text(0), wanted)
		}
	}
}

func TestAnImportedInsertionGuardsItsNeighbours(t *testing.T) {
	body := para(plain("The Seller shall "), ins(1, plain("never ")), ins(2, plain("not ")), del(3, plain("ever ")), plain("be liable.")) + para(plain("End."))
	for _, c := range []struct {
		accepted, old, new string
		outdated           bool
	}{
		{"", "The Seller shall ever be liable.\n", "", true},
		{"", "shall ", "may ", true},
		{"", "ever", "", true},
		{"", "Seller", "Buyer", false},
		{"", "be", "stay", false},
		{"word-change:1", "never ", "", true},
		{"word-change:1", "shall ", "may ", false},
		{"word-change:3", "be", "stay", true},
		{"word-change:3", "liable", "bound", false},
	} {
		o := open(t, bodyFile(body))
		if c.accepted != "" {
			o.decide(c.accepted, review.Accepted)
		}
		o.replace(c.old, c.new)
		o.Age(0, 0)
		o.want(fmt.Sprint(c), o.suggestion("word-change:2").Outdated, c.outdated)
	}
	o := open(t, bodyFile(body))
	_, at := o.find("shall ")
	o.Patch(0, at, 0, "always ")
	o.want("words came between", o.suggestion("word-change:2").Outdated, true)
}

// Each note and field lies between changes, or is cut up by them. The file is also written as it reads once they are accepted.
func TestNotesAndFieldsKeepTheirPlacesAmongAcceptedChanges(t *testing.T) {
	for seed := range uint64(300) {
		r, change := rand.New(rand.NewPCG(seed, 2)), 0
		var tracked, accepted string
		add := func(runs string, mayTrack bool) {
			accepted += runs
			if change++; mayTrack && r.IntN(3) > 0 {
				runs = ins(change, runs)
			}
			tracked += runs
		}
		for i := range 10 {
			words := plain(fmt.Sprint("w", i, " "))
			switch r.IntN(6) {
			case 0:
				add(`<w:r><w:footnoteReference w:id="1"/></w:r>`, true)
			case 1:
				for run := range strings.SplitAfterSeq(strings.TrimSuffix(field("HYPERLINK a", words), "</w:r>"), "</w:r>") {
					add(strings.TrimSuffix(run, "</w:r>")+"</w:r>", true)
				}
			case 2:
				add("<w:sdt><w:sdtContent>", false)
				add(words, true)
				add("</w:sdtContent></w:sdt>", false)
			case 3:
				change++
				tracked += del(change, words)
			default:
				add(words, true)
			}
		}
		o := open(t, bodyFile(para(tracked)))
		o.decideAtRandom(r, acceptEach)
		if got, wanted := o.summary(), open(t, bodyFile(para(accepted))).summary(); !slices.Equal(got, wanted) {
			t.Fatalf("seed %d: %s\n%s", seed, difference(wanted[0], got[0]), tracked)
		}
	}
}

// Readers differ on whether such words are agreed. We take them as part of the row's insertion.
func TestUntrackedWordsInAnInsertedRowAreSuggestedWithIt(t *testing.T) {
	deleted := "<w:del" + by(2) + "><w:r><w:delText>old </w:delText></w:r></w:del>"
	row := "<w:tr><w:trPr><w:ins" + by(1) + "/></w:trPr><w:tc>" + para(plain("untracked "), deleted, plain("words")) + "</w:tc></w:tr>"
	o := open(t, bodyFile("<w:tbl><w:tr><w:tc>"+para(plain("Head"))+"</w:tc></w:tr>"+row+"</w:tbl>"+para(plain("End."))))
	o.want("what is suggested", o.suggestion("word-change:1").Changes()[0].New, "untracked old words\n")
	o.want("what is suggested on top of that", o.suggestion("word-change:2").Guards[0].Words, "old ")
	o.wantInExport(false, map[string]bool{"untracked ": true, "old ": true})
	o.decideAll(review.Accepted)
	o.wantInExport(true, map[string]bool{"untracked words": true, "old ": false})
}

func TestAnAcceptedRowIsNotExportedAsAnInsertionOnceItsDeletionIsSuggested(t *testing.T) {
	row := "<w:tr><w:trPr><w:ins" + by(1) + "/></w:trPr><w:tc>" + para(plain("Audit")) + "</w:tc></w:tr>"
	o := open(t, bodyFile("<w:tbl><w:tr><w:tc>"+para(plain("Head"))+"</w:tc></w:tr>"+row+"</w:tbl>"+para(plain("End."))))
	o.decideAll(review.Accepted)
	agreed := o.grid()
	o.suggest("ann", text.Patch{At: len("Head\n"), Delete: len("Audit\n")})

	rejected, accepted := open(t, o.export(false)), open(t, o.export(false))
	rejected.decideAll(review.Rejected)
	accepted.decideAll(review.Accepted)
	o.decideAll(review.Accepted)
	o.want("the export, rejected", rejected.grid(), agreed)
	o.want("the export, accepted", accepted.grid(), o.grid())
}

func TestARowThatWasInsertedAndDeletedStaysAnInsertionBesideASuggestion(t *testing.T) {
	row := func(properties, content string) string {
		return wrapped("tr", wrapped("trPr", properties)+wrapped("tc", content))
	}
	marks := func(id int) string { return "<w:ins" + by(id) + "/><w:del" + by(id+1) + "/>" }
	both := row(marks(1), para(wrapped("pPr", wrapped("rPr", marks(3))), ins(5, del(6, plain("Audit")))))
	o := open(t, bodyFile(wrapped("tbl", row("", para(plain("Head")))+both+row("", para(plain("Tax"))))+para(plain("End."))))
	o.suggest("ann", text.Patch{At: len("Head\n"), Insert: "Sales "})
	for _, clean := range []bool{false, true} {
		o.want("the export", open(t, o.export(clean)).Text(0), o.Text(0))
	}
}

func TestAnAcceptedInsertionKeepsItsItemsWhateverLayBeforeIt(t *testing.T) {
	note := func(id string) string { return `<w:r><w:footnoteReference w:id="` + id + `"/></w:r>` }
	deleted := func(runs string) string { return del(1, strings.ReplaceAll(runs, "instrText", "delInstrText")) }
	ended := func(how, runs string) string { return para("<w:pPr><w:rPr><w:"+how+by(1)+"/></w:rPr></w:pPr>", runs) }
	words, end := plain("New.")+note("1")+plain(" See ")+field("REF a", plain("5.1"))+plain(" too."), para(plain("End."))
	bodies := map[string]string{ // with tracked changes, and with those accepted
		para(`<w:bookmarkStart w:id="1" w:name="b"/>`, ins(1, words), plain(" Rest."), `<w:bookmarkEnd w:id="1"/>`): para(words, plain(" Rest.")),
	}
	for _, old := range []string{plain("Old.") + note("2"), field("REF a", plain("4.2"))} {
		bodies[para(plain("One. "), deleted(old), ins(1, words), plain(" Rest."))] = para(plain("One. "), words, plain(" Rest."))
		bodies[ended("del", deleted(old))+ended("ins", ins(1, words))] = para(words)
	}
	for tracked, accepted := range bodies {
		o := open(t, bodyFile(tracked+end))
		o.decideAll(review.Accepted)
		o.want(tracked, o.summary(), open(t, bodyFile(accepted+end)).summary())
	}
}

func TestInsertionsAtAParagraphsStartKeepTheirFormatsInAnyOrder(t *testing.T) {
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 9))
		tracked, accepted := para(plain("One."))+"<w:p>", para(plain("One."))+"<w:p>"
		for change := 1; change < 5; change++ {
			run := fmt.Sprint("<w:r><w:rPr>", []string{"", "<w:b/>", "<w:vanish/>"}[r.IntN(3)], "</w:rPr><w:t>w", change, "</w:t></w:r>")
			how, end := "ins", ""
			if r.IntN(4) == 0 {
				how, tracked = "del", tracked+del(change, run)
			} else {
				tracked, accepted = tracked+ins(change, run), accepted+run
			}
			if r.IntN(2) == 0 {
				start := strings.LastIndex(tracked, "<w:p>") + len("<w:p>")
				end = "</w:p><w:p>"
				tracked = tracked[:start] + "<w:pPr><w:rPr><w:" + how + by(change) + "/></w:rPr></w:pPr>" + tracked[start:] + end
			}
			if how == "ins" {
				accepted += end
			}
		}
		o := open(t, bodyFile(tracked+plain("End.")+"</w:p>"))
		o.decideAtRandom(r, acceptEach)
		o.want(fmt.Sprint("seed ", seed, ": ", tracked), open(t, o.export(false)).summary(), open(t, bodyFile(accepted+plain("End.")+"</w:p>")).summary())
	}
}

func TestAnUntrackedRangeThatEndsInAChangeIsThereWhateverIsDecided(t *testing.T) {
	for _, ends := range [][2]string{
		{`<w:bookmarkStart w:id="1" w:name="b"/>`, `<w:bookmarkEnd w:id="1"/>`},
		{`<w:hyperlink w:anchor="b">`, "</w:hyperlink>"},
		{"<w:sdt><w:sdtContent>", "</w:sdtContent></w:sdt>"},
	} {
		expand := strings.NewReplacer("[", ends[0], "]", ends[1], "A", plain("agreed "), "O", plain("old "), "N", plain("new "),
			"o", del(1, plain("old ")), "n", strings.Replace(ins(1, plain("new ")), "1001", "ID", 1)).Replace
		file := func(shape string) []byte {
			return bodyFile(strings.Replace(strings.Replace(para(expand(shape)), "ID", "7", 1), "ID", "8", 1))
		}
		written := func(o opened, clean bool) string {
			return withoutIDs(strings.ReplaceAll(partsOf(t, o.export(clean))[mainPart], `</w:t></w:r><w:r><w:t xml:space="preserve">`, ""))
		}
		for _, shape := range []string{"Ao[nA]", "[Ao]nA", "An[nA]", "[An]nA"} {
			for verdict, decided := range map[review.Act]*strings.Replacer{
				review.Accepted: strings.NewReplacer("o", "", "n", "N"), review.Rejected: strings.NewReplacer("o", "O", "n", ""),
			} {
				o, wanted := open(t, file(shape)), open(t, file(decided.Replace(shape)))
				o.replace("agreed", "settled")
				wanted.replace("agreed", "settled")
				o.want(shape+" while it is pending", strings.Count(written(o, false), withoutIDs(ends[0])), 1)
				if verdict == review.Rejected {
					o.want(shape+" in the clean export", written(o, true), written(wanted, true))
				}
				o.decideAll(verdict)
				o.want(fmt.Sprint(shape, " once ", verdict), written(o, false), written(wanted, false))
			}
		}
	}
}
