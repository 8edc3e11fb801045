package receiving

import (
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/survey"
)

// beginSurvey looks for the differences that no suggestion can take over, while its caller looks for the others. The caller must wait for it.
func (r *receiver) beginSurvey() (wait func() ([]*survey.Difference, error)) {
	return wordfile.Beside(func() ([]*survey.Difference, error) { return reading.SurveyBoth(r.sentFile, r.theirFile, r.isOurs) })
}

// noticeTheRest lists what the survey has found.
func (r *receiver) noticeTheRest() error {
	differences, err := r.surveyed()
	for _, d := range differences {
		var by *wordfile.Revision
		if d.By != nil {
			by = &wordfile.Revision{Author: d.By.Author, UnixMS: d.By.UnixMS}
		}
		r.suggestOutdated(by, r.offsetOfLine(d.Line), "", "", CannotTake(describeDifference(d)))
	}
	if r.translator.HasLostMark {
		r.suggestOutdated(nil, 0, "", "", CannotTake("the mark of a note, within another that they have added or moved"))
	}
	return err
}

func describeDifference(d *survey.Difference) string {
	const quoted = 80
	said := "the " + d.What
	if d.Words != "" {
		said += " of “" + clause.Head(d.Words, quoted) + "”"
	}
	if d.Where != "" {
		said += " in the " + d.Where
	}
	if d.Old+d.New != "" {
		said += fromTo(d.Old, d.New)
	}
	if d.Places > 1 {
		said += fmt.Sprintf(" (the first of %d paragraphs)", d.Places)
	}
	return said
}

func fromTo(old, new string) string {
	if old == "" {
		return ", to “" + reading.Excerpt(new) + "”"
	} else if new == "" {
		return ", from “" + reading.Excerpt(old) + "” to none"
	}
	return ", from “" + reading.Excerpt(old) + "” to “" + reading.Excerpt(new) + "”"
}

// offsetOfLine finds a paragraph by its first words. It gives the text's start if we have no such words.
func (r *receiver) offsetOfLine(line string) int {
	if end := strings.IndexAny(line, "*\ufffc"); end >= 0 {
		line = line[:end]
	}
	return r.offsetOf(max(0, strings.Index(r.agreed.Words, line)))
}
