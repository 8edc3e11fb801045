package gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/problem"
)

// OpenAI is the API of chat completions.
var OpenAI = &Dialect{
	Name: "openai", Route: "/openai/v1/chat/completions", path: "/chat/completions", keyHeader: "Authorization", keyPrefix: "Bearer ",
	fields: map[string]check{
		"messages": checkOpenAIMessages, "modalities": checkModalities,
		"tools":     onlyTools([]string{"function", "custom"}, "type", "function", "custom", "cache_control"),
		"functions": addsPreamble, "response_format": addsPreamble,

		"model": nil, "stream": nil, "stream_options": nil, "max_tokens": nil, "max_completion_tokens": nil, "n": nil,
		"tool_choice": nil, "function_call": nil, "parallel_tool_calls": nil, "reasoning_effort": nil, "verbosity": nil,
		"temperature": nil, "top_p": nil, "stop": nil, "seed": nil, "frequency_penalty": nil, "presence_penalty": nil,
		"logit_bias": nil, "logprobs": listsProbabilities, "top_logprobs": nil, "user": nil, "safety_identifier": nil, "metadata": nil,
		"store": nil, "service_tier": nil, "prompt_cache_key": nil, "prompt_cache_retention": nil, "prompt_cache_options": nil,
	},
	limit:      limitOpenAI,
	capField:   "max_completion_tokens",
	lateErrors: []string{"Could not finish the ", "The model produced invalid content"},
	newMeter:   func(b bounded) meter { return &openAIMeter{hideUsage: b.usageUnasked, unfinished: max(b.choices, 1)} },
	errorShape: openAIError,
}

func checkOpenAIMessages(messages jsontext.Value, b *bounded) error {
	type message struct {
		Content   jsontext.Value `json:"content"`
		Audio     *struct{}      `json:"audio"`
		ToolCalls jsontext.Value `json:"tool_calls"`
	}
	err := onlyNames(messages, "a message",
		"role", "content", "name", "refusal", "audio", "annotations", "tool_calls", "tool_call_id", "function_call", "parsed", "reasoning", "reasoning_content")
	if err != nil {
		return err
	}
	return each(messages, func(m message) error {
		if m.Audio != nil {
			return cannotBound("audio")
		}
		if onlyNames(m.ToolCalls, "a tool call", "id", "type", "index", "function", "custom") != nil {
			b.replayed = append(b.replayed, thought{}) // Some providers of this API seal their thinking in a further field.
		}
		return onlyText(m.Content, "content", "text", "refusal")
	})
}

func checkModalities(modalities jsontext.Value, _ *bounded) error {
	return each(modalities, func(modality string) error {
		if modality != "text" {
			return cannotBound("the modality %.40q", modality)
		}
		return nil
	})
}

// listsProbabilities takes it that as many are asked for as the provider allows.
func listsProbabilities(wanted jsontext.Value, b *bounded) error {
	const chosenAndAlternatives = 21
	if wanted.Kind() != 'f' {
		b.probabilities = chosenAndAlternatives
	}
	return nil
}

func limitOpenAI(f fields, b *bounded) error {
	if f["store"].Kind() == 't' {
		delete(f, "metadata") // It labels what is stored, and OpenAI refuses it on a call that is not.
	}
	if delete(f, "store"); f["metadata"] == nil {
		b.additions = []addition{storeNothing}
	} else {
		f.set("store", false) // That refusal speaks of store, and must not get it taken out.
	}
	for _, name := range []string{"max_tokens", "max_completion_tokens"} {
		limit, err := f.count(name, 1, maxTokens/maxChoices)
		if err != nil {
			return err
		}
		b.output = max(b.output, limit)
	}
	if b.output == 0 {
		b.output, b.capSupplied = DefaultCap, true
		f.set("max_completion_tokens", b.output)
	}
	if f["max_tokens"] == nil {
		b.additions = append(b.additions, olderCap(b.output))
	}
	var err error
	b.choices, err = f.count("n", 1, maxChoices)
	b.output *= max(b.choices, 1)
	if err != nil || !b.streamed {
		return err
	}

	// A stream has no usage unless it is asked for.
	var options struct {
		IncludeUsage       bool  `json:"include_usage"`
		IncludeObfuscation *bool `json:"include_obfuscation,omitzero"`
	}
	err = f.read("stream_options", &options)
	b.usageUnasked, options.IncludeUsage = !options.IncludeUsage, true
	f.set("stream_options", options)
	return err
}

