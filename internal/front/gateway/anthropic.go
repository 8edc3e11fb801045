package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Anthropic is the API of messages.
var Anthropic = &Dialect{
	Name: "anthropic", Route: "/anthropic/v1/messages", path: "/v1/messages", keyHeader: "X-Api-Key",
	passedHeaders: []string{"Anthropic-Version", "Anthropic-Beta"},
	fields: map[string]check{
		"messages": checkAnthropicMessages, "system": func(system jsontext.Value, _ *bounded) error { return onlyText(system, "content", "text") },
		"tools": onlyTools([]string{"", "custom"},
			"type", "name", "description", "input_schema", "input_examples", "strict", "cache_control", "defer_loading", "eager_input_streaming", "allowed_callers"),
		"output_config": addsPreamble, "output_format": addsPreamble, "context_management": checkContextEdits,
		"thread": refuseThread, "speed": checkSpeed,

		"model": nil, "stream": nil, "max_tokens": nil, "tool_choice": nil, "stop_sequences": nil, "temperature": nil, "top_k": nil, "top_p": nil,
		"metadata": nil, "service_tier": nil, "cache_control": nil, "inference_geo": nil, "thinking": nil, "diagnostics": nil,
	},
	limit:      limitAnthropic,
	capField:   "max_tokens",
	lateErrors: []string{"Output blocked by"},
	newMeter:   func(bounded) meter { return &anthropicMeter{} },
	errorShape: anthropicError,
}

// block is a part of a message's content.
type block struct {
	Type      string         `json:"type"`
	Content   jsontext.Value `json:"content"`
	Source    jsontext.Value `json:"source"`
	Citations jsontext.Value `json:"citations"`
	sealed
}

// sealed is the field of a block of thinking, or of a redacted one, from which the provider restores the whole of it.
type sealed struct {
	Signature string `json:"signature"`
	Data      string `json:"data"`
}

func (s sealed) appendThought(thoughts []thought) []thought {
	if s == (sealed{}) {
		return thoughts
	}
	return append(thoughts, sha256.Sum256([]byte(s.Signature+" "+s.Data)))
}

var blockNames = []string{
	"type", "text", "citations", "cache_control", "id", "name", "input", "caller", "thinking", "signature", "data", "tool_use_id", "content", "is_error",
	"status", "toolset_name", "source", "title", "context",
}

func checkAnthropicMessages(messages jsontext.Value, b *bounded) error {
	return cmp.Or(onlyNames(messages, "a message", "role", "content", "clear_at"), each(messages, func(message block) error {
		return cmp.Or(each(message.Content, b.checkBlock), onlyNames(message.Content, "content", blockNames...))
	}))
}

func (b *bounded) checkBlock(part block) error {
	switch part.Type {
	case "document":
		return checkDocument(part)
	case "search_result":
		return checkSearchResult(part)
	case "text", "tool_use", "thinking", "redacted_thinking", "tool_result":
		if isGiven(part.Source) {
			return cannotBound("a source in content of the type %q", part.Type)
		}
		b.replayed = part.appendThought(b.replayed)
		if err := onlyTypes(part.Content, "a tool's result", "text", "document", "search_result"); err != nil {
			return err
		}
		return cmp.Or(each(part.Content, checkResultPart), onlyNames(part.Content, "a tool's result", resultNames...))
	}
	return cannotBound("content of the type %.40q", part.Type)
}

var resultNames = []string{"type", "text", "citations", "cache_control", "content", "source", "title", "context"}

func checkResultPart(part block) error {
	switch {
	case part.Type == "document":
		return checkDocument(part)
	case part.Type == "search_result":
		return checkSearchResult(part)
	case isGiven(part.Source) || isGiven(part.Content):
		return cannotBound("a source or content in a tool's text")
	}
	return nil
}

