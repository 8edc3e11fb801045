package main

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var key backupKey
	key.addFlag(addClientCommand(&cobra.Command{
		Use: "restore FILE.zip", Short: "Load a zip's texts and named versions into a new cluster", Args: cobra.ExactArgs(1),
		Long: `Load a zip's texts and named versions into a new cluster. If it is interrupted, run it again.

An administrator's restore keeps who wrote each passage and who named each version. With another
credential, or from a zip made by version 0.1, they all become the work of whoever restores them.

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
	docs, _ := fs.Glob(archive, "docs/*") // fails only for a bad pattern
	for _, file := range docs {
		if err := (&restorer{c, archive, path.Base(file)}).restore(ctx); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
	}
	fmt.Printf("Restored %d documents, as plain text.\n", len(docs))
	return nil
}

// restorer restores one document.
type restorer struct {
	client  *client.Client
	archive fs.FS
	doc     string
}

var (
	errOtherText = errors.New("the cluster has other text under this name, which restoring would overwrite: restore into a new cluster")
	errEdited    = errors.New("someone edited the document while it was being restored, and going on would delete their words")
)

// restore takes the document through each of its named versions, and then to its last text.
func (r *restorer) restore(ctx context.Context) error {
	text, err := fs.ReadFile(r.archive, "docs/"+r.doc)
	if err != nil {
		return err
	}
	authors, err := r.readAuthors(ctx)
	if err != nil {
		return err
	}
	steps, err := stepsByAuthor(string(text), authors.Passages)
	if err != nil {
		return err
	}
	if _, err := r.client.Create(ctx, r.doc); err != nil {
		return err
	}
	now, err := r.client.Read(ctx, r.doc, client.ReadOptions{Fresh: true})
	if err != nil {
		return err
	}
	versions, _ := fs.Glob(r.archive, "versions/"+r.doc+"/*")
	if stepsDone(steps, now.Text) == 0 {
		if err := checkRestorable(r.archive, now.Text, append(versions, "docs/"+r.doc)); err != nil {
			return err
		}
	}
	for _, file := range versions {
		if now, err = r.restoreVersion(ctx, now, file, authors.Versions[path.Base(file)]); err != nil {
			return err
		}
	}
	if len(steps) > 0 {
		return r.restoreByAuthor(ctx, now, steps)
	}
	_, err = r.rewrite(ctx, now, string(text))
	return err
}

// docAuthors is a zip's file authors/{doc}.
type docAuthors struct {
	Passages []client.Passage
	Versions map[string]string
}

// readAuthors gives none if the zip has none, or the caller may not write in others' names.
func (r *restorer) readAuthors(ctx context.Context) (authors docAuthors, err error) {
	file, err := fs.ReadFile(r.archive, "authors/"+r.doc)
	if errors.Is(err, fs.ErrNotExist) {
		return authors, nil
	} else if err != nil {
		return authors, err
	}
	if may, err := r.client.IsAdministrator(ctx); !may {
		return authors, err
	}
	err = json.Unmarshal(file, &authors)
	return authors, err
}

// restoreVersion returns the text that it leaves.
func (r *restorer) restoreVersion(ctx context.Context, now client.Document, file, author string) (client.Document, error) {
	text, err := fs.ReadFile(r.archive, file)
	if err != nil {
		return now, err
	}
	name := path.Base(file)
	if kept, err := r.client.ReadNamed(ctx, r.doc, name); err == nil && kept == string(text) {
		return now, nil
	}
	now, err = r.rewrite(ctx, now, string(text))
	switch {
	case err != nil:
		return now, err
	case author == "":
		return now, r.client.NameVersion(ctx, r.doc, name, now.Version)
	}
	return now, r.client.RestoreVersion(ctx, r.doc, name, now.Version, author)
}

func (r *restorer) rewrite(ctx context.Context, now client.Document, text string) (client.Document, error) {
	if _, err := rewrite(ctx, r.client, r.doc, now, text); err != nil {
		return now, err
	}
	now, err := r.client.Read(ctx, r.doc, client.ReadOptions{Fresh: true})
	if err == nil && now.Text != text {
		err = errEdited
	}
	return now, err
}

// restoreByAuthor goes on from the steps that an earlier run made. Otherwise it first deletes the last named version's words.
func (r *restorer) restoreByAuthor(ctx context.Context, now client.Document, steps []step) error {
	done, err := r.stepsRestored(ctx, now, steps)
	if err == nil && done == 0 {
		now, err = r.rewrite(ctx, now, "")
	}
	if err != nil {
		return err
	}
	for _, s := range steps[done:] {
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

// stepsRestored tells a text that the steps made from the same text under the wrong names, such as a named version's.
func (r *restorer) stepsRestored(ctx context.Context, now client.Document, steps []step) (int, error) {
	done := stepsDone(steps, now.Text)
	if done == 0 {
		return 0, nil
	}
	passages, err := r.client.Passages(ctx, r.doc, client.ReadOptions{At: now.Version})
	if err != nil || !writtenBy(steps[:done], passages) {
		return 0, err
	}
	return done, nil
}

// stepID is the same in a second run, so an edit whose answer was lost is not made twice.
func (r *restorer) stepID(ctx context.Context, base string) (string, error) {
	name, err := r.client.Name(ctx)
	sum := sha256.Sum256([]byte(base))
	return strings.TrimPrefix(fmt.Sprintf("%s/restore-%x", name, sum[:12]), "/"), err
}

// checkRestorable refuses to overwrite a text that the backup does not hold.
func checkRestorable(archive fs.FS, present string, files []string) error {
	for _, file := range files {
		if text, err := fs.ReadFile(archive, file); err != nil || strings.HasPrefix(string(text), present) {
			return err
		}
	}
	return errOtherText
}
