package main

import (
	"archive/zip"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var key backupKey
	key.addFlag(addClientCommand(&cobra.Command{
		Use: "restore FILE.zip", Short: "Load a zip's texts and named versions into a new cluster", Args: cobra.ExactArgs(1),
		Long: `Load a zip's texts and named versions into a new cluster. If it is interrupted, run it again.
It deletes nothing, leaves alone a document that has other text, and goes on past one that fails.

An administrator's restore keeps who wrote each passage and who named each version, unless the zip was made
by version 0.1. With another credential the words become that person's work, and named versions are refused.
Matters are set before any text. You are on each restricted one's team until a run has finished.

` + zipLacks + `
So first raise the walls, revoke again what was revoked, and lower the pool's limit for the day by what was already spent.`,
	}, 0, func(ctx context.Context, c *client.Client, args []string) error {
		return restoreBackup(ctx, c, args[0], &key)
	}))
}

// largestText is in bytes: 268 million characters, of four each.
const largestText = 1 << 30

func restoreBackup(ctx context.Context, c *client.Client, name string, key *backupKey) error {
	backup, err := os.Open(name)
	if err != nil {
		return err
	}
	defer backup.Close()
	plain, err := key.open(backup)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(plain, plain.Size())
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if _, err := fs.Stat(archive, "manifest.json"); err != nil {
		return fmt.Errorf("%s is not a Quillmesh backup: %w", name, err)
	}
	for _, file := range archive.File {
		// The reader holds each file to the size that it declares. Ledgers are never read.
		if file.UncompressedSize64 > largestText && !strings.HasPrefix(file.Name, "ledger/") {
			return fmt.Errorf("%s is not a Quillmesh backup: %q is larger than any document", name, file.Name)
		}
	}
	matters, err := readMatters(ctx, c, archive)
	if err != nil {
		return err
	}
	if err := matters.begin(ctx); err != nil { // Whoever restores may be on some of the teams already.
		if left := matters.finish(ctx); left != nil && left.Error() != err.Error() {
			return errors.Join(err, left)
		}
		return err
	}
	return errors.Join(restoreDocuments(ctx, c, archive, matters), matters.finish(ctx))
}

func restoreDocuments(ctx context.Context, c *client.Client, archive *zip.Reader, matters *matterRestorer) error {
	administrator, err := c.IsAdministrator(ctx)
	if err != nil {
		return err
	}
	docs, damage := documentsIn(archive)
	var failures []error
	for _, file := range docs {
		err := (&restorer{c, archive, path.Base(file), administrator, matters}).restore(ctx)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", file, err))
		}
		if err != nil && ctx.Err() != nil {
			return errors.Join(failures...)
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d documents are not restored whole, and the others are:\n%w", len(failures), len(docs), errors.Join(append(failures, damage)...))
	}
	if damage != nil {
		return fmt.Errorf("%d documents are restored, but the zip is damaged, so they may lack authors or versions:\n%w", len(docs), damage)
	}
	fmt.Printf("Restored %d documents, as plain text.\n", len(docs))
	return nil
}

// documentsIn gives the files that should hold texts, even if there is damage. It goes by the manifest, since the names in a zip have no checksum.
func documentsIn(archive *zip.Reader) (files []string, damage error) {
	var manifest struct{ Docs map[string]string }
	content, err := fs.ReadFile(archive, "manifest.json")
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	if err != nil {
		files, _ = fs.Glob(archive, "docs/*") // fails only for a bad pattern
		return files, fmt.Errorf("manifest.json: %w", err)
	}
	for _, doc := range slices.Sorted(maps.Keys(manifest.Docs)) {
		files = append(files, "docs/"+doc)
	}
	var strays []error
	for _, file := range archive.File {
		folder, name, _ := strings.Cut(file.Name, "/")
		_, listed := manifest.Docs[name]
		switch {
		case file.Name == "manifest.json", file.Name == mattersFile, strings.HasSuffix(file.Name, "/"), folder == "ledger":
		case folder == "versions": // Their document may have been erased during the backup.
		case listed && (folder == "docs" || folder == "authors"):
		default:
			strays = append(strays, fmt.Errorf("%q is of no document in the manifest, and was left out", file.Name))
		}
	}
	return files, errors.Join(strays...)
}

// restorer restores one document. It only ever inserts, so whatever it leaves is on the way to the zip's text.
type restorer struct {
	client  *client.Client
	archive fs.FS
	doc     string
	// administrator may write in others' names.
	administrator bool
	matters       *matterRestorer
}

var (
	errOtherText        = errors.New("the cluster has other text under this name, which restoring would overwrite: restore into a new cluster")
	errNotAdministrator = errors.New("only an administrator can put back a named version: run this again as one")
	errEdited           = errors.New("someone edited the document while it was being restored, so it was left as it is")
)

