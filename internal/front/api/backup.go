package api

import (
	"archive/zip"
	"cmp"
	"io"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/ops/versions"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// ledgerDays are looked at though no shard lists them, as one of release 0.3 cannot.
	ledgerDays = 400
	// copyBytes is what a backup or a copy of the disk counts as, for its pages and its compressor. It lets a credential take two at once.
	copyBytes = 32 << 20
)

// manifest ends a backup.
type manifest struct {
	Site  string            `json:"site"`
	Began time.Time         `json:"began"`
	Limit int64             `json:"limit"`
	Docs  map[string]string `json:"docs"` // the version of each
	// Matters is how many lines matters.ndjson has, so that its loss does not pass for their absence.
	Matters int `json:"matters,omitzero"`
	// Filings has the matters of the documents that have been refiled: one each, unless refilings have raced.
	Filings map[string][]string `json:"filings,omitempty"`
}

// backup holds everything that was acknowledged before it began. Each document is at one version,
// but different documents and the ledger are read at different moments.
func (s *server) backup(c *call) error {
	if err := c.chargeAnswer(copyBytes); err != nil {
		return err
	}
	pool, err := tokens.PoolOp.Do(&c.req, time.Time{})
	if err != nil {
		return err
	}
	return c.download("a backup", "application/zip", func(to io.Writer) error {
		if err := c.flush(); err != nil {
			return err
		}
		b := &backupWriter{s, c, zip.NewWriter(to), manifest{s.node.Site(), c.freshAfter.UTC(), pool.Limit, map[string]string{}, 0, map[string][]string{}}}
		return b.write(pool.Day)
	})
}

// copyDisk gives this site's part of a full backup.
func (s *server) copyDisk(c *call) error {
	if err := c.chargeAnswer(copyBytes); err != nil {
		return err
	}
	return c.download("a copy of the disk", "application/zstd", func(to io.Writer) error {
		_, err := admin.CopyDiskOp.Do(&c.req, to)
		return err
	})
}

type backupWriter struct {
	*server
	call     *call
	archive  *zip.Writer
	manifest manifest
}

func (b *backupWriter) write(today time.Time) error {
	for doc, err := range docs.Each(&b.call.req, docs.ListQuery{Limit: usualPage}) {
		if err == nil {
			err = b.addDoc(doc)
		}
		if err != nil && !problem.Has(err, problem.NoSuchDocument) { // It may have been erased since it was listed.
			return err
		}
	}
	if err := b.addMatters(); err != nil {
		return err
	}
	if err := b.addLedgers(today); err != nil {
		return err
	}
	manifest, err := json.Marshal(b.manifest, json.Deterministic(true))
	if err != nil {
		return err
	}
	if err := b.add("manifest.json", string(manifest)); err != nil {
		return err
	}
	return b.archive.Close()
}

// docAuthors is the file authors/{doc}.
type docAuthors struct {
	Passages []passage         `json:"passages"` // of docs/{doc}
	Versions map[string]string `json:"versions"` // who named each
}

func (b *backupWriter) addDoc(doc string) error {
	authors := docAuthors{Versions: map[string]string{}}
	for version, err := range versions.Each(&b.call.req, doc) {
		if err == nil {
			authors.Versions[version.Name] = version.Author
			err = b.add("versions/"+doc+"/"+version.Name, version.Text)
		}
		if err != nil {
			return err
		}
	}
	text, err := b.call.readPart(docs.Read{Doc: doc, Passages: true, MarkNames: b.call.who.credential != nil})
	if err != nil {
		return err
	}
	b.manifest.Docs[doc] = text.Version
	if rights := b.policy.Access(); rights.FilingOf(doc) != "" {
		b.manifest.Filings[doc] = rights.MattersOf(doc)
	}
	if err := b.add("docs/"+doc, text.Text); err != nil {
		return err
	}
	file, err := b.create("authors/" + doc)
	if err != nil {
		return err
	}
	authors.Passages = passagesOf(text)
	return json.MarshalWrite(file, authors, json.Deterministic(true))
}

// addMatters writes a listedMatter a line. It follows the documents, so that no text is newer than its matter's restriction.
func (b *backupWriter) addMatters() (err error) {
	ids := b.policy.Access().Matters(nil, "", math.MaxInt, func(_, _ string) bool { return true })
	if len(ids) == 0 {
		return nil
	}
	file, err := b.create("matters.ndjson")
	for i := 0; i < len(ids) && err == nil; i++ {
		var state *policy.MatterState
		if state, err = b.policy.Matter(ids[i]); state != nil {
			line, _ := json.Marshal(listedMatterOf(ids[i], state)) // It came as JSON.
			b.manifest.Matters++
			_, err = file.Write(append(line, '\n'))
		}
	}
	return err
}

// addLedgers sends something now and then, if only an empty day, so that the client goes on waiting.
func (b *backupWriter) addLedgers(today time.Time) error {
	charged, err := tokens.ChargedDaysOp.Do(&b.call.req, struct{}{})
	if err != nil {
		return err
	}
	days, heard := slices.Clone(charged), b.call.freshAfter
	for day, age := today, 0; age < ledgerDays && day.Unix() >= 0; age++ {
		days, day = append(days, day), day.Add(-b.node.Period())
	}
	slices.SortFunc(days, time.Time.Compare)
	for _, day := range slices.Backward(slices.CompactFunc(days, time.Time.Equal)) {
		_, isCharged := slices.BinarySearchFunc(charged, day, time.Time.Compare)
		silent := time.Since(heard) > longestSilence
		if err := b.addLedger(day, silent || isCharged); err != nil {
			return err
		}
		if silent {
			if err := cmp.Or(b.archive.Flush(), b.call.flush()); err != nil {
				return err
			}
			heard = time.Now()
		}
	}
	return nil
}

func (b *backupWriter) addLedger(day time.Time, evenIfEmpty bool) error {
	pool, err := tokens.PoolOp.Do(&b.call.req, day)
	if err != nil || pool.Spent == 0 && !pool.Stale && !evenIfEmpty {
		return err
	}
	file, err := b.create("ledger/" + day.UTC().Format("20060102T150405.999Z") + ".ndjson")
	if err != nil {
		return err
	}
	// No row is hidden, since whoever may take a backup gets every text too.
	var row []byte
	var sum int64
	_, err = tokens.ChargesOp.Do(&b.call.req, tokens.LedgerQuery{At: day, Visit: func(charge tokens.Charge) error {
		row, sum = appendCharge(row[:0], charge), sum+charge.Tokens
		_, err := file.Write(row)
		return err
	}})
	if err == nil && sum < pool.Spent { // The pool was read first, so the ledger can only have gained on it.
		return problem.New(problem.Recovering, "the ledger of %s has %d of the %d tokens that were spent: ask again, at any site", day.UTC().Format(time.RFC3339), sum, pool.Spent)
	}
	return err
}

func (b *backupWriter) add(name, text string) error {
	file, err := b.create(name)
	if err == nil {
		_, err = io.WriteString(file, text)
	}
	return err
}

func (b *backupWriter) create(name string) (io.Writer, error) {
	return b.archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: b.manifest.Began})
}
