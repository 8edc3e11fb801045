package read

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A paragraph's later properties are registers under its ID, so setting one is no race with a cut, and a paste of the same paragraph has it.
// A paste of only its words has not. So a cut records the properties that it saw. If the ID has others, the words are listed once they are back.

// cutStylePrefix and the ID begin the key of that record. Its value begins as that of a formatting does, so an earlier build lists nothing for it.
const cutStylePrefix = FormattingPrefix + "-gone-"

// RecordCuts is given the paragraphs of a plan's base that it cuts. It keeps none of their words, which may have to expire.
func RecordCuts(p *sheet.Plan, lines []sheet.Paragraph) {
	for _, line := range lines {
		ends := endsOf(p.Base(), line)
		p.SetValue(cutStylePrefix+string(line.ID()), formatted+"\n"+ends[0]+"\n"+ends[1]+"\n"+string(line.Props()))
	}
}

// endsOf gives fingerprints of a line's first and last words. Either tells the line, though the other has been reworded.
func endsOf(s *sheet.Sheet, line sheet.Paragraph) [2]string {
	return [2]string{
		vocab.Fingerprint(s.Text(line.From, min(line.To, line.From+longestMoved))),
		vocab.Fingerprint(s.Text(max(line.From, line.To-longestMoved), line.To)),
	}
}

// cutStylesToCheck goes through the paragraphs only if some cut has missed a property.
func (d *Document) cutStylesToCheck() (items []Item) {
	type loss struct {
		key     string
		was, is sheet.Props
	}
	losses := map[string]loss{} // by either fingerprint
	for key, value := range d.Sheet.Values(cutStylePrefix) {
		id, fields := sheet.ID(key[len(cutStylePrefix):]), strings.SplitN(value, "\n", 4)
		if len(fields) < 4 {
			continue
		}
		l := loss{key: key, was: sheet.Props(fields[3])}
		if l.is = d.Sheet.Current(sheet.NewMark(id, l.was)).Props(); l.is != l.was {
			if _, isBack := d.Find(id); !isBack {
				losses[fields[1]], losses[fields[2]] = l, l
			}
		}
	}
	if len(losses) == 0 {
		return nil
	}
	for _, line := range d.Paragraphs() {
		for _, end := range endsOf(d.Sheet, line) {
			l := losses[end]
			for name, value := range sheet.Changes(l.was, l.is) {
				if name != vocab.DoubtKey && line.Props().Get(name) != value {
					items = append(items, d.itemOn(line.From, line.To, Item{ID: l.key, Kind: Formatting, Reason: Unseen}))
				}
			}
		}
	}
	return items
}
