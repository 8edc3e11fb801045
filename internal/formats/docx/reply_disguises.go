package docx

import (
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A disguise is formatting that can keep words from a reader, and that a reply cannot take over. Their copy would then read
// otherwise than ours, so a reviewer is told of each that some words have gained.

// disguisesIn gives those among a run's properties. In the body, colour, size and the like are suggested instead.
func disguisesIn(xml string, isInBody bool) property.Props {
	unless := func(value string, harmless ...string) string {
		if slices.Contains(harmless, strings.ToLower(value)) {
			return ""
		}
		return strings.ToLower(value)
	}
	rPr := ooxml.Parse(xml)
	plain := readRunProperties(rPr)
	found := readMappings(rPr, []mapping{{"double striking", "dstrike", toggle}})
	found["double striking"] = unless(found["double striking"], "false")
	found["theme colour"] = unless(rPr.Child("color").Attr("themeColor"), "text1")
	found["fill"] = trueIf(strings.Contains(xml, ":textFill"))
	found["width"] = unless(rPr.Val("w"), "100")
	if spacing := rPr.Val("spacing"); strings.HasPrefix(spacing, "-") {
		found["spacing"] = spacing
	}
	found["shading"] = unless(rPr.Child("shd").Attr("fill"), "auto", "ffffff") + unless(rPr.Val("shd"), "clear", "nil")
	if !isInBody {
		found["colour"], found["size"] = unless(plain["color"], "000000"), plain["size"]
		found["highlight"], found["striking"] = unless(plain["highlight"], "none"), unless(plain["strike"], "false")
	}
	return found
}

// noticeDisguises lists each sort once for a body, a note or a header, with the first words that have gained it.
func (r *receiver) noticeDisguises(c comparison, where string, at int) {
	first, isSeen := map[string]string{}, map[[2]string]bool{}
	for m := range matches(c.sent, c.wording, c.theirs) {
		runs, words := [2]string{c.sent.runOf(m.old), c.wording.runOf(m.new)}, strings.TrimSpace(m.New.Of(c.wording.Words))
		if runs[0] == runs[1] || isSeen[runs] || words == "" {
			continue
		}
		isSeen[runs] = true
		was := disguisesIn(runs[0], where == "body")
		for name, value := range disguisesIn(runs[1], where == "body") {
			if value != "" && value != was[name] && first[name] == "" {
				first[name] = excerpt(c.wording.wordsIn(m.New))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(first)) {
		r.suggestOutdated(nil, at, "", "", cannotTake("the "+name+" of “"+strings.TrimSpace(first[name])+"” in the "+where))
	}
}
