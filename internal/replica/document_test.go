package replica

import "testing"

// The image would wait until the document had been edited and evicted, and then pass for its text (found by seed 700523 at 77b58fc).
func TestNoImageIsKeptForADocumentThatIsLoaded(t *testing.T) {
	var r Replica
	r.keep(&document{name: "contract"})
	if r.decodeAhead([]savedDocument{{name: "contract"}}); r.docs.decoding.text != nil {
		t.Error("a snapshot's image is kept for the document's next load")
	}
}
