package gateway

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhatHasNoBoundIsRefused(t *testing.T) {
	for dialect, requests := range map[*Dialect][]string{
		OpenAI: {
			`"messages":[{"content":[{"type":"text"},{"type":"image_url"}]}]`, `"messages":[{"content":{"type":"file"}}]`, `"messages":[{"audio":{"id":"a"}}]`,
			`"web_search_options":{}`, `"prediction":{}`, `"modalities":["text","audio"]`, `"tools":[{"type":"web_search"}]`, `"Max_Tokens":9`,
			`"max_tokens":0`, `"max_tokens":-1`, `"max_tokens":1e30`, `"max_tokens":"9"`, `"max_tokens":1,"max_tokens":9000`, `"n":0`, `"n":999`, `"stream":"yes"`,
			`"messages":[{"content":[{"type":"text","type":"image_url"}]}]`, `"messages":[{"role":"user"},{"content":[],"Content":[{"type":"image_url"}]}]`,
			`"messages":[{"content":[{"type":"text","Type":"image_url"}]}]`, `"tools":[{"function":{"name":"f"},"type":"function","TYPE":"web_search"}]`,
		},
		Responses: {`"max_output_tokens":0`, `"max_output_tokens":"9"`, `"max_tokens":9`,
			`"tools":[{"type":"namespace","tools":[{"type":"web_search"}]}]`, `"tools":[{"type":"namespace","tools":[{"type":"function","tools":[]}]}]`,
			`"input":[{"type":"configuration_update","reasoning":{"mode":"pro"}}]`, `"input":[{"type":"configuration_update","id":"stored"}]`,
		},
		Anthropic: {
			`"context_management":{"edits":[{"type":"compact_20260112"}]}`, `"context_management":{"Edits":[]}`,
			`"messages":[{"content":[{"type":"search_result","source":"s","citations":{"enabled":true}}]}]`,
			`"messages":[{"content":[{"type":"search_result","source":"s","content":[{"type":"image"}]}]}]`,
			`"messages":[{"content":[{"type":"tool_result","content":[{"type":"document","source":{"type":"url"}}]}]}]`,
			`"messages":[{"content":[{"type":"tool_result","content":[{"type":"text","source":{"type":"url"}}]}]}]`,
			`"messages":[{"content":[{"type":"document"}]}]`, `"messages":[{"content":[{"type":"tool_result","content":[{"type":"image"}]}]}]`,
			`"messages":[{"Content":[{"type":"image"}]}]`, `"messages":[{"content":[{"type":"tool_result","Content":[{"type":"image"}]}]}]`,
			`"system":[{"type":"text","Type":"image"}]`, `"tools":[{"Type":"code_execution_20250522"}]`,
			`"system":[{"type":"image"}]`, `"tools":[{"type":"code_execution_20250522"}]`, `"mcp_servers":[]`, `"container":"c"`, `"speed":"fast"`, `"max_tokens":-1`,
			`"messages":[{"content":[{"type":"document","source":{"type":"base64","media_type":"application/pdf","data":"a"}}]}]`,
			`"messages":[{"content":[{"type":"document","source":{"type":"text","media_type":"text/plain","data":"a","Type":"url"}}]}]`,
			`"messages":[{"content":[{"type":"document","source":{"type":"text","media_type":"text/plain","data":"a"},"citations":{"enabled":true}}]}]`,
			`"messages":[{"content":[{"type":"text","source":{"type":"url"}}]}]`,
		},
	} {
		for _, request := range requests {
			if _, err := dialect.bound([]byte(`{"model":"m",` + request + `}`)); err == nil {
				t.Errorf("%s takes %s", dialect.Name, request)
			}
		}
	}
}

func TestTheProviderIsSentTheCapThatIsHeld(t *testing.T) {
	for _, c := range []struct {
		dialect       *Dialect
		request, sent string
		output        int64
	}{
		{OpenAI, `"max_tokens":null`, `{"max_completion_tokens":4096,"model":"m"}`, DefaultCap},
		{OpenAI, `"max_tokens":50,"max_completion_tokens":7,"n":3`, `{"max_completion_tokens":7,"max_tokens":50,"model":"m","n":3}`, 150},
		{OpenAI, `"max_tokens":5,"stream":true,"stream_options":{"include_usage":false}`, `{"max_tokens":5,"model":"m","stream":true,"stream_options":{"include_usage":true}}`, 5},
		{Responses, `"store":true`, `{"max_output_tokens":4096,"model":"m","store":false}`, DefaultCap},
		{Responses, `"max_output_tokens":50`, `{"max_output_tokens":50,"model":"m","store":false}`, 50},
		{ResponsesCount, `"input":"a"`, `{"input":"a","model":"m"}`, 0},
		{Anthropic, `"max_tokens":0`, `{"max_tokens":0,"model":"m"}`, 0},
		{Anthropic, `"stream":true`, `{"max_tokens":4096,"model":"m","stream":true}`, DefaultCap},
	} {
		b, err := c.dialect.bound([]byte(`{"model":"m",` + c.request + `}`))
		if err != nil || string(b.body) != c.sent || b.output != c.output || b.input < int64(len(c.sent)) {
			t.Errorf("%s: sends %s, and holds %d + %d: %v", c.request, b.body, b.input, b.output, err)
		}
	}
}

