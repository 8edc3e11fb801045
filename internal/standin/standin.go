// Package standin is a stand-in for a model provider, for trying and testing the gateway without a key or a network.
// It speaks OpenAI's chat completions and Responses, and Anthropic's messages. It counts tokens, and keeps its own bill. It is no model: it
// answers with the last message, in slightly plainer words.
package standin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// Key is the only key that the stand-in accepts.
const Key = "sk-stand-in-0123456789"

// Conduct is how the stand-in treats one call. The zero value answers it at once.
type Conduct struct {
	Refuse int           // answer with this status, and bill nothing
	Fail   int           // bill the call, and then answer with this status, as a proxy in front of it might
	Delay  time.Duration // before the answer begins
	Gap    time.Duration // between the words of a stream
	Words  int           // say this many, up to the cap, in place of the last message
	Break  bool          // bill the call, and break the connection half-way through its answer
	Excess int64         // bill and report this many tokens more, as a provider that ignores the cap would
}

// Billed is one line of the bill.
type Billed struct {
	Prompt string // the last message's text, by which a test knows its calls
	Model  string
	Tokens int64
	// Of the Tokens. Only Anthropic's dialect bills for writing to the cache.
	Input, CacheRead, CacheWrite, Output int64

	Cap int64
	At  time.Time // when the request had been read
}

// Provider is a running stand-in.
type Provider struct {
	URL     string
	conduct func(prompt string) Conduct
	server  *http.Server

	mu   sync.Mutex
	bill []Billed
}

// Paced is a prompt that asks a stand-in with no conduct of its own for so many words, so far apart.
func Paced(words int, gap time.Duration) string {
	return fmt.Sprintf(pacedPrompt, words, gap.Microseconds())
}

const pacedPrompt = "say %d words, one every %d microseconds"

func usualConduct(prompt string) Conduct {
	var words, gap int
	if _, err := fmt.Sscanf(prompt, pacedPrompt, &words, &gap); err != nil {
		return Conduct{}
	}
	return Conduct{Words: min(words, 100_000), Gap: time.Duration(gap) * time.Microsecond}
}

// Start listens on a free port of loopback. conduct may be nil.
func Start(conduct func(prompt string) Conduct) (*Provider, error) { return StartOn(0, conduct) }

// StartOn is Start on a given port.
func StartOn(port int, conduct func(prompt string) Conduct) (*Provider, error) {
	if conduct == nil {
		conduct = usualConduct
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return nil, err
	}
	p := &Provider{URL: "http://" + listener.Addr().String(), conduct: conduct}
	mux := http.NewServeMux()
	bearer := func(r *http.Request) string { return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ") }
	mux.HandleFunc("POST /v1/chat/completions", func(w http.ResponseWriter, r *http.Request) { p.serve(w, r, openAI{}, bearer(r)) })
	mux.HandleFunc("POST /v1/responses", func(w http.ResponseWriter, r *http.Request) { p.serve(w, r, responses{}, bearer(r)) })
	mux.HandleFunc("POST /v1/responses/input_tokens", func(w http.ResponseWriter, r *http.Request) { count(w, r, responses{}, bearer(r)) })
	mux.HandleFunc("POST /v1/messages/count_tokens", func(w http.ResponseWriter, r *http.Request) { count(w, r, anthropic{}, r.Header.Get("X-Api-Key")) })
	mux.HandleFunc("POST /v1/messages", func(w http.ResponseWriter, r *http.Request) { p.serve(w, r, anthropic{}, r.Header.Get("X-Api-Key")) })
	p.server = &http.Server{Handler: mux}
	go p.server.Serve(listener)
	return p, nil
}

func (p *Provider) Close() { p.server.Close() }

// BaseURL is what the named provider's SDK would be given.
func (p *Provider) BaseURL(provider string) string {
	if provider == "openai" {
		return p.URL + "/v1"
	}
	return p.URL
}

// Flags and Env are what "quillmesh serve" needs to use the stand-in as both providers.
func (p *Provider) Flags() []string {
	return []string{"--provider", "openai=" + p.BaseURL("openai"), "--provider", "anthropic=" + p.BaseURL("anthropic")}
}

func (p *Provider) Env() []string {
	return []string{"QUILLMESH_OPENAI_KEY=" + Key, "QUILLMESH_ANTHROPIC_KEY=" + Key}
}

// Bill lists every call that the stand-in has heard, with 0 tokens for one that it refused.
func (p *Provider) Bill() []Billed {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.bill)
}

// keptLines bounds the bill of a stand-in that is left running.
const keptLines = 1 << 20

func (p *Provider) charge(line Billed) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bill = append(p.bill[max(len(p.bill)-keptLines, 0):], line)
}

// request has the fields of all dialects that the stand-in reads.
type request struct {
	Model               string
	Stream              bool
	MaxTokens           int64 `json:"max_tokens"`
	MaxCompletionTokens int64 `json:"max_completion_tokens"`
	MaxOutputTokens     int64 `json:"max_output_tokens"`
	StreamOptions       struct {
		IncludeUsage bool `json:"include_usage"`
	} `json:"stream_options"`
	Messages []message
	Input    json.RawMessage // a text, or messages
	Tools    []struct {
		Name     string
		Function struct{ Name string }
	}
}

type message struct{ Content, Output json.RawMessage }

