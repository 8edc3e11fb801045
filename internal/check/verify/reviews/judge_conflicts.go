package reviews

import (
	"net/http"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/client"
)

// rivals is the edits of a clash that must be listed: those that were applied, if they are several.
func (c *Clash) rivals() (rivals []*Change) {
	for _, edit := range c.Edits {
		if edit.succeeded() {
			rivals = append(rivals, edit)
		}
	}
	if len(rivals) < 2 {
		return nil
	}
	return rivals
}

// winners is the settlements that any site said it had applied.
func (c *Clash) winners() []*Change {
	return slices.DeleteFunc(slices.Clone(c.Settles), func(s *Change) bool { return !s.succeeded() })
}

func (j *judge) clash(c *Clash) {
	for _, edit := range c.Edits {
		j.expect(&edit.Request, http.StatusOK, http.StatusAccepted)
	}
	for site, listed := range c.Listed {
		j.listed(site, c, c.rivals(), listed)
	}
	for _, settling := range c.Settles {
		j.expect(&settling.Request, http.StatusOK, http.StatusConflict)
		if settling.succeeded() && settling.first(http.StatusConflict) != nil {
			j.find("settled-twice", "%s both won and lost", settling.ID)
		}
	}
	won := len(c.winners())
	if len(c.Settles) > 0 && won != 1 {
		j.find("settled-twice", "%d of the %d who settled line %d won", won, len(c.Settles), c.Line)
	}
	j.Verdict.Clashes++
	j.Settled += won
	j.Lost += len(c.Settles) - won
	j.Open += one(won == 0 && c.rivals() != nil)
}

// listed is promise 8: a line has one conflict, with just these rivals, or none if there are none.
func (j *judge) listed(site string, c *Clash, rivals []*Change, listed []client.Conflict) {
	if len(listed) > one(rivals != nil) {
		j.find("false-conflict", "%s lists %+v in line %d", site, listed, c.Line)
		return
	}
	for _, edit := range rivals {
		rival := client.Rival{ID: edit.ID, Author: edit.Author, Text: edit.Inserted}
		if len(listed) == 0 || !slices.Contains(listed[0].Rivals, rival) || !strings.Contains(listed[0].Original, edit.Deleted) {
			j.find("silent-garble", "%s lists %+v in line %d, where %+v deleted %q", site, listed, c.Line, rival, edit.Deleted)
		}
	}
}

// conflicts holds the last list and text against every clash.
func (j *judge) conflicts(e *End) {
	text, byLine := lines(e.Text), map[int][]client.Conflict{}
	for _, c := range e.Conflicts {
		line := strings.Count(e.Text[:min(c.From, len(e.Text))], "\n")
		byLine[line] = append(byLine[line], c)
	}
	for _, c := range j.Record.Clashes {
		winners, open := c.winners(), c.rivals()
		if len(winners) > 0 {
			open = nil
			if want := strings.Replace(c.Settled, "*", winners[0].Inserted, 1); wordsOf(text[c.Line]) != want {
				j.find("settled-twice", "%s has %q in the place of %q", e.Site, text[c.Line], want)
			}
		}
		j.listed(e.Site, c, open, byLine[c.Line])
		for _, edit := range c.Edits {
			if shown := strings.Contains(text[c.Line], edit.Inserted); len(winners) == 0 && shown != edit.succeeded() {
				j.find("garbled", "%s has %q, and %s was told %+v", e.Site, text[c.Line], edit.ID, edit.last())
			}
		}
		delete(byLine, c.Line)
	}
	for line, listed := range byLine {
		j.find("false-conflict", "%s lists %+v in line %d, which nobody changed", e.Site, listed, line)
	}
}
