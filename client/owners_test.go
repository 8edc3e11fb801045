package client

import "testing"

func TestEditsAndReadsGoToAnOwnerThatWasGivenWhileItWorks(t *testing.T) {
	c, s := play(t)
	ownedBy := func(url string) string { return `200 {"version":"v","owner":"` + url + `"}` }
	a, b := c.nodes[0].url, c.nodes[1].url
	s.answers = []string{ownedBy(b + "/not-given"), ownedBy(b), at("v"), at("v"), at("v"), ownedBy(a), ownedBy(b), cutOff, ownedBy(b), at("v")}
	for _, doc := range []string{"d", "d", "d", "other", "read", "d", "d", "d", "d"} {
		var err error
		if doc == "read" {
			_, err = c.Read(t.Context(), "d", ReadOptions{})
		} else {
			_, err = c.Edit(t.Context(), doc, Edit{Base: "v"})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	s.expect(t, "a w:1", "a w:2", "b w:3", "a w:4", "b after=v", "b w:5", "a w:6", "b w:7", "a w:7", "a w:8")
}
