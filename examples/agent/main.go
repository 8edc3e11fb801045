// Agent rewrites one sentence of a 3 MB contract, having read only that sentence.
// Start a cluster with "quillmesh dev", then:
//
//	go run ./examples/agent
//
// For a secure cluster, set QUILLMESH_URL, QUILLMESH_CREDENTIAL and QUILLMESH_CA.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
)

const doc = "contract"

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	c, err := connect()
	if err == nil {
		err = rewrite(ctx, c)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func rewrite(ctx context.Context, c *client.Client) error {
	found, err := c.Search(ctx, doc, " shall ", client.SearchOptions{MatchCase: true, Limit: 1})
	if err != nil {
		return err
	}
	if found.Total == 0 {
		return errors.New(`the contract has no "shall" left`)
	}
	match := found.Matches[0]

	// Hold the most that the model may cost, so that its work cannot be refused afterwards.
	hold, err := c.Reserve(ctx, doc, 2000, time.Minute)
	if err != nil {
		return err
	}
	words, cost := askModel(match)

	// The edit lands on the words that we read, whatever others have done since.
	ack, err := c.Replace(ctx, doc, client.Replacement{
		Base: found.Version, From: match.From, To: match.To, Old: match.Text, New: words,
		Tokens: cost, Reservation: hold.Reservation,
	})
	if err != nil {
		return errors.Join(err, c.Release(ctx, doc, hold.Reservation))
	}
	fmt.Printf("%s\n  was %q\n  now %q\ncharged %d of the %d tokens held\n",
		match.Heading, match.Before+match.Text+match.After, match.Before+words+match.After, ack.Tokens, hold.Tokens)
	return nil
}

// askModel stands in for a call to a language model, and what it cost.
func askModel(m client.Match) (words string, tokens int64) {
	return " must ", int64(len(m.Before+m.Text+m.After) / 4)
}

func connect() (_ *client.Client, err error) {
	urls := cmp.Or(os.Getenv("QUILLMESH_URL"), "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403")
	config := client.Config{URLs: strings.Split(urls, ","), Credential: os.Getenv("QUILLMESH_CREDENTIAL")}
	if path := os.Getenv("QUILLMESH_CA"); path != "" {
		if config.CA, err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return client.New(config)
}
