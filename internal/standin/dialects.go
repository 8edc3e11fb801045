package standin

import "encoding/json"

type openAI struct{}

func (openAI) written(*answer) int64 { return 0 }

func (openAI) usage(a *answer) object {
	return object{
		"prompt_tokens": a.input, "completion_tokens": a.output, "total_tokens": a.input + a.output,
		"prompt_tokens_details": object{"cached_tokens": a.cached}, "completion_tokens_details": object{"reasoning_tokens": a.output / 4},
	}
}

func (openAI) toolCalls(a *answer, arguments string) []object {
	return []object{{"index": 0, "id": "call_1", "type": "function", "function": object{"name": a.tool, "arguments": arguments}}}
}

func (d openAI) whole(a *answer) any {
	message := object{"role": "assistant", "content": a.text()}
	if a.tool != "" {
		message["content"], message["tool_calls"] = nil, d.toolCalls(a, a.arguments())
	}
	choice := object{"index": 0, "message": message, "finish_reason": a.finish("stop", "tool_calls", "length")}
	return object{"id": "chatcmpl-stand-in", "object": "chat.completion", "created": 0, "model": a.Model, "choices": []object{choice}, "usage": d.usage(a)}
}

func (d openAI) events(a *answer, pieces []string) (before, words, after []string) {
	chunk := func(choices []object, usage any) string {
		fields := object{"id": "chatcmpl-stand-in", "object": "chat.completion.chunk", "created": 0, "model": a.Model, "choices": choices, "usage": usage}
		return "data: " + encode(fields) + "\n\n"
	}
	delta := func(delta object, finish any) string {
		return chunk([]object{{"index": 0, "delta": delta, "finish_reason": finish}}, nil)
	}
	before = []string{delta(object{"role": "assistant"}, nil)}
	if a.tool != "" {
		before = append(before, delta(object{"tool_calls": d.toolCalls(a, "")}, nil))
	}
	for _, piece := range pieces {
		if a.tool != "" {
			words = append(words, delta(object{"tool_calls": []object{{"index": 0, "function": object{"arguments": piece}}}}, nil))
		} else {
			words = append(words, delta(object{"content": piece}, nil))
		}
	}
	after = []string{delta(object{}, a.finish("stop", "tool_calls", "length"))}
	if a.StreamOptions.IncludeUsage {
		after = append(after, chunk([]object{}, d.usage(a)))
	}
	return before, words, append(after, "data: [DONE]\n\n")
}

func (openAI) refusal(message string) any {
	return object{"error": object{"message": message, "type": "invalid_request_error", "param": nil, "code": nil}}
}

type anthropic struct{}

func (anthropic) written(a *answer) int64 { return a.cached / 2 }

func (d anthropic) message(a *answer, content []object, stop any, output int64) object {
	written := d.written(a)
	usage := object{"input_tokens": a.input - a.cached, "cache_creation_input_tokens": written, "cache_read_input_tokens": a.cached - written, "output_tokens": output}
	return object{"id": "msg_stand_in", "type": "message", "role": "assistant", "model": a.Model, "content": content, "stop_reason": stop, "stop_sequence": nil, "usage": usage}
}

func (anthropic) block(a *answer, text, arguments string) object {
	if a.tool != "" {
		return object{"type": "tool_use", "id": "toolu_1", "name": a.tool, "input": json.RawMessage(arguments)}
	}
	return object{"type": "text", "text": text}
}

func (anthropic) stopReason(a *answer) string { return a.finish("end_turn", "tool_use", "max_tokens") }

func (d anthropic) whole(a *answer) any {
	return d.message(a, []object{d.block(a, a.text(), a.arguments())}, d.stopReason(a), a.output)
}

func namedEvent(kind string, fields object) string {
	fields["type"] = kind
	return "event: " + kind + "\ndata: " + encode(fields) + "\n\n"
}

func (d anthropic) events(a *answer, pieces []string) (before, words, after []string) {
	before = []string{
		namedEvent("message_start", object{"message": d.message(a, []object{}, nil, 1)}),
		namedEvent("content_block_start", object{"index": 0, "content_block": d.block(a, "", "{}")}),
	}
	for _, piece := range pieces {
		delta := object{"type": "text_delta", "text": piece}
		if a.tool != "" {
			delta = object{"type": "input_json_delta", "partial_json": piece}
		}
		words = append(words, namedEvent("content_block_delta", object{"index": 0, "delta": delta}))
	}
	return before, words, []string{
		namedEvent("content_block_stop", object{"index": 0}),
		namedEvent("message_delta", object{"delta": object{"stop_reason": d.stopReason(a), "stop_sequence": nil}, "usage": object{"output_tokens": a.output}}),
		namedEvent("message_stop", object{}),
	}
}

func (anthropic) refusal(message string) any {
	return object{"type": "error", "error": object{"type": "invalid_request_error", "message": message}}
}
