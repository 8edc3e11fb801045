package reading

import (
	"cmp"
	"sync"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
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
	s.survey = survey.File{Styles: first.catalog.ForStories(), Stored: s.stored, Afford: s.afford}
	s.body = sync.OnceValues(func() (body *survey.Text, _ error) {
		err := problem.Surviving(func() (err error) {
			if s.File, err = wordfile.OpenFile(bytes, s.afford); err == nil {
				s.survey.Archive = s.Archive
				body, err = s.survey.Body()
			}
			return s.explain(err)
		})
		return body, err
	})
	return s
}

// SurveyBoth lists the differences between a file that was sent and the one that came back.
func SurveyBoth(sentFile, theirFile *Reading, isOurs func(author string) bool) ([]*survey.Difference, error) {
	ours, theirs := sentFile.surveyor, theirFile.surveyor
	ours.survey.IsOurs = isOurs
	go theirs.body()
	old, err := ours.body()
	new, failure := theirs.body()
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	differences, isCompared := survey.Compare(old, new), map[[2]string]bool{{}: true}
	for sent, returned := range wordfile.PairHeaders(sentFile.Headers, theirFile.Headers) {
		if pair := [2]string{sent.Target, returned.Target}; !sent.IsSpare && !isCompared[pair] {
			old, err := ours.survey.Part(sent.Kind, sent.Target)
			new, failure := theirs.survey.Part(sent.Kind, returned.Target)
			if err = cmp.Or(ours.explain(err), theirs.explain(failure)); err != nil {
				return nil, err
			}
			differences, isCompared[pair] = survey.Compare(old, new, differences...), true
		}
	}
	return differences, nil
}
