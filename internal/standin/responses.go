package standin

// responses is OpenAI's Responses API. Each answer begins with an item of reasoning, as those of its newer models do.
type responses struct{ openAI }

func (responses) reasoning(a *answer) object {
	return object{"id": "rs_1", "type": "reasoning", "summary": []object{}, "encrypted_content": encode([]int64{a.input, a.output})}
}

func (responses) part(text string) object {
	return object{"type": "output_text", "text": text, "annotations": []object{}}
}

func (responses) item(a *answer, status, arguments string, parts ...object) object {
	if a.tool != "" {
		return object{"id": "fc_1", "type": "function_call", "status": status, "call_id": "call_1", "name": a.tool, "arguments": arguments}
	}
	return object{"id": "msg_1", "type": "message", "status": status, "role": "assistant", "content": append([]object{}, parts...)}
}

func (responses) begun(a *answer) object {
	return object{"id": "resp_stand_in", "object": "response", "created_at": 0, "model": a.Model, "status": "in_progress", "output": []object{}, "usage": nil}
}

func (responses) status(a *answer) string { return a.finish("completed", "completed", "incomplete") }

func (d responses) said(a *answer) object {
	return d.item(a, d.status(a), a.arguments(), d.part(a.text()))
}

func (d responses) whole(a *answer) any {
	response := d.begun(a)
	response["status"], response["output"] = d.status(a), []object{d.reasoning(a), d.said(a)}
	response["usage"] = object{
		"input_tokens": a.input, "output_tokens": a.output, "total_tokens": a.input + a.output,
		"input_tokens_details": object{"cached_tokens": a.cached}, "output_tokens_details": object{"reasoning_tokens": a.output / 4},
	}
	if a.capped {
		response["incomplete_details"] = object{"reason": "max_output_tokens"}
	}
	return response
}

func (d responses) events(a *answer, pieces []string) (before, words, after []string) {
	sequence := 0
	event := func(kind string, fields object) string {
		fields["sequence_number"] = sequence
		sequence++
		return namedEvent("response."+kind, fields)
	}
	empty := d.item(a, "in_progress", "")
	inItem := func(kind, name string, value any) string {
		return event(kind, object{"item_id": empty["id"], "output_index": 1, "content_index": 0, name: value})
	}
	before = []string{
		event("created", object{"response": d.begun(a)}),
		event("output_item.added", object{"output_index": 0, "item": d.reasoning(a)}),
		event("output_item.done", object{"output_index": 0, "item": d.reasoning(a)}),
		event("output_item.added", object{"output_index": 1, "item": empty}),
	}
	if a.tool != "" {
		for _, piece := range pieces {
			words = append(words, inItem("function_call_arguments.delta", "delta", piece))
		}
		after = []string{inItem("function_call_arguments.done", "arguments", a.arguments())}
	} else {
		before = append(before, inItem("content_part.added", "part", d.part("")))
		for _, piece := range pieces {
			words = append(words, inItem("output_text.delta", "delta", piece))
		}
		after = []string{inItem("output_text.done", "text", a.text()), inItem("content_part.done", "part", d.part(a.text()))}
	}
	return before, words, append(after,
		event("output_item.done", object{"output_index": 1, "item": d.said(a)}), event(d.status(a), object{"response": d.whole(a)}))
}
