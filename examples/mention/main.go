// Mention is an agent that sleeps until a comment mentions it. It then has a model redraft the words that the comment is about,
// and answers with a suggestion and a reply. Start a cluster with "quillmesh dev", then:
//
//	go run ./examples/mention
//	quillmesh comment contract --on "within 30 days" --mention drafter "Make this plainer"
//
// For another cluster, give -url. For a secure one, also give -ca and set QUILLMESH_CREDENTIAL.
package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"quillmesh.dev/quillmesh/client"
)

const devURLs = "http://127.0.0.1:7401,http://127.0.0.1:7402,http://127.0.0.1:7403"

type agent struct {
	quillmesh *client.Client
	config    client.Config
	models    *http.Client
	name      string
	model     string
}

func main() {
	urls := flag.String("url", cmp.Or(os.Getenv("QUILLMESH_URL"), devURLs), "the nodes' URLs, with commas between ($QUILLMESH_URL)")
	ca := flag.String("ca", os.Getenv("QUILLMESH_CA"), "the cluster's CA certificate ($QUILLMESH_CA)")
	name := flag.String("name", "drafter", "the agent's name; with security, that of its credential")
	model := flag.String("model", "gpt-4.1-mini", "the model to ask")
	cursorFile := flag.String("cursor-file", "mention.cursor", "where it keeps its place, so that it also answers what came while it was stopped")
	flag.Parse()
	log.SetFlags(0)

	a := agent{name: *name, model: *model}
	if err := a.connect(strings.Split(*urls, ","), *ca); err != nil {
		log.Fatal(err)
	}
	log.Fatal(a.run(context.Background(), *cursorFile))
}

