package attack

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/prose"
)

// These attacks are on reviewing, formatting and Word files, where a few bytes can ask for a great many.

// suggestedBytes is just under the most words that one suggestion may keep.
const suggestedBytes = 4_000_000

// suggestionsOfAll is a batch of suggestions that each delete the start of a text.
func (c *client) suggestionsOfAll(doc, base string, count int) []byte {
	edits := make([]string, count)
	for i := range edits {
		edits[i] = fmt.Sprintf(`{"doc":%q,"id":%q,"base":%q,"mode":"suggest","patches":[%s]}`, doc, c.newID(), base, deletion(suggestedBytes))
	}
	return []byte(`{"edits":[` + strings.Join(edits, ",") + "]}")
}

func suggestHugeDeletions(ctx context.Context, c *client) error {
	words := insertion(noise(suggestedBytes))
	flood(ctx, 1, func(site, n int) {
		doc := neighbour("suggested", n)
		base := c.edit(ctx, site, doc, c.create(ctx, site, doc).Version, words).Version
		for range 10 {
			c.send(ctx, site, "POST /v1/edits", c.suggestionsOfAll(doc, base, 200))
			c.send(ctx, site, "GET /v1/docs/"+doc+"/suggestions", nil)
		}
	})
	return nil
}

func fillThreads(ctx context.Context, c *client) error {
	const threads = 20
	doc, text := neighbour("commented", 0), noise(16_000)
	route := "POST /v1/docs/" + doc + "/comments"
	base := c.edit(ctx, 0, doc, c.create(ctx, 0, doc).Version, insertion(text)).Version
	for i := range threads {
		c.insist(ctx, 0, route, fmt.Appendf(nil, `{"id":"%s/thread-%d","base":%q,"from":0,"to":16000,"text":"a"}`, c.name, i, base))
	}
	flood(ctx, 64, func(site, n int) {
		if n%4 == 0 {
			c.send(ctx, site, "GET /v1/docs/"+doc+"/comments?limit=1000", nil)
		} else {
			c.send(ctx, site, route, fmt.Appendf(nil, `{"id":%q,"reply_to":"%s/thread-%d","text":%q}`, c.newID(), c.name, n%threads, text))
		}
	})
	return nil
}

func formatEverything(ctx context.Context, c *client) error {
	const paragraphs = 50_000
	doc, style := neighbour("formatted", 0), strings.Repeat("\U0001F58B", 64)
	versions := c.grow(ctx, doc, insertion(strings.Repeat(`\n`, paragraphs)), 1)
	if len(versions) < 2 {
		return errNotPrepared
	}
	flood(ctx, manyConnections, func(site, n int) {
		if n%8 == 0 {
			c.send(ctx, site, "GET /v1/docs/"+doc+"/structure?limit=5000", nil)
			return
		}
		operation := fmt.Sprintf(`{"op":"paragraph","to":%d,"clear":true,"set":{"style":"%s"}}`, paragraphs, style)
		c.send(ctx, site, "POST /v1/docs/"+doc+"/structure", fmt.Appendf(nil, `{"id":%q,"base":%q,"operations":[%s]}`, c.newID(), versions[1], operation))
	})
	return nil
}

// wordFiles are small, and each would take far more memory than its size to import, to show or to export.
func wordFiles() [][]byte {
	withBody := func(body string) []byte { return prose.Zip(map[string]string{"word/document.xml": wordDocument(body)}) }
	paragraph := func(runs string) string { return "<w:p><w:r>" + runs + "</w:r></w:p>" }
	begin, end := `<w:fldChar w:fldCharType="begin"/><w:fldChar w:fldCharType="separate"/>`, `<w:fldChar w:fldCharType="end"/>`
	nestedFields := paragraph(strings.Repeat(begin, 3000)) + strings.Repeat(paragraph("<w:t>a</w:t>"), 3000) + paragraph(strings.Repeat(end, 3000))

	folder := strings.Repeat("a", 60_000)
	longNames := zipOf(map[string]string{
		"[Content_Types].xml": "<Types/>", folder + "/d": wordDocument("<w:p/>"),
		"_rels/.rels":            `<Relationships><Relationship Type="officeDocument" Target="` + folder + `/d"/></Relationships>`,
		folder + "/_rels/d.rels": "<Relationships>" + strings.Repeat(`<Relationship Target="b"/>`, 20_000) + "</Relationships>",
	})
	return [][]byte{withBody(nestedFields), longNames, repeatedProperties(), withBody(paragraph(strings.Repeat("<w:t/>", 240_000) + "<w:t>" + strings.Repeat("a", 14<<20) + "</w:t>"))}
}

