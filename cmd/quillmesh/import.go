package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/textfile"
)

func init() {
	var (
		replace  bool
		base     string
		parallel int

		matters, restricted bool
	)
	command := &cobra.Command{
		Use: "import DOC FILE", Short: "Create a document from a .docx or a text file, or many from a folder", Args: cobra.ExactArgs(2),
		Long: `Create a document from a .docx or a text file, or from standard input for -.

If FILE is a folder, each .docx in it, or below it, becomes a document whose name begins with DOC.
The files are shared among all the nodes in --url, so name as many as you can.
Those that are refused are listed. Run the same command again to go on after a break. --timeout is then for each file.

With --matters, each folder in that folder becomes a matter whose ID begins with DOC, and gets its files.`,
	}
	flags := addClientCommand(command, time.Minute, func(ctx context.Context, c *client.Client, args []string) error {
		info, err := os.Stat(args[1])
		isFolder := err == nil && info.IsDir()
		if matters && !isFolder || restricted && !matters {
			return errors.New("--matters needs a folder, and --restricted needs --matters")
		}
		if isFolder {
			if replace || base != "" {
				return errors.New("a folder can only make new documents: leave out --replace and --base")
			}
			timeout, _ := command.Flags().GetDuration("timeout") // Every client command has it.
			if command.Flags().Changed("parallel") && parallel < 1 {
				return errors.New("--parallel must be at least 1")
			}
			nodes := newImportNodes(c, parallel)
			if matters {
				return (&mattersImport{c, nodes, args[0], args[1], restricted, timeout}).run(command.Context())
			}
			return (&folderImport{nodes: nodes, prefix: args[0], folder: args[1], timeout: timeout}).run(command.Context())
		}
		if err := checkFormat(args[1]); err != nil {
			return err
		}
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
		if replace {
			return replaceText(ctx, c, args[0], text, base)
		}
		return importText(ctx, c, args[0], text)
	}).Flags()
	// --replace lets a file that was edited elsewhere change a document that has text. Off because that deletes words; turn it on, with the --base
	// of the export, to bring such a file back. Not measured; see journal/decisions/editor-identity.md.
	flags.BoolVar(&replace, "replace", false, "edit the words in which the file differs from the text at --base")
	flags.StringVar(&base, "base", "", "the version that the file was exported from")
	// --matters and --restricted are off because they need an administrator, and a folder for each matter; turn them on to bring in
	// a firm's files. See journal/decisions/matters.md.
	flags.BoolVar(&matters, "matters", false, "make a matter of each folder in the folder")
	flags.BoolVar(&restricted, "restricted", false, "restrict each new matter to you, until you give it its team")
	flags.IntVar(&parallel, "parallel", 0, "how many of a folder's files to import at once (default 32 for each --url)")
}

