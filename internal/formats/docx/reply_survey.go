package docx

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/survey"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A surveyor has a reading's file open a second time, so that it can work beside whoever uses that.
type surveyor struct {
	*importer
	survey survey.File
	body   func() (*survey.Text, error)
}

func newSurveyor(first *importer, bytes []byte) *surveyor {
	s := &surveyor{importer: newImporter(first.ctx, Options{}, first.reserve)}
	s.survey = survey.File{Styles: first.catalog.forStories(), Stored: s.stored, Afford: s.afford}
	s.body = sync.OnceValues(func() (body *survey.Text, _ error) {
		err := problem.Surviving(func() (err error) {
			if s.file, err = openFile(bytes, s.afford); err == nil {
				s.survey.Archive = s.Archive
				body, err = s.survey.Body()
			}
			return s.explain(err)
		})
		return body, err
	})
	return s
}

// beginSurvey looks for the differences that no suggestion can take over, while its caller looks for the others. The caller must wait for it.
func (r *receiver) beginSurvey() (wait func() ([]*survey.Difference, error)) {
	return beside(func() ([]*survey.Difference, error) { return surveyBoth(r.sentFile, r.theirFile, r.isOurs) })
}

// surveyBoth lists the differences between a file that was sent and the one that came back.
func surveyBoth(sentFile, theirFile *Reading, isOurs func(author string) bool) ([]*survey.Difference, error) {
	ours, theirs := sentFile.surveyor, theirFile.surveyor
	ours.survey.IsOurs = isOurs
	go theirs.body()
	old, err := ours.body()
	new, failure := theirs.body()
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	differences, isCompared := survey.Compare(old, new), map[[2]string]bool{{}: true}
	for sent, returned := range pairHeaders(sentFile.headers, theirFile.headers) {
		if pair := [2]string{sent.target, returned.target}; !sent.isSpare && !isCompared[pair] {
			old, err := ours.survey.Part(sent.kind, sent.target)
			new, failure := theirs.survey.Part(sent.kind, returned.target)
			if err = cmp.Or(ours.explain(err), theirs.explain(failure)); err != nil {
				return nil, err
			}
			differences, isCompared[pair] = survey.Compare(old, new, differences...), true
		}
	}
	return differences, nil
}

// noticeTheRest lists what the survey has found.
func (r *receiver) noticeTheRest() error {
	differences, err := r.surveyed()
	for _, d := range differences {
		var by *revision
		if d.By != nil {
			by = &revision{author: d.By.Author, unixMS: d.By.UnixMS}
		}
		r.suggestOutdated(by, r.offsetOfLine(d.Line), "", "", cannotTake(describeDifference(d)))
	}
	if r.translator.hasLostMark {
		r.suggestOutdated(nil, 0, "", "", cannotTake("the mark of a note, within another that they have added or moved"))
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
		return ", to “" + excerpt(new) + "”"
	} else if new == "" {
		return ", from “" + excerpt(old) + "” to none"
	}
	return ", from “" + excerpt(old) + "” to “" + excerpt(new) + "”"
}

// offsetOfLine finds a paragraph by its first words. It gives the text's start if we have no such words.
func (r *receiver) offsetOfLine(line string) int {
	if end := strings.IndexAny(line, "*\ufffc"); end >= 0 {
		line = line[:end]
	}
	return r.offsetOf(max(0, strings.Index(r.agreed.Words, line)))
}