// checkSearchResult allows what the agent has found itself. Its source is a label, which the provider does not fetch.
func checkSearchResult(result block) error {
	if result.Source.Kind() != '"' {
		return cannotBound("a search result whose source is not a string")
	}
	return checkUncited(result)
}

// checkContextEdits allows those that only take something out. To compact, the provider calls a model of its own accord.
func checkContextEdits(value jsontext.Value, _ *bounded) error {
	var management struct {
		Edits jsontext.Value `json:"edits"`
	}
	if err := json.Unmarshal(value, &management, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	return onlyTypes(management.Edits, "an edit of the context", "clear_tool_uses_20250919", "clear_thinking_20251015")
}

// checkDocument allows one of plain text.
func checkDocument(document block) error {
	var source struct {
		Type      string `json:"type"`
		MediaType string `json:"media_type"`
		Data      string `json:"data"`
	}
	if json.Unmarshal(document.Source, &source, json.RejectUnknownMembers(true)) != nil || source.Type != "text" || source.MediaType != "text/plain" {
		return cannotBound("a document that is not plain text")
	}
	return checkUncited(document)
}

// checkUncited refuses citations, for which the provider marks off every sentence, at a cost that it does not publish.
func checkUncited(document block) error {
	var citations struct {
		Enabled bool `json:"enabled"`
	}
	if document.Citations != nil && (json.Unmarshal(document.Citations, &citations, json.RejectUnknownMembers(true)) != nil || citations.Enabled) {
		return cannotBound("a document's citations")
	}
	return onlyText(document.Content, "a document's content", "text")
}

// checkSpeed refuses the faster one, whose tokens the provider bills at a multiple.
func checkSpeed(speed jsontext.Value, _ *bounded) error {
	var name string
	if json.Unmarshal(speed, &name) != nil || name != "standard" {
		return cannotBound("a speed other than standard")
	}
	return nil
}

// refuseThread names the remedy, since the SDK's tool runner adds that field by itself.
func refuseThread(jsontext.Value, *bounded) error {
	return cannotBound("a thread that the provider keeps, which the tool runner asks for unless it is given thread: false")
}

// limitAnthropic needs only max_tokens, which includes the thinking. It may be 0, to fill the provider's cache.
func limitAnthropic(f fields, b *bounded) (err error) {
	b.input += preambleTokens // Newer models think, and are told how, whether or not the request asks for it.
	if f["max_tokens"] == nil {
		f.set("max_tokens", DefaultCap)
		b.capSupplied = true
	}
	b.output, err = f.count("max_tokens", 0, maxTokens)
	return err
}

// anthropicUsage has counts that only grow: a later event repeats or raises them, or leaves them out.
type anthropicUsage struct {
	Input      int64  `json:"input_tokens"` // excludes the two that follow
	CacheWrite int64  `json:"cache_creation_input_tokens"`
	CacheRead  int64  `json:"cache_read_input_tokens"`
	Output     *int64 `json:"output_tokens"`

	Tier    jsontext.Value `json:"service_tier"`
	Region  jsontext.Value `json:"inference_geo"`
	Written jsontext.Value `json:"cache_creation"`
}

// stopDetails say why a model declined.
type stopDetails struct {
	Type     string `json:"type"`
	Category string `json:"category"`
}

// isUnbilled is for a refusal before any output. Anthropic reports a usage for every one, and bills only those of other categories.
func (d stopDetails) isUnbilled() bool {
	return d.Type == "refusal" && slices.Contains([]string{"", "cyber", "cryptanalysis", "general_harms"}, d.Category)
}

type anthropicMeter struct {
	stopped                              stopDetails
	tariff                               tariff
	input, cacheWrite, cacheRead, output int64
	counted, ended                       bool // the output has been counted since the start; and for the last time
	thoughts                             []thought
	worked                               bool
	answered                             bool // with a block that is not thinking
}

func (m *anthropicMeter) add(u anthropicUsage) {
	m.input, m.cacheWrite, m.cacheRead = max(m.input, u.Input), max(m.cacheWrite, u.CacheWrite), max(m.cacheRead, u.CacheRead)
	m.tariff = tariff{nameIn(u.Tier), nameIn(u.Region), cacheLifeIn(u.Written)}.or(m.tariff)
	if u.Output != nil {
		m.output = max(m.output, *u.Output)
	}
}

func (m *anthropicMeter) note(part block) {
	m.thoughts = part.appendThought(m.thoughts)
	m.worked = true
	m.answered = m.answered || part.Type != "thinking" && part.Type != "redacted_thinking"
}

func (m *anthropicMeter) whole(body []byte) {
	var answer struct {
		Usage   anthropicUsage `json:"usage"`
		Content jsontext.Value `json:"content"`
		Stopped stopDetails    `json:"stop_details"`
	}
	if json.Unmarshal(body, &answer, lenient) != nil {
		return
	}
	m.add(answer.Usage)
	m.counted, m.ended, m.stopped = answer.Usage.Output != nil, true, answer.Stopped
	_ = each(answer.Content, func(part block) error { // A thought that cannot be read is only held for more when it is replayed.
		m.note(part)
		return nil
	})
}

func (m *anthropicMeter) event(data []byte) step {
	var event struct {
		Type    string `json:"type"`
		Message struct {
			Usage anthropicUsage `json:"usage"`
		} `json:"message"`
		Delta struct {
			StopReason string      `json:"stop_reason"`
			Stopped    stopDetails `json:"stop_details"`
			sealed
		} `json:"delta"`
		Block block          `json:"content_block"`
		Usage anthropicUsage `json:"usage"`
	}
	mayMatter := !m.worked || m.counted || bytes.Contains(data, []byte(`"message_`)) || bytes.Contains(data, []byte(`"signature`)) || bytes.Contains(data, []byte(`"content_block_start"`))
	if !mayMatter || json.Unmarshal(data, &event, lenient) != nil {
		return pass
	}
	switch event.Type {
	case "message_start":
		m.add(event.Message.Usage)
	case "content_block_start":
		m.note(event.Block)
		m.counted = false
	case "content_block_delta":
		m.worked, m.counted, m.thoughts = true, false, event.Delta.appendThought(m.thoughts)
	case "message_delta":
		m.add(event.Usage)
		m.stopped = event.Delta.Stopped
		m.worked = m.worked || event.Usage.Output != nil && *event.Usage.Output > 0
		m.counted, m.ended = event.Usage.Output != nil && *event.Usage.Output == m.output, event.Delta.StopReason != ""
	case "message_stop":
		m.ended = true
		return last
	}
	return pass
}

func (m *anthropicMeter) reading() reading {
	read := reading{tariff: m.tariff, worked: m.worked, answered: m.answered, thoughts: m.thoughts, onlyReasoning: len(m.thoughts) > 0 && !m.answered}
	if m.counted && m.ended && max(m.input, m.cacheWrite, m.cacheRead) <= maxTokens {
		read.count(m.input+m.cacheWrite+m.cacheRead, m.output, 0)
		read.cached, read.unbilled = cached{Read: m.cacheRead, Write: m.cacheWrite}, m.stopped.isUnbilled()
	}
	return read
}

var anthropicErrors = map[int]string{
	http.StatusBadRequest: "invalid_request_error", http.StatusUnauthorized: "authentication_error", http.StatusForbidden: "permission_error",
	http.StatusNotFound: "not_found_error", http.StatusRequestEntityTooLarge: "request_too_large",
	http.StatusTooManyRequests: "rate_limit_error", http.StatusServiceUnavailable: "overloaded_error",
}

func anthropicError(status int, code problem.Code, detail string) map[string]any {
	kind := cmp.Or(anthropicErrors[status], "api_error")
	return map[string]any{"type": "error", "error": map[string]any{"type": kind, "message": detail, "code": code}, "code": code}
}
