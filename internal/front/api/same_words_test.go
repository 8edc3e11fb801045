package api

import (
	"net/url"
	"os"
	"testing"
)

func TestARevertOfTheSameWordsUnderASuggestionLeavesNothingToRevert(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile("../../formats/docx/testdata/adeu-threaded-comments.docx") // It has a tracked change of "initial".
	if err != nil {
		t.Fatal(err)
	}
	r, path := startQuickSites(t).of(t)[0], "/v1/docs/deal"
	base := r.want("PUT "+path+"/docx", string(file), 201).version()
	same := object{"id": "first:0", "base": base, "mode": "if_unchanged", "old": "initi", "new": "initi", "from": 12, "to": 17}
	r.want("POST "+path+"/replace", encoded(same), 200)
	revert := func(id string) []string {
		request := object{"id": id, "author": "first", "by": "partner", "since": "2020-01-01T00:00:00Z"}
		return decoded[struct{ Suggestions []string }](r.want("POST "+path+"/revert", encoded(request), 200)).Suggestions
	}
	for _, id := range revert("once") {
		r.want("POST "+path+"/suggestions/"+url.PathEscape(id)+"/accept", "", 200)
	}
	if again := revert("again"); len(again) > 0 {
		t.Errorf("a second revert proposes %q", again)
	}
}
