package conformance

import (
	"strings"
	"sync"
	"testing"
)

// Word starts a new tracked change whenever the minute changes, so changes that touch are common.
func TestImportedChangesThatTouchKeepTheirOrder(t *testing.T) {
	n := documentsCluster(t).Nodes[0]
	for wanted, body := range map[string]string{
		"Pay within 15 days.\n":                      documentsP(documentsR("Pay within "), documentsDel(1, "30"), documentsIns(2, "1"), documentsIns(3, "5"), documentsR(" days.")),
		"The Buyer shall not unreasonably refuse.\n": documentsP(documentsR("The Buyer "), documentsIns(1, "shall "), documentsIns(2, "not "), documentsIns(3, "unreasonably "), documentsR("refuse.")),
	} {
		for _, order := range []string{"123", "132", "213", "231", "312", "321"} {
			d := documentsImport(t, n, documentsWordFile(body, ""))
			for _, number := range order {
				if a := d.decide("word-change:"+string(number), "accept"); a.status != 200 {
					t.Fatalf("accepting: %s", a.body)
				}
			}
			if got := d.text(); got != wanted {
				t.Errorf("accepted in the order %s, the text is %q, and Word gives %q", order, got, wanted)
			}
		}
		// The editor's "Accept all" sends several requests at once.
		wrong := 0
		for range 20 {
			d := documentsImport(t, n, documentsWordFile(body, ""))
			var all sync.WaitGroup
			for _, s := range d.list("suggestions") {
				all.Go(func() { d.decide(s.ID, "accept") })
			}
			all.Wait()
			if d.text() != wanted {
				wrong++
			}
		}
		if wrong > 0 {
			t.Errorf("accepted all at once, %d of 20 documents do not read %q", wrong, wanted)
		}
	}
}

func TestAnImportedInsertionIsOutdatedWithItsSentence(t *testing.T) {
	body := documentsP(documentsR("The Seller shall "), documentsIns(1, "not "), documentsR("be liable.")) + documentsP(documentsR("The Buyer shall pay."))
	d := documentsImport(t, documentsCluster(t).Nodes[0], documentsWordFile(body, ""))
	d.replace("bob", "The Seller shall be liable.\nThe Buyer shall ", "The Buyer shall ")
	if state := d.list("suggestions")[0].State; state != "outdated" {
		t.Errorf("both neighbours of the insertion have been deleted, and it is listed as %s", state)
	}
	if a := d.decide("word-change:1", "accept"); a.outcome() != "409 outdated" {
		t.Errorf("accepting it gives %s, and the text is now %q", a.outcome(), d.text())
	}

	d = documentsImport(t, d.node, documentsWordFile(documentsP(documentsR("One."))+documentsP(documentsIns(1, "Subject to clause 5: "), documentsR("The Buyer shall pay.")), ""))
	d.post("bob", "/edits", documentsObject{"patches": []documentsObject{{"at": 5, "insert": "The Seller shall deliver.\n"}}}, "200")
	if a := d.decide("word-change:1", "accept"); a.status == 200 && !strings.Contains(d.text(), "Subject to clause 5: The Buyer") {
		t.Errorf("after a new clause was put before its own, accepting it gives %q", d.text())
	}
}