// prompt is the text of the last message.
func (r *request) prompt() (text string) {
	messages := r.Messages
	if r.Input != nil && json.Unmarshal(r.Input, &messages) != nil {
		messages = []message{{Content: r.Input}}
	}
	if len(messages) == 0 {
		return ""
	}
	content := messages[len(messages)-1].Content
	if content == nil {
		content = messages[len(messages)-1].Output
	}
	var blocks []struct{ Text, Content string }
	if json.Unmarshal(content, &text) != nil && json.Unmarshal(content, &blocks) == nil {
		for _, block := range blocks {
			text += block.Text + block.Content
		}
	}
	return text
}

// answer is what the stand-in says, and what that costs.
type answer struct {
	*request
	words         []string // one token each
	tool          string   // to be called, with the words as its argument "text"
	input, cached int64    // the first includes the second
	output        int64
	capped        bool
}

// dialect puts an answer in one provider's shape.
type dialect interface {
	whole(*answer) any
	// events returns those before the words, one for each piece of text, and those after.
	events(a *answer, pieces []string) (before, words, after []string)
	refusal(message string) any
	// written is how many of the cached tokens were written, and not read.
	written(*answer) int64
}

var plainer = strings.NewReplacer("shall", "must", "prior to", "before", "in the event that", "if", "pursuant to", "under", "in accordance with", "under")

// compose says what the last message said. If there are tools and the conversation has just begun, it says it to the first.
func compose(r *request, size int, conduct Conduct, limit int64) *answer {
	a := &answer{request: r, words: strings.SplitAfter(plainer.Replace(r.prompt()), " "), input: tokensIn(size)}
	if conduct.Words > 0 {
		a.words = slices.Repeat([]string{"word "}, conduct.Words)
	}
	if len(r.Tools) > 0 && len(r.Messages) <= 1 && !bytes.Contains(r.Input, []byte(`"call_id"`)) {
		a.tool = cmp.Or(r.Tools[0].Name, r.Tools[0].Function.Name)
	}
	a.capped = int64(len(a.words)) > limit
	a.words = a.words[:min(int64(len(a.words)), limit)]
	a.cached, a.output = a.input/4, int64(len(a.words))+conduct.Excess
	return a
}

func (a *answer) text() string { return strings.Join(a.words, "") }

func (a *answer) arguments() string { return encode(object{"text": a.text()}) }

// finish picks the dialect's word for why the answer ended.
func (a *answer) finish(done, tool, capped string) string {
	switch {
	case a.capped:
		return capped
	case a.tool != "":
		return tool
	}
	return done
}

func (p *Provider) serve(w http.ResponseWriter, r *http.Request, d dialect, key string) {
	body, err := io.ReadAll(r.Body)
	var asked request
	if err != nil || json.Unmarshal(body, &asked) != nil {
		writeJSON(w, http.StatusBadRequest, d.refusal("the stand-in cannot read this request"))
		return
	}
	conduct := p.conduct(asked.prompt())
	line := Billed{Prompt: asked.prompt(), Model: asked.Model, Cap: cmp.Or(asked.MaxOutputTokens, asked.MaxCompletionTokens, asked.MaxTokens, 1<<20), At: time.Now()}
	if key != Key {
		conduct.Refuse = http.StatusUnauthorized
	}
	if conduct.Refuse != 0 {
		p.charge(line)
		writeJSON(w, conduct.Refuse, d.refusal("the stand-in refuses this call, which came with the key "+key))
		return
	}
	// A real provider bills for what it has generated, whether or not anyone reads it.
	a := compose(&asked, len(body), conduct, line.Cap)
	line.Tokens, line.Input, line.Output, line.CacheWrite = a.input+a.output, a.input-a.cached, a.output, d.written(a)
	line.CacheRead = a.cached - line.CacheWrite
	p.charge(line)
	pause(r, conduct.Delay)
	switch {
	case conduct.Fail != 0:
		http.Error(w, "the stand-in's proxy has given up", conduct.Fail)
	case asked.Stream:
		stream(w, r, d, a, conduct)
	case conduct.Break:
		panic(http.ErrAbortHandler)
	default:
		writeJSON(w, http.StatusOK, d.whole(a))
	}
}

func tokensIn(bytes int) int64 { return int64(bytes+2) / 3 }

// count is free, so it is not on the bill.
func count(w http.ResponseWriter, r *http.Request, d dialect, key string) {
	if key != Key {
		writeJSON(w, http.StatusUnauthorized, d.refusal("the stand-in does not know the key "+key))
		return
	}
	size, _ := io.Copy(io.Discard, r.Body) // A caller that has broken off reads no answer.
	writeJSON(w, http.StatusOK, object{"input_tokens": tokensIn(int(size))})
}

func stream(w http.ResponseWriter, r *http.Request, d dialect, a *answer, conduct Conduct) {
	w.Header().Set("Content-Type", "text/event-stream")
	send := func(events ...string) {
		io.WriteString(w, strings.Join(events, ""))
		http.NewResponseController(w).Flush()
	}
	pieces := a.words
	if a.tool != "" {
		pieces = strings.SplitAfter(a.arguments(), " ")
	}
	before, words, after := d.events(a, pieces)
	send(before...)
	for i, word := range words {
		if conduct.Break && i >= len(words)/2 {
			panic(http.ErrAbortHandler)
		}
		send(word)
		pause(r, conduct.Gap)
	}
	send(after...)
}

func pause(r *http.Request, d time.Duration) {
	if d == 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-r.Context().Done():
		panic(http.ErrAbortHandler)
	}
}

type object = map[string]any

func encode(v any) string {
	data, _ := json.Marshal(v) // Maps of strings and numbers cannot fail.
	return string(data)
}

func writeJSON(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	io.WriteString(w, encode(v))
}