func (r *restorer) restore(ctx context.Context) error {
	authors, err := r.readAuthors()
	if err != nil {
		return err
	}
	if err := r.restoreText(ctx, authors.Passages); err != nil {
		return err
	}
	versions, _ := fs.Glob(r.archive, "versions/"+r.doc+"/*")
	for name := range authors.Versions { // One whose file is missing must fail.
		versions = append(versions, "versions/"+r.doc+"/"+name)
	}
	slices.Sort(versions)
	var failures []error
	for _, file := range slices.Compact(versions) {
		if err := r.restoreVersion(ctx, file, authors.Versions[path.Base(file)]); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", file, err))
		}
	}
	return errors.Join(failures...)
}

// restoreText goes on from wherever an earlier run stopped.
func (r *restorer) restoreText(ctx context.Context, passages []client.Passage) error {
	content, err := fs.ReadFile(r.archive, "docs/"+r.doc)
	if err != nil {
		return err
	}
	text := string(content)
	steps, err := stepsByAuthor(text, passages)
	if err != nil {
		return err
	}
	if err := r.matters.create(ctx, r.doc); err != nil {
		return err
	}
	now, err := r.client.Read(ctx, r.doc, client.ReadOptions{Fresh: true})
	if err != nil || now.Text == text {
		return err
	}
	if err := r.checkNothingDeleted(ctx); err != nil {
		return err
	}
	switch done := stepsDone(steps, now.Text); {
	case done > 0 || len(steps) > 0 && now.Text == "":
		return r.restoreByAuthor(ctx, now, steps[done:])
	case len(steps) == 0 && strings.HasPrefix(text, now.Text):
		return r.restoreRest(ctx, text)
	}
	return errOtherText
}

// checkNothingDeleted tells a restore that stopped half way, which only inserts, from one of which somebody has deleted the rest.
func (r *restorer) checkNothingDeleted(ctx context.Context) error {
	for page, err := range r.client.History(ctx, r.doc, client.HistoryFilter{}, client.ReadOptions{}) {
		if err != nil {
			return err
		}
		for _, entry := range page.Items {
			if slices.ContainsFunc(entry.Patches, func(p client.HistoryPatch) bool { return p.Deleted != "" }) {
				return errOtherText
			}
		}
	}
	return nil
}

// restoreRest adds what the text lacks at its end, in the caller's own name.
func (r *restorer) restoreRest(ctx context.Context, text string) error {
	if _, err := completeText(ctx, r.client, r.doc, text); err != nil {
		return err
	}
	now, err := r.client.Read(ctx, r.doc, client.ReadOptions{Fresh: true})
	if err == nil && now.Text != text {
		return errEdited
	}
	return err
}

// docAuthors is a zip's file authors/{doc}.
type docAuthors struct {
	Passages []client.Passage
	Versions map[string]string
}

// readAuthors gives none if the zip has none, or the caller may not write in others' names.
func (r *restorer) readAuthors() (authors docAuthors, err error) {
	file, err := fs.ReadFile(r.archive, "authors/"+r.doc)
	if errors.Is(err, fs.ErrNotExist) || !r.administrator {
		return authors, nil
	} else if err != nil {
		return authors, err
	}
	err = json.Unmarshal(file, &authors)
	for i := range authors.Passages {
		authors.Passages[i].Author.Name = acceptableName(authors.Passages[i].Author.Name)
	}
	return authors, err
}

// longestName is in bytes.
const longestName = 128

// acceptableName mends a name that the API would refuse. Authors in Word files may have any.
func acceptableName(name string) string {
	name = strings.Map(func(c rune) rune {
		if unicode.IsControl(c) {
			return ' '
		}
		return c
	}, name)
	return strings.ToValidUTF8(name[:min(len(name), longestName)], "")
}

func (r *restorer) restoreVersion(ctx context.Context, file, author string) error {
	text, err := fs.ReadFile(r.archive, file)
	if err != nil {
		return err
	}
	name := path.Base(file)
	if kept, err := r.client.ReadNamed(ctx, r.doc, name); err == nil && kept == string(text) {
		return nil
	}
	if !r.administrator {
		return errNotAdministrator
	}
	own, err := r.client.Name(ctx)
	if err != nil {
		return err
	}
	return r.client.RestoreVersion(ctx, r.doc, name, acceptableName(cmp.Or(author, own)), text)
}

func (r *restorer) restoreByAuthor(ctx context.Context, now client.Document, steps []step) (err error) {
	for _, s := range steps {
		edit := client.Edit{Base: now.Version, Patches: s.patches}
		if edit.ID, err = r.stepID(ctx, now.Version); err != nil {
			return err
		}
		ack, err := r.client.RestoreEdit(ctx, r.doc, edit, s.author)
		if err != nil {
			return err
		}
		now, err = r.client.Read(ctx, r.doc, client.ReadOptions{At: ack.Version, Range: &client.Range{}})
		if err != nil {
			return err
		} else if now.Length != s.lengthAfter {
			return errEdited
		}
	}
	return nil
}

// stepID is the same in a second run, so an edit whose answer was lost is not made twice.
func (r *restorer) stepID(ctx context.Context, base string) (string, error) {
	name, err := r.client.Name(ctx)
	sum := sha256.Sum256([]byte(base))
	return strings.TrimPrefix(fmt.Sprintf("%s/restore-%x", name, sum[:12]), "/"), err
}
