package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Responses is OpenAI's API of that name. It can refer to much that the provider keeps, whose length the request does not show.
// None of that is listed here: previous_response_id, conversation, prompt, files, and items that are only named.
var Responses = &Dialect{
	Name: "openai", Route: "/openai/v1/responses", path: "/responses", keyHeader: "Authorization", keyPrefix: "Bearer ",
	fields: map[string]check{
		"input": checkItems, "instructions": checkInstructions, "include": checkIncluded, "reasoning": checkReasoning, "background": checkBackground,
		"tools": checkResponsesTools, "tool_choice": checkToolChoice, "text": addsPreamble, "top_logprobs": listsProbabilities,

		"model": nil, "stream": nil, "stream_options": nil, "max_output_tokens": nil, "max_tool_calls": nil, "parallel_tool_calls": nil,
		"temperature": nil, "top_p": nil, "truncation": nil, "user": nil, "safety_identifier": nil, "metadata": nil,
		"store": nil, "service_tier": nil, "prompt_cache_key": nil, "prompt_cache_retention": nil, "prompt_cache_options": nil,
	},
	limit:      limitResponses,
	capField:   "max_output_tokens",
	lateErrors: OpenAI.lateErrors,
	newMeter:   func(bounded) meter { return &responsesMeter{} },
	errorShape: responsesError,
}

// item is a part of a request's input.
type item struct {
	Type      string         `json:"type"`
	Role      string         `json:"role"`
	Content   jsontext.Value `json:"content"`
	Summary   jsontext.Value `json:"summary"`
	Output    jsontext.Value `json:"output"`
	Arguments *string        `json:"arguments"`
	Input     *string        `json:"input"`
	Reasoning jsontext.Value `json:"reasoning"`
	encrypted
}

// encrypted is the field of an item of reasoning from which the provider restores the whole of it.
type encrypted struct {
	Seal string `json:"encrypted_content"`
}

func (e encrypted) appendThought(thoughts []thought) []thought {
	if e.Seal == "" {
		return thoughts
	}
	return append(thoughts, sha256.Sum256([]byte(e.Seal)))
}

func checkItems(input jsontext.Value, b *bounded) error {
	return cmp.Or(each(input, b.checkItem), onlyNames(input, "an item of the input",
		"type", "id", "status", "role", "content", "phase", "call_id", "name", "namespace", "caller", "arguments", "parsed_arguments", "input", "output",
		"summary", "encrypted_content", "async", "reasoning"))
}

var errStoredReasoning = problem.New(problem.BadRequest, "Quillmesh must know the most that a call can cost, and cannot for reasoning without its encrypted_content: "+
	`leave that item out, or ask for it with "include": ["reasoning.encrypted_content"]`)

// checkItem allows an item that brings its own words. The provider would look up any other by its ID.
func (b *bounded) checkItem(it item) error {
	if isGiven(it.Reasoning) {
		if err := checkReasoning(it.Reasoning, b); err != nil {
			return err
		}
	}
	var isInline bool
	switch it.Type {
	case "", "message":
		isInline = it.Role != "" && isGiven(it.Content)
	case "function_call":
		isInline = it.Arguments != nil
	case "custom_tool_call":
		isInline = it.Input != nil
	case "function_call_output", "custom_tool_call_output":
		isInline = isGiven(it.Output)
	case "configuration_update":
		isInline = isGiven(it.Reasoning)
		b.input += preambleTokens
	case "reasoning":
		if isInline = it.Seal != ""; !isInline {
			return errStoredReasoning
		}
	default:
		return cannotBound("an item of the type %.40q", it.Type)
	}
	if !isInline {
		return cannotBound("an item that does not have its own content")
	}
	b.replayed = it.appendThought(b.replayed)
	return cmp.Or(checkParts(it.Content), checkParts(it.Summary), checkParts(it.Output))
}

func checkParts(parts jsontext.Value) error {
	return cmp.Or(
		onlyTypes(parts, "content", "input_text", "output_text", "refusal", "summary_text", "reasoning_text"),
		onlyNames(parts, "content", "type", "text", "refusal", "annotations", "logprobs", "parsed", "prompt_cache_breakpoint"))
}

func checkInstructions(instructions jsontext.Value, _ *bounded) error {
	if instructions.Kind() != '"' {
		return cannotBound("instructions that are not a string")
	}
	return nil
}

func checkIncluded(included jsontext.Value, b *bounded) error {
	return each(included, func(name string) error {
		switch name {
		case "reasoning.encrypted_content":
			return nil
		case "message.output_text.logprobs":
			return listsProbabilities(included, b)
		}
		return cannotBound("a request to include %.40q", name)
	})
}

// checkReasoning refuses the mode in which a model works several times over, since the cap is for each of those.
func checkReasoning(value jsontext.Value, _ *bounded) error {
	var reasoning map[string]any
	if err := json.Unmarshal(value, &reasoning); err != nil {
		return err
	}
	for name, setting := range reasoning {
		switch name {
		case "effort", "summary", "generate_summary", "context":
		case "mode":
			if setting != nil && setting != "" && setting != "standard" {
				return cannotBound("reasoning in the mode %.40q", fmt.Sprint(setting))
			}
		default:
			return cannotBound("the field %.40q of reasoning", name)
		}
	}
	return nil
}

