package main

import (
	"context"
	"fmt"
	"slices"

	"quillmesh.dev/quillmesh/client"
)

// showNotesOnWayBack prints the notes that a restore would remove, reword or bring back. The text has none of their words.
func showNotesOnWayBack(ctx context.Context, c *client.Client, doc string, now client.Document, past client.PastText) error {
	present, err := readNotes(ctx, c, doc, now.Version, now.Text)
	if err != nil {
		return err
	}
	earlier, err := readNotes(ctx, c, doc, past.Version, past.Text)
	if client.Code(err) == client.VersionTooOld { // The history gives only the words of its body.
		for _, note := range present {
			fmt.Printf("at %d: the %s %q goes, unless that version had it\n", note.At, note.Kind, note.Text)
		}
		return nil
	} else if err != nil {
		return err
	}
	show := func(notes, others []client.Note, fate string) {
		for _, note := range notes {
			if !slices.ContainsFunc(others, func(other client.Note) bool { return other.ID == note.ID && other.Text == note.Text }) {
				fmt.Printf("at %d: the %s %q %s\n", note.At, note.Kind, note.Text, fate)
			}
		}
	}
	show(present, earlier, "goes")
	show(earlier, present, "comes back")
	return nil
}

// readNotes is given the text of the version.
func readNotes(ctx context.Context, c *client.Client, doc, version, text string) (notes []client.Note, _ error) {
	for rest := (client.Range{To: len([]rune(text))}); ; {
		page, err := c.Clause(ctx, doc, client.ClauseOptions{ReadOptions: client.ReadOptions{At: version, Range: &rest}})
		for _, p := range page.Paragraphs {
			notes = append(notes, p.Notes...)
		}
		if rest.From = page.Next; err != nil || page.Next == 0 {
			return notes, err
		}
	}
}