func readTextFile(ctx context.Context, path string) (string, error) {
	read := os.ReadFile
	if path == "-" {
		read = func(string) ([]byte, error) { return readStandardInput(ctx) }
	}
	content, err := read(path)
	if err == nil {
		content, err = textfile.Decode(path, content)
	}
	return string(content), err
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

func importText(ctx context.Context, c *client.Client, doc, text string) error {
	if _, err := c.Create(ctx, doc); err != nil {
		return err
	}
	version, err := completeText(ctx, c, doc, text)
	if errors.Is(err, errOtherText) {
		return fmt.Errorf("%s already has other text: choose another name, or give --replace and --base", doc)
	}
	if err != nil {
		return fmt.Errorf("%s may have only the start of the file: %w", doc, err)
	}
	fmt.Printf("%s has %d characters at version %s\n", doc, utf8.RuneCountInString(text), version)
	return nil
}

// completeText adds what a document lacks at the end of a text. So it goes on from wherever an earlier run stopped,
// and it inserts nothing twice, since it uses the IDs of that run.
func completeText(ctx context.Context, c *client.Client, doc, text string) (version string, err error) {
	writer, err := importWriter(ctx, c, text)
	if err != nil {
		return "", err
	}
	// A piece is named by its place in the file, and not by what this run has seen. If its ID is taken and its words
	// are not there, an earlier import's were deleted, and the piece takes its next ID.
	tries := map[int]int{}
	w := rewriter{client: c, doc: doc, onlyNew: true, nextID: func(rest string) string {
		tries[len(rest)]++
		return fmt.Sprintf("%s:%d", writer, 100*len(rest)+tries[len(rest)])
	}}
	for {
		seen, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
		if err != nil {
			return "", err
		}
		if !strings.HasPrefix(text, seen.Text) {
			return "", errOtherText
		}
		if seen.Text == text {
			return seen.Version, nil
		}
		switch other, err := unfinishedImport(ctx, c, doc, seen); {
		case err != nil:
			return "", err
		case other == writer:
			if err = w.rewrite(ctx, seen, text); !errors.Is(err, errIDTaken) {
				return w.version, err
			}
		case other != "":
			return "", errOtherText // The rest of that may still arrive.
		default:
			if err = w.begin(ctx, seen, text); err != nil && !errors.Is(err, errIDTaken) {
				return "", err
			}
		}
	}
}

// unfinishedPiece is the ID of a piece that leaves some of its file to come.
var unfinishedPiece = regexp.MustCompile(`^(.*/[0-9a-f]{24}):[0-9]{3,}$`)

// unfinishedImport gives the writer of the last change, if that is such a piece.
func unfinishedImport(ctx context.Context, c *client.Client, doc string, seen client.Document) (writer string, err error) {
	if seen.Text == "" {
		return "", nil
	}
	for page, err := range c.History(ctx, doc, client.HistoryFilter{}, client.ReadOptions{At: seen.Version}) {
		if err != nil {
			return "", err
		}
		if len(page.Items) > 0 {
			if piece := unfinishedPiece.FindStringSubmatch(page.Items[0].ID); piece != nil {
				writer = piece[1]
			}
			break
		}
	}
	return writer, nil
}

// replaceText inserts nothing twice if it is run again, since it then uses the same IDs.
func replaceText(ctx context.Context, c *client.Client, doc, text, base string) error {
	seen, err := c.Read(ctx, doc, client.ReadOptions{At: base})
	if err != nil {
		return err
	}
	if text, err = withStoredReferences(ctx, c, doc, seen, text); err != nil {
		return err
	}
	// The text may have other line ends than \n, which reading the file has made plain. That is no change of its user's.
	text = redline.KeepForms(seen.Text, textfile.WithPlainLineEnds(seen.Text), text, compareSteps)
	writer, err := importWriter(ctx, c, seen.Version+" "+text)
	if err != nil {
		return err
	}
	count := 0
	w := rewriter{client: c, doc: doc, nextID: func(string) string {
		count++
		return fmt.Sprintf("%s:%d", writer, count)
	}}
	if err := w.rewrite(ctx, seen, text); err != nil {
		return err
	}
	fmt.Printf("%s has your changes at version %s. It may have others' too, so export it before you change it again.\n", doc, w.version)
	return nil
}

func importWriter(ctx context.Context, c *client.Client, content string) (string, error) {
	name, err := c.Name(ctx)
	sum := sha256.Sum256([]byte(content))
	return fmt.Sprintf("%s/%x", cmp.Or(name, "import"), sum[:12]), err
}

// editRoom is how much to put in one edit, so that it stays under 16 MiB however JSON escapes it.
const editRoom = 2 << 20

// rewriter turns a text that the user has seen into another.
type rewriter struct {
	client  *client.Client
	doc     string
	nextID  func(rest string) string // for the edit that leaves this much of an insert
	onlyNew bool                     // stop with errIDTaken at an ID that the cluster knows
	version string                   // has the edits so far
}

var errIDTaken = errors.New("the edit's ID is taken")

// begin adds the next words of a text, unless another import gets there first. They are few, since the loser's stay as an outdated suggestion.
func (w *rewriter) begin(ctx context.Context, seen client.Document, text string) error {
	const length = 1000
	start := clause.Head(text[len(seen.Text):], length)
	_, err := w.edit(ctx, client.Edit{
		ID: w.nextID(text[len(seen.Text)+len(start):]), Base: seen.Version, Mode: client.IfUnchanged, Patches: []client.Patch{{At: seen.Length, Insert: start}},
	})
	return err
}

func (w *rewriter) edit(ctx context.Context, edit client.Edit) (client.Ack, error) {
	ack, err := w.client.Edit(ctx, w.doc, edit)
	if refusal, refused := errors.AsType[*client.Error](err); w.onlyNew && (ack.Duplicate || refused && refusal.Code == client.IDReused) {
		return ack, errIDTaken
	}
	return ack, err
}

// rewrite bases every deletion on seen, so it cannot touch what others have written since.
func (w *rewriter) rewrite(ctx context.Context, seen client.Document, text string) error {
	w.version = seen.Version
	for changes := differences(seen, text); len(changes) > 0; {
		patches, rest := fitPatches(changes)
		if err := w.send(ctx, seen.Version, patches, rest); err != nil {
			return err
		}
		changes = changes[len(patches):]
	}
	return nil
}

// compareSteps take a few seconds.
const compareSteps = 500_000_000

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

// send makes an edit, and then as many more as it takes to put rest directly after its last insert.
func (w *rewriter) send(ctx context.Context, base string, patches []client.Patch, rest string) error {
	for {
		edit := client.Edit{ID: w.nextID(rest), Base: base, Patches: patches, Compared: true}
		ack, err := w.edit(ctx, edit)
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
