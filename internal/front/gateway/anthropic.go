package gateway

import (
	"bytes"
	"cmp"
	"net/http"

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
		"thinking": addsPreamble, "output_config": addsPreamble, "output_format": addsPreamble,

		"model": nil, "stream": nil, "max_tokens": nil, "tool_choice": nil, "stop_sequences": nil, "temperature": nil, "top_k": nil, "top_p": nil,
		"metadata": nil, "service_tier": nil, "cache_control": nil, "inference_geo": nil,
	},
	limit:      limitAnthropic,
	newMeter:   func(bounded) meter { return &anthropicMeter{} },
	errorShape: anthropicError,
}

// withContent is a message, or one of its blocks.
type withContent struct {
	Type    string         `json:"type"`
	Content jsontext.Value `json:"content"`
}

func checkAnthropicMessages(messages jsontext.Value, _ *bounded) error {
	return cmp.Or(onlyNames(messages, "a message", "role", "content"), each(messages, func(message withContent) error {
		return cmp.Or(each(message.Content, checkBlock), onlyNames(message.Content, "content",
			"type", "text", "citations", "cache_control", "id", "name", "input", "caller", "thinking", "signature", "data", "tool_use_id", "content", "is_error",
			"status", "toolset_name"))
	}))
}

func checkBlock(block withContent) error {
	switch block.Type {
	case "text", "tool_use", "thinking", "redacted_thinking", "tool_result":
		return onlyText(block.Content, "a tool's result", "text")
	}
	return cannotBound("content of the type %.40q", block.Type)
}

// limitAnthropic needs only max_tokens, which includes the thinking.
func limitAnthropic(f fields, b *bounded) error {
	limit, err := f.count("max_tokens", maxTokens)
	b.output = cmp.Or(limit, DefaultCap)
	f.set("max_tokens", b.output)
	return err
}

// anthropicUsage has counts that only grow: a later event repeats or raises them, or leaves them out.
type anthropicUsage struct {
	Input      int64  `json:"input_tokens"` // excludes the two that follow
	CacheWrite int64  `json:"cache_creation_input_tokens"`
	CacheRead  int64  `json:"cache_read_input_tokens"`
	Output     *int64 `json:"output_tokens"`
}

type anthropicMeter struct {
	input, cacheWrite, cacheRead, output int64
	counted, ended                       bool // the output has been counted since the start; and for the last time
}

func (m *anthropicMeter) add(u anthropicUsage) {
	m.input, m.cacheWrite, m.cacheRead = max(m.input, u.Input), max(m.cacheWrite, u.CacheWrite), max(m.cacheRead, u.CacheRead)
	if u.Output != nil {
		m.output = max(m.output, *u.Output)
	}
}

func (m *anthropicMeter) whole(body []byte) {
	var answer struct {
		Usage anthropicUsage `json:"usage"`
	}
	if json.Unmarshal(body, &answer, lenient) == nil {
		m.add(answer.Usage)
		m.counted, m.ended = answer.Usage.Output != nil, true
	}
}

func (m *anthropicMeter) event(data []byte) step {
	var event struct {
		Type    string `json:"type"`
		Message struct {
			Usage anthropicUsage `json:"usage"`
		} `json:"message"`
		Delta struct {
			StopReason string `json:"stop_reason"`
		} `json:"delta"`
		Usage anthropicUsage `json:"usage"`
	}
	if !bytes.Contains(data, []byte(`"message_`)) || json.Unmarshal(data, &event, lenient) != nil {
		return pass
	}
	switch event.Type {
	case "message_start":
		m.add(event.Message.Usage)
	case "message_delta":
		m.add(event.Usage)
		m.counted, m.ended = event.Usage.Output != nil, event.Delta.StopReason != ""
	case "message_stop":
		m.ended = true
		return last
	}
	return pass
}

func (m *anthropicMeter) usage() (int64, bool) {
	tokens, sane := addUp(m.input, m.cacheWrite, m.cacheRead, m.output)
	return tokens, sane && m.counted && m.ended
}

var anthropicErrors = map[int]string{
	http.StatusBadRequest: "invalid_request_error", http.StatusUnauthorized: "authentication_error", http.StatusForbidden: "permission_error",
	http.StatusNotFound: "not_found_error", http.StatusRequestEntityTooLarge: "request_too_large",
	http.StatusTooManyRequests: "rate_limit_error", http.StatusServiceUnavailable: "overloaded_error",
}

func anthropicError(status int, code problem.Code, detail string) any {
	kind := cmp.Or(anthropicErrors[status], "api_error")
	return map[string]any{"type": "error", "error": map[string]any{"type": kind, "message": detail, "code": code}, "code": code}
}
