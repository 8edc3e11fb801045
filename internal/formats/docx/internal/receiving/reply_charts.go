package receiving

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A chart or a diagram keeps its words and figures in a part of its own, which a reply cannot take over.

// noticeCharts tells a reviewer if one that was sent has come back reading otherwise. One that only comes or goes is a change to the body.
func (r *receiver) noticeCharts() error {
	for _, kind := range []struct{ relation, name string }{{"chart", "chart"}, {"diagramData", "diagram"}} {
		sent, sentErr := chartReadings(r.sentFile.File, kind.relation)
		theirs, err := chartReadings(r.theirFile.File, kind.relation)
		if err = cmp.Or(sentErr, err); err != nil {
			return err
		}
		if hasMoreOfAny(sent, theirs) && hasMoreOfAny(theirs, sent) {
			r.suggestOutdated(nil, 0, "", "", CannotTake("the words or figures of a "+kind.name))
		}
	}
	return nil
}

func hasMoreOfAny(a, b map[string]int) bool {
	for key, count := range a {
		if count > b[key] {
			return true
		}
	}
	return false
}

// chartReadings counts the parts of a kind by what they show, in the body, the notes and the headers.
func chartReadings(f wordfile.File, relation string) (map[string]int, error) {
	related, isRead, readings := slices.Clone(f.Related), map[string]bool{}, map[string]int{}
	for _, r := range f.Related {
		if slices.Contains(wordfile.RewrittenParts, r.Type) && !isRead[r.Target] {
			more, err := f.Relationships(r.Target)
			if err != nil {
				return nil, err
			}
			related, isRead[r.Target] = append(related, more...), true
		}
	}
	for _, r := range related {
		if r.Type == relation && f.Has(r.Target) && !isRead[r.Target] {
			var shown []string
			if err := f.Each(r.Target, func(n *ooxml.Node) { shown = append(shown, shownInChart(n)...) }); err != nil {
				return nil, err
			}
			slices.Sort(shown) // Editors order the axes and the series as they like.
			readings[strings.TrimSpace(strings.Join(shown, "\n"))]++
			isRead[r.Target] = true
		}
	}
	return readings, nil
}

// shownInChart gives the words of each paragraph, and the name, labels and figures of each series.
func shownInChart(chart *ooxml.Node) (shown []string) {
	chart.Walk(func(n *ooxml.Node) bool {
		switch n.Local() {
		case "p":
			shown = append(shown, strings.TrimSpace(strings.Join(textsWithin(n, "t"), "")))
		case "ser":
			values := textsWithin(n, "v")
			for i, value := range values {
				if figure, err := strconv.ParseFloat(value, 64); err == nil {
					values[i] = strconv.FormatFloat(figure, 'g', 15, 64) // Word writes 17 digits, and LibreOffice 15.
				}
			}
			shown = append(shown, strings.Join(values, "\t"))
		}
		return n.Local() != "extLst"
	})
	return shown
}

func textsWithin(holder *ooxml.Node, local string) (texts []string) {
	holder.Walk(func(n *ooxml.Node) bool {
		if n.Local() == local && n.Text() != "" {
			texts = append(texts, strings.Clone(n.Text()))
		}
		return n.Local() != "extLst"
	})
	return texts
}