func TestTheBoundCoversTextThatGrowsWhenNormalized(t *testing.T) {
	const normalized = 33 // bytes, for the one character
	b, err := Anthropic.bound([]byte(`{"model":"m","system":"` + strings.Repeat(`\ufdfa`, 100) + `"}`))
	if err != nil || b.input < 100*normalized {
		t.Errorf("the bound is %d: %v", b.input, err)
	}
}

func TestUsageCountsOnlyOnceItIsFinal(t *testing.T) {
	const (
		start = `{"type":"message_start","message":{"usage":{"input_tokens":5,"cache_read_input_tokens":20,"cache_creation_input_tokens":100,"output_tokens":1}}}`
		delta = `{"type":"message_delta","delta":{"stop_reason":"end_turn"},"usage":{"input_tokens":null,"output_tokens":7}}`
		soFar = `{"choices":[{}],"usage":{"prompt_tokens":5,"completion_tokens":1}}`
	)
	for _, c := range []struct {
		dialect *Dialect
		events  []string
		tokens  int64 // or 0 if unknown
	}{
		{Anthropic, []string{start, delta}, 132},
		{Anthropic, []string{start}, 0},
		{Anthropic, []string{start, `{"type":"message_stop"}`}, 0},
		{OpenAI, []string{soFar}, 0},
		{OpenAI, []string{soFar, "[DONE]"}, 6},
		{OpenAI, []string{`{"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":1,"total_tokens":9}}`}, 9},
		{OpenAI, []string{`{"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":-5}}`}, 0},
		{OpenAI, []string{`{"choices":[{"delta":{"content":"\"prompt_tokens\""}}]}`, "[DONE]"}, 0},
	} {
		m := c.dialect.newMeter(bounded{})
		for _, event := range c.events {
			m.event(dataOf([]byte("event: e\r\ndata: " + event + "\r\n\r\n")))
		}
		if o := m.reading().price(0); o.tokens != c.tokens || (o.name == unknown) != (c.tokens == 0) {
			t.Errorf("%v: %v, want %d", c.events, o, c.tokens)
		}
	}
}