const maxChoices = 128

type openAIMeter struct {
	read       reading
	hideUsage  bool
	unfinished int64 // choices
	ended      bool  // no more output is to come
}

// said is a message, or a chunk's part of one.
type said map[string]jsontext.Value

// hasOutput goes by the start of a field's name, since providers have several for reasoning.
func (s said) hasOutput() bool {
	for name, value := range s {
		isOutput := slices.Contains([]string{"content", "refusal", "tool_calls", "function_call"}, name) || strings.HasPrefix(name, "reasoning")
		if isOutput && value.Kind() != 'n' && len(value) > len(`""`) {
			return true
		}
	}
	return false
}

// take reports whether an answer or a chunk has the usage and nothing else.
func (m *openAIMeter) take(data []byte) (onlyUsage bool) {
	var answer struct {
		Choices []struct {
			Message jsontext.Value `json:"message"`
			Delta   jsontext.Value `json:"delta"`
			Finish  any            `json:"finish_reason"`
		} `json:"choices"`
		Tier  jsontext.Value `json:"service_tier"`
		Usage *struct {
			Prompt     *int64         `json:"prompt_tokens"`
			Completion *int64         `json:"completion_tokens"`
			Total      int64          `json:"total_tokens"`
			OfInput    jsontext.Value `json:"prompt_tokens_details"`
			Details    struct {
				Reasoning int64 `json:"reasoning_tokens"`
			} `json:"completion_tokens_details"`
		} `json:"usage"`
	}
	if json.Unmarshal(data, &answer, lenient) != nil {
		return false
	}
	m.read.tariff = tariff{tier: nameIn(answer.Tier)}.or(m.read.tariff)
	for _, choice := range answer.Choices {
		m.note(choice.Message)
		m.note(choice.Delta)
		if choice.Finish != nil && choice.Finish != "" {
			m.unfinished--
		}
	}
	usage := answer.Usage
	if usage == nil || usage.Prompt == nil || usage.Completion == nil {
		return false
	}
	m.read.count(*usage.Prompt, *usage.Completion, usage.Total)
	m.read.cached = cachedIn(usage.OfInput)
	m.read.onlyReasoning = usage.Details.Reasoning == *usage.Completion
	m.ended = len(answer.Choices) == 0 || m.unfinished <= 0
	return len(answer.Choices) == 0
}

// note takes output, which outdates any usage that came before it.
func (m *openAIMeter) note(message jsontext.Value) {
	var s said
	if json.Unmarshal(message, &s, lenient) == nil && s.hasOutput() {
		m.read.worked, m.read.answered, m.read.counted = true, true, false
	}
}

func (m *openAIMeter) whole(body []byte) {
	m.take(body)
	m.ended = true
}

func (m *openAIMeter) event(data []byte) step {
	if string(data) == "[DONE]" {
		m.ended = true
		return last
	}
	mayMatter := !m.read.answered || m.read.counted || bytes.Contains(data, []byte(`"prompt_tokens"`))
	if mayMatter && m.take(data) && m.hideUsage {
		return hide
	}
	return pass
}

func (m *openAIMeter) reading() reading {
	read := m.read
	read.counted = read.counted && m.ended
	return read
}

func openAIError(status int, code problem.Code, detail string) map[string]any {
	kind := "invalid_request_error"
	switch {
	case status == http.StatusTooManyRequests:
		kind = "insufficient_quota"
	case status >= http.StatusInternalServerError:
		kind = "server_error"
	}
	return map[string]any{"error": map[string]any{"message": detail, "type": kind, "param": nil, "code": code}, "code": code}
}
