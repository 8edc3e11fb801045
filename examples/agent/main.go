// Agent puts one sentence of a 3 MB contract into plain English, having read only that sentence.
// It calls its model with OpenAI's own SDK, through Quillmesh's gateway, which charges the pool what the model used.
// Start a cluster with "quillmesh dev", then:
//
//	go run ./examples/agent
//
// For another cluster, give -url. For a secure one, also give -ca and set QUILLMESH_CREDENTIAL.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"quillmesh.dev/quillmesh/client"
)

const (
	devURLs      = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403"
	instructions = `Rewrite this sentence of a contract in plain English, with "must" for "shall". Keep its meaning. Answer with the sentence alone.`
)

type agent struct {
	quillmesh  *client.Client
	models     openai.Client
	doc, model string
}

func main() {
	urls := flag.String("url", cmp.Or(os.Getenv("QUILLMESH_URL"), devURLs), "the nodes' URLs, with commas between ($QUILLMESH_URL)")
	ca := flag.String("ca", os.Getenv("QUILLMESH_CA"), "the cluster's CA certificate ($QUILLMESH_CA)")
	doc := flag.String("doc", "contract", "the document to edit")
	model := flag.String("model", "gpt-4.1-mini", "the model to ask")
	timeout := flag.Duration("timeout", 30*time.Second, "give up after this long")
	flag.Parse()
	log.SetFlags(0)

	a := agent{doc: *doc, model: *model}
	if err := a.connect(strings.Split(*urls, ","), *ca); err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	log.Printf("Looking for %q at %s", *doc, *urls)
	err := a.rewrite(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		log.Fatalf("%v\nStart a cluster with \"quillmesh dev\", or give its address with -url.", err)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (a *agent) rewrite(ctx context.Context) error {
	found, err := a.quillmesh.Search(ctx, a.doc, " shall ", client.SearchOptions{MatchCase: true, Limit: 1, Context: 1000})
	if err != nil {
		return err
	}
	if found.Total == 0 {
		return errors.New(`the contract has no "shall" left`)
	}
	match := found.Matches[0]
	sentence, from := sentenceAround(match)

	plain, reservation, err := a.ask(ctx, sentence)
	if err != nil {
		return err
	}

	// The reservation makes this edit the one that pays for the call. If someone has changed
	// the sentence while the model was thinking, the edit waits as a suggestion for a person.
	ack, err := a.quillmesh.Replace(ctx, a.doc, client.Replacement{
		Base: found.Version, From: from, To: from + utf8.RuneCountInString(sentence), Old: sentence, New: plain,
		Reservation: reservation, Mode: client.IfUnchanged,
	})
	if err != nil {
		return err // The call is charged all the same.
	}
	fmt.Printf("%s\n  was %q\n  new %q\n%s, and charged %d tokens, as the provider reported\n", match.Heading, sentence, plain, ack.State, ack.Tokens)
	return nil
}

// ask is an ordinary use of the SDK, but for the header that it reads.
func (a *agent) ask(ctx context.Context, sentence string) (plain, reservation string, err error) {
	var response *http.Response
	completion, err := a.models.Chat.Completions.New(ctx, openai.ChatCompletionNewParams{
		Model: a.model, MaxCompletionTokens: openai.Int(1000),
		Messages: []openai.ChatCompletionMessageParamUnion{openai.SystemMessage(instructions), openai.UserMessage(sentence)},
	}, option.WithResponseInto(&response))
	if err != nil {
		return "", "", err
	}
	if len(completion.Choices) == 0 || completion.Choices[0].FinishReason != "stop" || completion.Choices[0].Message.Content == "" {
		return "", "", errors.New("the model gave no whole sentence")
	}
	return strings.TrimSpace(completion.Choices[0].Message.Content), response.Header.Get("Quillmesh-Reservation"), nil
}

// sentenceAround returns the sentence that holds a match, without its full stop, and where it starts.
func sentenceAround(m client.Match) (sentence string, from int) {
	before := m.Before[strings.LastIndex(m.Before, "\n")+1:]
	if stop := strings.LastIndex(before, ". "); stop >= 0 {
		before = before[stop+2:]
	}
	after, _, _ := strings.Cut(m.After, "\n")
	after, _, _ = strings.Cut(after+" ", ". ")
	return strings.TrimRight(before+m.Text+after, " "), m.From - utf8.RuneCountInString(before)
}

func (a *agent) connect(urls []string, caFile string) (err error) {
	config, trust := client.Config{URLs: urls, Credential: os.Getenv("QUILLMESH_CREDENTIAL")}, &tls.Config{}
	if caFile != "" {
		if config.CA, err = os.ReadFile(caFile); err != nil {
			return err
		}
		trust.RootCAs = x509.NewCertPool()
		trust.RootCAs.AppendCertsFromPEM(config.CA)
	}
	// The SDK needs only a new base URL, and our credential as its key. Without security, the key is the agent's name.
	a.models = openai.NewClient(
		option.WithBaseURL(urls[0]+"/v1/docs/"+a.doc+"/openai/v1"),
		option.WithAPIKey(cmp.Or(config.Credential, "example-agent")),
		option.WithHTTPClient(&http.Client{Transport: &http.Transport{TLSClientConfig: trust}}),
	)
	a.quillmesh, err = client.New(config)
	return err
}