// repeatedProperties is a Word file whose one run has 1 MB of properties and 4,000 different children, each of which would keep a copy.
func repeatedProperties() []byte {
	var run strings.Builder
	run.WriteString(`<w:rPr><w:x w:val="` + strings.Repeat("a", 1<<20) + `"/></w:rPr>`)
	for i := range 4000 {
		fmt.Fprintf(&run, `<w:x%d/>`, i)
	}
	return prose.Zip(map[string]string{"word/document.xml": wordDocument("<w:p><w:r>" + run.String() + "</w:r></w:p>")})
}

func wordDocument(body string) string {
	return `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body>` + body + "</w:body></w:document>"
}

func zipOf(parts map[string]string) []byte {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	for name, content := range parts {
		w, _ := z.Create(name) // A Buffer does not fail.
		w.Write([]byte(content))
	}
	z.Close()
	return file.Bytes()
}

func importHostileFiles(ctx context.Context, c *client) error {
	files := wordFiles()
	flood(ctx, 16, func(site, n int) {
		path := "/v1/docs/" + neighbour("imported", n)
		if c.send(ctx, site, "PUT "+path+"/docx", files[n%len(files)]).ok() {
			c.send(ctx, site, "GET "+path+"/structure?limit=5000", nil)
			c.send(ctx, site, "GET "+path+"/docx?clean=true", nil)
		}
	})
	return nil
}

// goBack undoes a large deletion in every way, over and over.
func goBack(ctx context.Context, c *client) error {
	var paths, full, empty [2]string // One document is restored, and the other reverted.
	for i := range paths {
		doc := neighbour("undone", i)
		full[i] = c.helper.edit(ctx, 0, doc, c.create(ctx, 0, doc).Version, insertion(noise(suggestedBytes))).Version
		paths[i], empty[i] = "/v1/docs/"+doc, c.edit(ctx, 0, doc, full[i], deletion(suggestedBytes)).Version
	}
	flood(ctx, manyConnections, func(site, n int) {
		switch n % 4 {
		case 0:
			c.send(ctx, site, "GET "+paths[1]+"/history", nil)
		case 1:
			c.send(ctx, site, "POST "+paths[0]+"/restore", fmt.Appendf(nil, `{"id":%q,"base":%q,"version":%q}`, c.newID(), empty[0], full[0]))
		default:
			c.send(ctx, site, "POST "+paths[1]+"/revert", fmt.Appendf(nil, `{"id":%q,"author":%q,"since":"2001-01-01T00:00:00Z"}`, c.newID(), c.name))
		}
	})
	return nil
}

// makeConflicts has two names' edits meet at thousands of places, and lists them. The helper's part is small.
func makeConflicts(ctx context.Context, c *client) error {
	const places = 20_000
	patches := between(places)
	flood(ctx, 4, func(site, n int) {
		doc := neighbour("contested", n)
		base := c.edit(ctx, site, doc, c.create(ctx, site, doc).Version, insertion(noise(places))).Version
		c.helper.edit(ctx, site, doc, base, deletion(places))
		for c.edit(ctx, site, doc, base, patches).ok() {
			c.send(ctx, site, "GET /v1/docs/"+doc+"/conflicts?limit=1000", nil)
		}
	})
	return nil
}