func (a *agent) run(ctx context.Context, cursorFile string) error {
	cursor, err := os.ReadFile(cursorFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	log.Printf("Waiting for comments that mention %s", a.name)
	for event, err := range a.quillmesh.Follow(ctx, client.EventOptions{After: string(cursor), ToMe: true, Author: a.name}) {
		switch {
		case err != nil:
		case event.Kind == "comment":
			err = a.answerAll(ctx, event.Doc, event.Version)
		case event.Kind == client.Reset:
			err = a.lookEverywhere(ctx)
		}
		if err == nil && event.Cursor != "" { // Only now, so that a crash repeats events and loses none.
			err = keep(cursorFile, event.Cursor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keep leaves the last cursor whole if the next cannot be written, as on a full disk.
func keep(file, cursor string) error {
	next, err := os.OpenFile(file+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = next.WriteString(cursor)
	if err = errors.Join(err, next.Close()); err != nil {
		return err
	}
	return os.Rename(next.Name(), file)
}

func (a *agent) lookEverywhere(ctx context.Context) error {
	for after := ""; ; {
		page, err := a.quillmesh.Find(ctx, "", after, 1000)
		for i := 0; err == nil && i < len(page.Docs); i++ {
			err = a.answerAll(ctx, page.Docs[i].Name, "")
		}
		if after = page.Next; err != nil || after == "" {
			return err
		}
	}
}

// answerAll goes by the comments themselves, since one event may stand for several, and may come twice.
func (a *agent) answerAll(ctx context.Context, doc, version string) error {
	for page, err := range a.quillmesh.Comments(ctx, doc, client.ReadOptions{After: version}) {
		for i := 0; err == nil && i < len(page.Items); i++ {
			if request, found := a.unanswered(page.Items[i]); found {
				err = a.answer(ctx, doc, page.Version, page.Items[i], request)
			}
		}
		if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status != http.StatusUnauthorized {
			log.Printf("%s: %v", doc, refusal) // It may have been erased, or put behind a wall. The other documents still need answers.
		} else if err != nil {
			return err
		}
	}
	return nil
}

// unanswered finds the last mention of the agent in an open thread, if the agent has not replied to that.
func (a *agent) unanswered(thread client.Comment) (request client.Remark, found bool) {
	isMe := func(name string) bool { return strings.EqualFold(name, a.name) }
	for _, remark := range append([]client.Remark{thread.Remark}, thread.Replies...) {
		if slices.ContainsFunc(remark.Mentions, isMe) {
			request, found = remark, true
		} else if remark.ID == a.idFor("reply", request) {
			found = false
		}
	}
	return request, found && !thread.Resolved
}

// idFor is the same after a crash, so that no request is answered twice.
func (a *agent) idFor(what string, request client.Remark) string {
	return fmt.Sprintf("%s/%s-%.12x", a.name, what, sha256.Sum256([]byte(request.ID)))
}

func (a *agent) answer(ctx context.Context, doc, version string, thread client.Comment, request client.Remark) error {
	reply := "I have suggested new words."
	if err := a.suggest(ctx, doc, version, thread, request); err != nil && client.Code(err) != client.IDReused {
		reply = fmt.Sprint("I could not suggest anything: ", err)
	}
	log.Printf("%s, %q: %s", doc, request.Text, reply)
	_, err := a.quillmesh.Comment(ctx, doc, client.NewComment{ID: a.idFor("reply", request), Author: a.name, ReplyTo: thread.ID, Text: reply})
	return err
}

// suggest changes no text: a lawyer decides. The reservation makes the suggestion the edit that pays for the call.
func (a *agent) suggest(ctx context.Context, doc, version string, thread client.Comment, request client.Remark) error {
	if thread.From == thread.To {
		return errors.New("the comment is on no words")
	}
	words, err := a.quillmesh.Read(ctx, doc, client.ReadOptions{At: version, Range: &client.Range{From: thread.From, To: thread.To}})
	if err != nil {
		return err
	}
	redraft, reservation, err := a.ask(ctx, doc, request.Text, words.Text)
	if err != nil {
		return err
	}
	_, err = a.quillmesh.Replace(ctx, doc, client.Replacement{
		ID: a.idFor("suggestion", request), Author: a.name, Mode: client.Suggest, Reservation: reservation,
		Base: version, From: thread.From, To: thread.To, Old: words.Text, New: redraft,
	})
	return err
}

// ask goes on to the next node if one cannot be reached, or its site is cut off.
func (a *agent) ask(ctx context.Context, doc, request, words string) (redraft, reservation string, err error) {
	for _, node := range a.config.URLs {
		redraft, reservation, err = a.askAt(ctx, node, doc, request, words)
		_, isLost := errors.AsType[*url.Error](err)
		if refusal, refused := errors.AsType[*openai.Error](err); !isLost && !(refused && refusal.StatusCode == http.StatusServiceUnavailable) {
			break
		}
	}
	return redraft, reservation, err
}

func (a *agent) askAt(ctx context.Context, node, doc, request, words string) (redraft, reservation string, err error) {
	var response *http.Response
	models := openai.NewClient(option.WithBaseURL(node+"/v1/docs/"+doc+"/openai/v1"),
		option.WithAPIKey(cmp.Or(a.config.Credential, a.name)), option.WithHTTPClient(a.models))
	completion, err := models.Chat.Completions.New(ctx, openai.ChatCompletionNewParams{
		Model: a.model, MaxCompletionTokens: openai.Int(1000),
		Messages: []openai.ChatCompletionMessageParamUnion{
			openai.SystemMessage("Redraft these words of a contract, and answer with the new words alone. A lawyer asks: " + request), openai.UserMessage(words),
		},
	}, option.WithResponseInto(&response))
	if err != nil {
		return "", "", err
	}
	if len(completion.Choices) == 0 || completion.Choices[0].FinishReason != "stop" {
		return "", "", errors.New("the model gave no whole answer")
	}
	return strings.TrimSpace(completion.Choices[0].Message.Content), response.Header.Get("Quillmesh-Reservation"), nil
}

func (a *agent) connect(urls []string, caFile string) (err error) {
	a.config = client.Config{URLs: urls, Credential: os.Getenv("QUILLMESH_CREDENTIAL")}
	trust := &tls.Config{}
	if caFile != "" {
		if a.config.CA, err = os.ReadFile(caFile); err != nil {
			return err
		}
		trust.RootCAs = x509.NewCertPool()
		trust.RootCAs.AppendCertsFromPEM(a.config.CA)
	}
	a.models = &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	a.quillmesh, err = client.New(a.config)
	return err
}
