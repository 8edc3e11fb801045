package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/front/clause"
	"quillmesh.dev/quillmesh/internal/front/redline"
)

func init() {
	var (
		replace bool
		base    string
	)
	command := &cobra.Command{Use: "import DOC FILE", Short: "Create a document from a .docx or a UTF-8 file, or from standard input for -", Args: cobra.ExactArgs(2)}
	flags := addClientCommand(command, time.Minute, func(ctx context.Context, c *client.Client, args []string) error {
		if isWordFile(args[1]) && (replace || base != "") {
			return errors.New("a Word file can only make a new document: leave out --replace and --base, and choose a new name")
		}
		if isWordFile(args[1]) {
			return importWord(ctx, c, args[0], args[1])
		}
		if replace != (base != "") {
			return errors.New("--replace and --base go together: give the version that export printed, so that what others have written since is kept")
		}
		text, err := readTextFile(ctx, args[1])
		if err != nil {
			return err
		}
		return importText(ctx, c, args[0], text, base)
	}).Flags()
	// --replace lets a file that was edited elsewhere change a document that has text. Off because that deletes words; turn it on, with the --base
	// of the export, to bring such a file back. Not measured; see journal/editor-identity.md.
	flags.BoolVar(&replace, "replace", false, "edit the words in which the file differs from the text at --base")
	flags.StringVar(&base, "base", "", "the version that the file was exported from")
}

func readTextFile(ctx context.Context, path string) (string, error) {
	read := os.ReadFile
	if path == "-" {
		read = func(string) ([]byte, error) { return readStandardInput(ctx) }
	}
	bytes, err := read(path)
	if err == nil && !utf8.Valid(bytes) {
		err = fmt.Errorf("%s is not UTF-8 text: convert it first", path)
	}
	return string(bytes), err
}

// readStandardInput leaves the read behind when ctx ends, since a terminal's cannot be interrupted.
func readStandardInput(ctx context.Context) ([]byte, error) {
	var input []byte
	done := make(chan error, 1)
	go func() {
		var err error
		input, err = io.ReadAll(os.Stdin)
		done <- err
	}()
	select {
	case err := <-done:
		return input, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// importText without a base only adds to the end, and so goes on from wherever an earlier run stopped.
func importText(ctx context.Context, c *client.Client, doc, text, base string) error {
	if base == "" {
		if _, err := c.Create(ctx, doc); err != nil {
			return err
		}
	}
	seen, err := c.Read(ctx, doc, client.ReadOptions{At: base, Fresh: base == ""})
	if err != nil {
		return err
	}
	if base == "" && !strings.HasPrefix(text, seen.Text) {
		return fmt.Errorf("%s already has other text: choose another name, or give --replace and --base", doc)
	}
	version, err := rewrite(ctx, c, doc, seen, text)
	if err != nil {
		return err
	}
	if base == "" {
		fmt.Printf("%s has %d characters at version %s\n", doc, utf8.RuneCountInString(text), version)
	} else {
		fmt.Printf("%s has your changes at version %s. It may have others' too, so export it before you change it again.\n", doc, version)
	}
	return nil
}

// editRoom is how much to put in one edit, so that it stays under 16 MiB however JSON escapes it.
const editRoom = 2 << 20

// rewrite makes the edits that turn a text that the user has seen into another, and returns a version with the last of them.
// Every deletion is based on seen, so it cannot touch what others have written since.
func rewrite(ctx context.Context, c *client.Client, doc string, seen client.Document, text string) (version string, err error) {
	name, err := c.Name(ctx)
	if err != nil {
		return "", err
	}
	// A second run of the same command uses the same IDs, so it inserts nothing twice.
	sum := sha256.Sum256([]byte(seen.Version + " " + text))
	w := rewriter{client: c, doc: doc, writer: fmt.Sprintf("%s/%x", cmp.Or(name, "import"), sum[:12]), version: seen.Version}
	for changes := differences(seen, text); len(changes) > 0; {
		patches, rest := fitPatches(changes)
		if err := w.send(ctx, seen.Version, patches, rest); err != nil {
			return "", err
		}
		changes = changes[len(patches):]
	}
	return w.version, nil
}

func differences(seen client.Document, text string) []redline.Change {
	added, onlyAdds := strings.CutPrefix(text, seen.Text)
	switch {
	case !onlyAdds:
		return redline.Compare(seen.Text, text, 0, time.Now().Add(5*time.Second))
	case added != "":
		return []redline.Change{{At: seen.Length, Inserted: added}}
	}
	return nil
}

// fitPatches takes as many changes as one edit holds. rest is what it had no room for of the last one's insert.
func fitPatches(changes []redline.Change) (patches []client.Patch, rest string) {
	const overhead = 10 // a patch's own JSON, in the same worst-case units
	room := editRoom
	for _, change := range changes {
		insert := clause.Head(change.Inserted, room)
		patches = append(patches, client.Patch{At: change.At, Delete: utf8.RuneCountInString(change.Deleted), Insert: insert})
		room -= utf8.RuneCountInString(insert) + overhead
		if room <= 0 {
			return patches, change.Inserted[len(insert):]
		}
	}
	return patches, ""
}

// rewriter numbers the edits of one rewrite.
type rewriter struct {
	client      *client.Client
	doc, writer string
	count       int
	version     string // of the last acknowledgement
}

// send makes an edit, and then as many more as it takes to put rest directly after its last insert.
func (w *rewriter) send(ctx context.Context, base string, patches []client.Patch, rest string) error {
	for {
		w.count++
		edit := client.Edit{ID: fmt.Sprintf("%s:%d", w.writer, w.count), Base: base, Patches: patches}
		ack, err := w.client.Edit(ctx, w.doc, edit)
		if err != nil {
			return err
		}
		w.version = ack.Version
		if rest == "" {
			return nil
		}
		landed, err := w.client.CatchUp(ctx, w.doc, base, ack.Version, edit)
		if err != nil {
			return err
		}
		if len(landed.Own) == 0 {
			return fmt.Errorf("the cluster cannot say where edit %s landed: read the document before you try again", edit.ID)
		}
		base = landed.Version
		patches, rest = fitPatches([]redline.Change{{At: endOfOwn(landed), Inserted: rest}})
	}
}

// endOfOwn is the offset, in the newer text, at which the client's last insert ends.
func endOfOwn(landed client.CaughtUp) int {
	end := landed.Own[len(landed.Own)-1].At
	for _, p := range landed.Own {
		end += utf8.RuneCountInString(p.Insert)
	}
	for _, p := range landed.OwnDeleted {
		end -= p.Delete
	}
	return end
}
