package read

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

var (
	levelsSwitch = regexp.MustCompile(`(?i)\\o\s*"?(\d)-(\d)`)
	stylesSwitch = regexp.MustCompile(`(?i)\\t\s*"([^"]*)"`)
	// otherSources are the switches by which a table of contents lists something else than the paragraphs with an outline level.
	otherSources   = regexp.MustCompile(`(?i)\\[acft]\b`)
	outlineSources = regexp.MustCompile(`(?i)\\[ou]\b`)
)

// headingsOf is a fingerprint of the labels and the words of the paragraphs that a table of contents lists: those that its code
// asks for, and those that its entries name. It knows nothing of pages.
func (d *Document) headingsOf(contents Field) string {
	named := map[int]bool{}
	for _, r := range vocab.Ranges(d.Sheet, contents.From, contents.To) {
		entry := describe(r, d.Sheet.Content(r.ID))
		if code := strings.Fields(entry.code()); len(code) > 1 && strings.EqualFold(code[0], "PAGEREF") {
			entry.bookmark = code[1]
		}
		if target, found := d.Target(entry.bookmark); found && contents.Note == "" {
			named[d.IndexAt(target.At)] = true
		}
	}
	isAskedFor := d.selectorOf(contents.code())
	headings := xxhash.New()
	for i, p := range d.Paragraphs() {
		isEntry := p.To >= contents.From && p.From < contents.To
		if p.From < p.To && !isEntry && (named[i] || isAskedFor(p.Props())) {
			_, _ = headings.WriteString(d.allLabels()[i].String() + "\t" + d.Sheet.Text(p.From, p.To) + "\n") // A hash cannot fail.
		}
	}
	return strconv.FormatUint(headings.Sum64(), 36)
}

func (d *Document) selectorOf(code string) func(paragraph sheet.Props) bool {
	least, most := "1", "9"
	if levels := levelsSwitch.FindStringSubmatch(code); levels != nil {
		least, most = levels[1], levels[2]
	}
	byOutline := outlineSources.MatchString(code) || !otherSources.MatchString(code)
	var styles []string
	if list := stylesSwitch.FindStringSubmatch(code); list != nil {
		styles = strings.FieldsFunc(list[1], func(r rune) bool { return r == ',' || r == ';' })
	}
	return func(paragraph sheet.Props) bool {
		level, name := d.Effective(paragraph, "outline"), d.Catalog.Style(paragraph.Get("style")).Name
		return byOutline && least <= level && level <= most ||
			slices.ContainsFunc(styles, func(style string) bool { return strings.EqualFold(strings.TrimSpace(style), name) })
	}
}