func checkBackground(wanted jsontext.Value, _ *bounded) error {
	if wanted.Kind() != 'f' {
		return cannotBound("a call in the background")
	}
	return nil
}

// checkResponsesTools allows the agent's own, alone or in a namespace. One that is async is still run by the agent.
func checkResponsesTools(tools jsontext.Value, b *bounded) error {
	names := []string{"type", "name", "description", "parameters", "strict", "format", "output_schema", "defer_loading", "allowed_callers", "async"}
	type namespace struct {
		Tools jsontext.Value `json:"tools"`
	}
	return cmp.Or(onlyTools([]string{"function", "custom", "namespace"}, append(names, "tools")...)(tools, b), each(tools, func(n namespace) error {
		return cmp.Or(onlyTypes(n.Tools, "a tool", "function", "custom"), onlyNames(n.Tools, "a tool", names...))
	}))
}

// checkToolChoice refuses one that names a tool of the provider's own.
func checkToolChoice(value jsontext.Value, _ *bounded) error {
	var choice struct {
		Type  string         `json:"type"`
		Tools jsontext.Value `json:"tools"`
		Name  string         `json:"name"`
		Mode  string         `json:"mode"`
	}
	var into any = &choice
	if value.Kind() == '"' {
		into = &choice.Type
	}
	err := json.Unmarshal(value, into, json.RejectUnknownMembers(true))
	switch choice.Type {
	case "none", "auto", "required", "function", "custom", "allowed_tools":
		return cmp.Or(err, onlyTypes(choice.Tools, "a tool", "function", "custom"))
	}
	return cannotBound("the choice of a tool of the type %.40q", choice.Type)
}

// limitResponses needs only max_output_tokens, which includes the reasoning.
// The provider is told to store nothing: erasing the document could not reach it there, and no later call may refer to it.
func limitResponses(f fields, b *bounded) (err error) {
	f.set("store", false)
	if f["max_output_tokens"] == nil {
		f.set("max_output_tokens", DefaultCap)
		b.capSupplied = true
	}
	b.output, err = f.count("max_output_tokens", 1, maxTokens)
	return err
}

type responsesMeter struct{ read reading }

func (m *responsesMeter) whole(body []byte) {
	var response struct {
		Status string         `json:"status"`
		Output jsontext.Value `json:"output"`
		Tier   jsontext.Value `json:"service_tier"`
		Usage  struct {
			Input   *int64         `json:"input_tokens"`  // includes the cached tokens
			Output  *int64         `json:"output_tokens"` // includes the reasoning tokens
			Total   int64          `json:"total_tokens"`
			OfInput jsontext.Value `json:"input_tokens_details"`
			Details struct {
				Reasoning int64 `json:"reasoning_tokens"`
			} `json:"output_tokens_details"`
		} `json:"usage"`
	}
	if json.Unmarshal(body, &response, lenient) != nil {
		return
	}
	_ = each(response.Output, func(item outputItem) error { // A thought that cannot be read is only held for more when it is replayed.
		m.note(item)
		return nil
	})
	usage, isRunning := response.Usage, response.Status == "queued" || response.Status == "in_progress"
	if !isRunning && usage.Input != nil && usage.Output != nil {
		m.read.count(*usage.Input, *usage.Output, usage.Total)
		m.read.cached, m.read.tariff.tier = cachedIn(usage.OfInput), nameIn(response.Tier)
		m.read.onlyReasoning = usage.Details.Reasoning == *usage.Output
	}
}

type outputItem struct {
	Type string `json:"type"`
	encrypted
}

func (m *responsesMeter) note(item outputItem) {
	m.read.worked, m.read.answered = true, m.read.answered || item.Type != "reasoning"
	m.read.thoughts = item.appendThought(m.read.thoughts)
}

func (m *responsesMeter) event(data []byte) step {
	var event struct {
		Type     string         `json:"type"`
		Response jsontext.Value `json:"response"`
		Item     *outputItem    `json:"item"`
	}
	mayMatter := !m.read.answered || bytes.Contains(data, []byte(`"response"`)) || bytes.Contains(data, []byte(`"encrypted_content"`))
	if !mayMatter || json.Unmarshal(data, &event, lenient) != nil {
		return pass
	}
	switch {
	case event.Item != nil: // Its seal need not be the one that the last event has.
		m.note(*event.Item)
	case strings.HasSuffix(event.Type, ".delta"), strings.HasSuffix(event.Type, ".done"):
		m.read.worked, m.read.answered = true, true
	case event.Type == "response.completed", event.Type == "response.incomplete", event.Type == "response.failed":
		if m.whole(event.Response); m.read.hasUsage() || event.Type != "response.failed" { // Why it failed may follow.
			return last
		}
	}
	return pass
}

func (m *responsesMeter) reading() reading { return m.read }

// responsesError serves as a body and as a stream's event, which has its type and its message at the top.
func responsesError(status int, code problem.Code, detail string) map[string]any {
	shape := openAIError(status, code, detail)
	shape["type"], shape["message"] = "error", detail
	return shape
}
