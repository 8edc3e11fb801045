package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/redline"
)

// The text keeps a reference's old words when its clause gets another number. A Word file has the new number, and so must whatever a person reads here.

// staleReferences gives those of a range, in order. None overlaps another.
func staleReferences(ctx context.Context, c *client.Client, doc, version string, r client.Range) (stale []client.Unshown, _ error) {
	all, err := c.Unshown(ctx, doc, version, r)
	slices.SortStableFunc(all, func(a, b client.Unshown) int { return a.From - b.From })
	for _, u := range all {
		if u.Value != "" && (stale == nil || stale[len(stale)-1].To <= u.From) {
			stale = append(stale, u)
		}
	}
	return stale, err
}

// tellOfStaleReferences leaves the printed text as it is, since offsets and quotations are taken from that.
func tellOfStaleReferences(ctx context.Context, c *client.Client, doc, version string, r client.Range) error {
	stale, err := staleReferences(ctx, c, doc, version, r)
	for _, u := range stale {
		fmt.Fprintf(os.Stderr, "quillmesh: the reference at %d to %d is out of date, and reads %q in a Word file\n", u.From, u.To, u.Value)
	}
	return err
}

// exportedText gives a whole text with each reference as it now reads.
func exportedText(ctx context.Context, c *client.Client, doc string, whole client.Document) (string, error) {
	stale, err := staleReferences(ctx, c, doc, whole.Version, client.Range{To: whole.Length})
	if len(stale) == 0 {
		return whole.Text, err
	}
	return withValues([]rune(whole.Text), stale), nil
}

func withValues(text []rune, stale []client.Unshown) string {
	var out strings.Builder
	passed := 0
	for _, u := range stale {
		out.WriteString(string(text[passed:u.From]) + u.Value)
		passed = u.To
	}
	return out.String() + string(text[passed:])
}

// withStoredReferences undoes exportedText in a file that has been edited since, for each reference that its editor has left alone.
// Those would otherwise be retyped, and stop following their clauses.
func withStoredReferences(ctx context.Context, c *client.Client, doc string, whole client.Document, edited string) (string, error) {
	stale, err := staleReferences(ctx, c, doc, whole.Version, client.Range{To: whole.Length})
	if len(stale) == 0 {
		return edited, err
	}
	stored, words := []rune(whole.Text), []rune(edited)
	changes := redline.CompareInSteps(withValues(stored, stale), edited, compareSteps)
	var out strings.Builder
	var retyped []client.Unshown
	passed, exportShift, editShift := 0, 0, 0
	for _, u := range stale {
		from, length := u.From+exportShift, utf8.RuneCountInString(u.Value)
		exportShift += length - (u.To - u.From)
		for ; len(changes) > 0 && changes[0].At+utf8.RuneCountInString(changes[0].Deleted) <= from; changes = changes[1:] {
			editShift += utf8.RuneCountInString(changes[0].Inserted) - utf8.RuneCountInString(changes[0].Deleted)
		}
		if len(changes) == 0 || changes[0].At >= from+length {
			out.WriteString(string(words[passed:from+editShift]) + string(stored[u.From:u.To]))
			passed = from + editShift + length
		} else {
			retyped = append(retyped, u)
		}
	}
	edited = out.String() + string(words[passed:])
	return edited, checkRetyped(whole.Text, edited, retyped)
}

// checkRetyped refuses a file that has the stored words of a stale reference. If its editor chose those, no edit could say so, and the change would be lost.
func checkRetyped(stored, edited string, retyped []client.Unshown) error {
	if len(retyped) == 0 {
		return nil
	}
	changes := redline.CompareInSteps(stored, edited, compareSteps)
	for _, u := range retyped {
		touches := func(c redline.Change) bool { return c.At < u.To && u.From < c.At+utf8.RuneCountInString(c.Deleted) }
		if !slices.ContainsFunc(changes, touches) {
			return fmt.Errorf("nothing was imported: the reference at %d reads %q, and your file has its old number, which may or may not be a change. "+
				"Start from a text export. To cite the old number, first choose Update references in the editor", u.From, u.Value)
		}
	}
	return nil
}