func TestAKeyTravelsOnlyOverTLSOrLoopback(t *testing.T) {
	for url, allowed := range map[string]bool{
		"https://api.openai.com/v1": true, "http://127.0.0.1:9/v1": true, "http://[::1]:9": true, "http://localhost:9": true,
		"http://api.openai.com/v1": false, "http://127.0.0.1.example.com": false, "api.openai.com": false,
	} {
		if _, err := NewProvider(url, "key"); (err == nil) != allowed {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestAnAnswerWithProbabilitiesCountsItsMemory(t *testing.T) {
	b, err := OpenAI.bound([]byte(`{"model":"m","max_tokens":10000,"logprobs":true,"top_logprobs":20}`))
	if err != nil || b.memoryBytes() < 10_000*20*50 {
		t.Errorf("200,000 probabilities count as %d bytes: %v", b.memoryBytes(), err)
	}
}

// These have every name that the SDKs' types give to a message of text and tools, and the nulls that an echoed answer has.
func TestWhatTheSDKsSendIsPassed(t *testing.T) {
	const cached = `"cache_control":{"type":"ephemeral"}`
	for dialect, request := range map[*Dialect]string{
		OpenAI: `"stream":true,"prompt_cache_options":{"mode":"explicit"},"tools":[{"type":"function","function":{"name":"f","strict":true,"parameters":{}}}],"messages":[
			{"role":"developer","name":"n","content":[{"type":"text","text":"a","prompt_cache_breakpoint":{"mode":"explicit"}}]},
			{"role":"assistant","content":null,"refusal":null,"annotations":[],"audio":null,"function_call":null,"parsed":{"a":1},
				"tool_calls":[{"id":"c","type":"function","function":{"name":"f","arguments":"{}","parsed_arguments":{}}}]},
			{"role":"tool","tool_call_id":"c","content":[{"type":"text","text":"done"}]}]`,
		Responses: `"instructions":"a","background":false,"previous_response_id":null,"include":["reasoning.encrypted_content"],"tool_choice":{"type":"function","name":"f"},
			"reasoning":{"effort":"low","summary":null},"text":{"format":{"type":"json_object"}},"tools":[{"type":"function","name":"f","strict":true,"parameters":{}}],"input":[
			{"role":"user","content":[{"type":"input_text","text":"a"}]},
			{"type":"reasoning","id":"r","summary":[{"type":"summary_text","text":"a"}],"encrypted_content":"e","status":null},
			{"type":"message","id":"m","role":"assistant","phase":"commentary","status":"completed","content":[{"type":"output_text","text":"a","annotations":[],"logprobs":[]}]},
			{"type":"function_call","call_id":"c","name":"f","arguments":""},{"type":"function_call_output","call_id":"c","output":""},
			{"type":"custom_tool_call","call_id":"d","name":"g","input":"a"},{"type":"custom_tool_call_output","call_id":"d","output":[{"type":"input_text","text":"a"}]}]`,
		AnthropicCount: `"context_management":{"edits":[{"type":"clear_tool_uses_20250919"}]},"messages":[{"role":"user","content":[
			{"type":"search_result","source":"s","title":"t","content":[{"type":"text","text":"a"}]},
			{"type":"tool_result","content":[{"type":"search_result","source":"s"},{"type":"document","source":{"type":"text","media_type":"text/plain","data":"a"}}]}]}]`,
		Anthropic: `"stream":true,"diagnostics":{"previous_message_id":null},"system":[{"type":"text","text":"a",` + cached + `}],"tools":[{"name":"f","input_schema":{},` + cached + `}],"messages":[
			{"role":"user","content":[{"type":"document","title":"t","context":"c","citations":{"enabled":false},"source":{"type":"text","media_type":"text/plain","data":"a"}}]},
			{"role":"assistant","content":[{"type":"thinking","thinking":"a","signature":"s"},{"type":"redacted_thinking","data":"d"},
				{"type":"text","text":"a","citations":null,"parsed_output":null},
				{"type":"tool_use","id":"c","name":"f","input":{},"caller":{"type":"direct"},"toolset_name":"t"}]},
			{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","is_error":false,"status":"s","toolset_name":"t",` + cached + `,
				"content":[{"type":"text","text":"done"}]}]}]`,
	} {
		if _, err := dialect.bound([]byte(`{"model":"m",` + request + `}`)); err != nil {
			t.Errorf("%s: %v", dialect.Name, err)
		}
	}
}

func TestARequestHasOnlySoManyFields(t *testing.T) {
	for messages, passes := range map[int]bool{maxNames/2 - 1: true, maxNames / 2: false} {
		body := `{"model":"m","messages":[` + strings.TrimSuffix(strings.Repeat(`{"role":"user","content":"a"},`, messages), ",") + `]}`
		if _, err := OpenAI.bound([]byte(body)); (err == nil) != passes {
			t.Errorf("%d messages: %v", messages, err)
		}
	}
}

func TestToolsAndSettingsThatTheRequestsLengthBoundsArePassed(t *testing.T) {
	for dialect, requests := range map[*Dialect][]string{
		Responses: {
			`"tools":[{"type":"function","name":"f","async":true},{"type":"namespace","name":"n","tools":[{"type":"function","name":"g"}]}]`,
			`"input":[{"type":"function_call","arguments":"{}","async":false},{"type":"configuration_update","reasoning":{"effort":"low"}}]`,
		},
		Anthropic: {`"speed":"standard"`, `"messages":[{"role":"system","content":"Be brief.","clear_at":"next_user_message"}]`},
	} {
		for _, request := range requests {
			if _, err := dialect.bound([]byte(`{"model":"m",` + request + `}`)); err != nil {
				t.Errorf("%s: %v", request, err)
			}
		}
	}
}

func TestARefusalCostsWhatAnthropicBillsForIt(t *testing.T) {
	for _, c := range []struct {
		category       string
		output, tokens int64
	}{{`null`, 0, 0}, {`"general_harms"`, 0, 0}, {`"bio"`, 0, 9}, {`"cyber"`, 2, 11}} {
		stop := `"stop_reason":"refusal","stop_details":{"type":"refusal","category":` + c.category + `}`
		usage := fmt.Sprintf(`"usage":{"input_tokens":9,"output_tokens":%d}`, c.output)
		var whole, streamed anthropicMeter
		whole.whole([]byte(`{"content":[],` + stop + `,` + usage + `}`))
		streamed.event([]byte(`{"type":"message_delta","delta":{` + stop + `},` + usage + `}`))
		if a, b := whole.reading().price(99), streamed.reading().price(99); a.tokens != c.tokens || b != a {
			t.Errorf("%+v costs %v whole, and %v streamed", c, a, b)
		}
	}
}
