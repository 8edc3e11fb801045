package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var sending client.Sending
	var again string
	var yes bool
	flags := addClientCommand(&cobra.Command{
		Use: "send DOC FILE", Short: "Record a turn of a negotiation, and write the Word file for the other side", Args: cobra.ExactArgs(2),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if again == "" && !yes && !sending.Force {
			if err := checkLastReply(ctx, c, args[0], sending.ID); err != nil {
				return err
			}
		}
		return send(ctx, c, args[0], args[1], sending, again)
	}).Flags()
	flags.StringVar(&sending.As, "as", "", "the `name` under which our changes are tracked (default: that of the last turn)")
	flags.StringVar(&sending.Against, "against", "", "until a reply has come: `import` if the imported file was theirs, or none for a first draft of our own")
	flags.StringVar(&sending.ID, "id", "", "the turn's `ID`, which makes the command safe to repeat")
	flags.StringVar(&again, "turn", "", "record nothing, and write the file of the turn with this `ID` again")
	// --force sends rival wordings and misplaced notes as they stand. It is off because the other side would read those as ours. See journal/decisions/turns.md.
	flags.BoolVar(&sending.Force, "force", false, "send even while a conflict or an item to check is open")
	// --yes sends a turn against a reply that may be another deal's. It is off because that would show its words to the other side. See journal/bugs/0.4/wrong-replies.md.
	flags.BoolVar(&yes, "yes", false, "confirm that their last answer is the right file, though it has no mark and untracked changes")

	var receiving client.Receiving
	flags = addClientCommand(&cobra.Command{
		Use: "receive DOC FILE", Short: "Take the other side's Word file as suggestions and comments", Args: cobra.ExactArgs(2),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return receive(ctx, c, args[0], args[1], receiving)
	}).Flags()
	flags.StringVar(&receiving.Turn, "turn", "", "the `ID` of the turn that it answers (default: what the file says)")
	flags.StringVar(&receiving.ID, "id", "", "the reply's `ID`")
	// --force is for a draft that they have written anew. It is off because a wrong file would close all their pending changes. See journal/decisions/turns.md.
	flags.BoolVar(&receiving.Force, "force", false, "take even a file that does not seem to be a reply")
	// --replace is for a file that takes the place of their last. It is off because a second reviewer's file would close the first one's changes. See journal/bugs/0.3.1/screens-2.md.
	flags.BoolVar(&receiving.Replace, "replace", false, "take even a file that seems to be old, or that lacks undecided changes which came in another")

	addClientCommand(&cobra.Command{
		Use: "turns DOC", Short: "List the turns of a negotiation, with their replies", Args: cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		turns, err := c.Turns(ctx, args[0])
		for _, turn := range turns {
			fmt.Printf("%s  %s  sent by %s as %s\n", turn.ID, turn.Time.Format(time.RFC3339), turn.By, turn.As)
			for _, reply := range turn.Replies {
				fmt.Printf("  reply %s  %s  received by %s. %s\n", reply.ID, reply.Time.Format(time.RFC3339), reply.By, describeReply(reply.Received))
			}
		}
		return err
	})
}

// checkLastReply asks whether one that may be another deal's is the right file, unless the turn has been recorded already.
func checkLastReply(ctx context.Context, c *client.Client, doc, id string) error {
	turns, err := c.Turns(ctx, doc)
	if err != nil || slices.ContainsFunc(turns, func(turn client.Turn) bool { return turn.ID == id }) {
		return err
	}
	for _, turn := range turns {
		for _, reply := range turn.Replies {
			if reply.Unmarked {
				return fmt.Errorf("nothing was sent. %s\nIs the reply %s the right file? If so, add --yes", reply.Warning, reply.ID)
			}
		}
	}
	return nil
}

func send(ctx context.Context, c *client.Client, doc, path string, sending client.Sending, id string) error {
	if !isWordFile(path) {
		return fmt.Errorf("a turn is a Word file, so %s must end in .docx", path)
	}
	if id == "" {
		turn, err := c.Send(ctx, doc, sending)
		switch id = turn.ID; {
		case client.Code(err) == client.Unsettled:
			return fmt.Errorf("%w\nNo file was written. Add --force, or see: quillmesh to-check %[2]s, quillmesh conflicts %[2]s, and quillmesh suggestions %[2]s", err, doc)
		case isInDoubt(err):
			return fmt.Errorf("%w\nThe turn may have been recorded. Look at: quillmesh turns %s", err, doc)
		case err != nil:
			return err
		}
		fmt.Printf("Turn %s has version %s.\n", turn.ID, turn.Version)
	}
	var file bytes.Buffer
	err := c.TurnFile(ctx, doc, id, &file)
	if err == nil {
		err = saveExport(ctx, path, file.Bytes())
	}
	if err != nil {
		return fmt.Errorf("%w\nTo get the file, run: quillmesh send %s FILE --turn %s", err, doc, id)
	}
	fmt.Fprintf(os.Stderr, "Wrote %s.\n", path)
	return nil
}

func receive(ctx context.Context, c *client.Client, doc, path string, r client.Receiving) (err error) {
	if r.File, err = os.ReadFile(path); err == nil && r.Turn == "" {
		r.Turn, err = c.WhichTurn(ctx, doc, r.File)
	}
	if err != nil {
		return err
	} else if r.Turn == "" {
		return fmt.Errorf("%s does not say which turn it answers. Add --turn with one of: quillmesh turns %s", path, doc)
	}
	received, err := c.Receive(ctx, doc, r)
	if err == nil && received.SameText {
		fmt.Printf("It answers turn %s. Our text is the same as theirs. %s\n", r.Turn, describeReply(received))
	} else if err == nil {
		fmt.Printf("It answers turn %s. %s\n", r.Turn, describeReply(received))
		if received.Suggestions == 0 {
			sayIfAgreed(ctx, c, doc)
		}
	} else if client.Code(err) == client.Unsettled {
		return fmt.Errorf("%w\nNothing was changed. Decide any such changes first, or add --replace", err)
	}
	return err
}

func describeReply(r client.Received) string {
	counts := fmt.Sprintf("Suggestions: %d. Of those, untracked: %d. Comments: %d.", r.Suggestions, r.Untracked, r.Comments)
	return strings.TrimSpace(counts + "\n" + r.Warning)
}

// sayIfAgreed follows a reply with no new changes, and comes before a clean export, which may be signed.
// It says nothing of a document that has had no turn.
func sayIfAgreed(ctx context.Context, c *client.Client, doc string) {
	turns, err := c.Turns(ctx, doc)
	if err == nil && len(turns) == 0 {
		return
	}
	isSame, hasReply := false, slices.ContainsFunc(turns, func(turn client.Turn) bool { return len(turn.Replies) > 0 })
	if hasReply && err == nil {
		isSame, err = c.HasSameText(ctx, doc)
	}
	switch {
	case err != nil:
		fmt.Fprintf(os.Stderr, "Warning: the text could not be compared with the other side's: %v\n", err)
	case !hasReply:
		fmt.Fprintln(os.Stderr, "Warning: the other side has not answered, so this text is not agreed.")
	case !isSame:
		fmt.Fprintf(os.Stderr, "Warning: this text is not the same as the other side's last file, so it is not agreed. To show them ours, run: quillmesh send %s FILE\n", doc)
	default:
		fmt.Fprintln(os.Stderr, "This text is the same as the other side's last file.")
	}
}
