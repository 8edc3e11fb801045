// Agent rewrites one sentence of a 3 MB contract, having read only that sentence.
// Start a cluster with "quillmesh dev", then:
//
//	go run ./examples/agent
//
// For another cluster, give -url. For a secure one, also give -ca and set QUILLMESH_CREDENTIAL.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
)

const devURLs = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403"

func main() {
	urls := flag.String("url", cmp.Or(os.Getenv("QUILLMESH_URL"), devURLs), "the nodes' URLs, with commas between ($QUILLMESH_URL)")
	ca := flag.String("ca", os.Getenv("QUILLMESH_CA"), "the cluster's CA certificate ($QUILLMESH_CA)")
	doc := flag.String("doc", "contract", "the document to edit")
	timeout := flag.Duration("timeout", 10*time.Second, "give up after this long")
	flag.Parse()
	log.SetFlags(0)

	c, err := connect(*urls, *ca)
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	log.Printf("Looking for %q at %s", *doc, *urls)
	err = rewrite(ctx, c, *doc)
	if errors.Is(err, context.DeadlineExceeded) {
		log.Fatalf("%v\nStart a cluster with \"quillmesh dev\", or give its address with -url.", err)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func rewrite(ctx context.Context, c *client.Client, doc string) error {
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

func connect(urls, caFile string) (_ *client.Client, err error) {
	config := client.Config{URLs: strings.Split(urls, ","), Credential: os.Getenv("QUILLMESH_CREDENTIAL")}
	if caFile != "" {
		if config.CA, err = os.ReadFile(caFile); err != nil {
			return nil, err
		}
	}
	return client.New(config)
}
