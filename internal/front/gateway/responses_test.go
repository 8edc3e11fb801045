package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

func TestAResponseWithNoBoundIsRefusedAndSoIsItsCount(t *testing.T) {
	for _, request := range []string{
		`"previous_response_id":"r"`, `"conversation":"c"`, `"prompt":{"id":"p"}`, `"background":true`, `"context_management":[{"type":"compaction"}]`,
		`"input":[{"type":"item_reference","id":"m"}]`, `"input":[{"id":"m"}]`, `"input":[{"type":"message","role":"user","id":"m","content":null}]`,
		`"input":[{"type":"function_call","id":"f"}]`, `"input":[{"type":"custom_tool_call","id":"f"}]`, `"input":[{"type":"function_call_output","id":"f"}]`,
		`"input":[{"type":"reasoning","id":"r","summary":[]}]`, `"input":[{"type":"compaction","encrypted_content":"e"}]`, `"input":[{"type":"web_search_call"}]`,
		`"input":[{"role":"user","content":[{"type":"input_image"}]}]`, `"input":[{"role":"user","content":[{"type":"input_file"}]}]`,
		`"input":[{"role":"user","content":[{"type":"input_text","file_id":"f"}]}]`, `"input":[{"role":"user","content":{"type":"input_file"}}]`,
		`"input":[{"role":"user","content":"a","Content":[{"type":"input_file"}]}]`, `"input":{"id":"m"}`, `"input":["m"]`, `"input":[null]`,
		`"input":[{"type":"function_call_output","output":[{"type":"input_image"}]}]`, `"instructions":[{"id":"m"}]`,
		`"tools":[{"type":"web_search"}]`, `"tools":[{"type":"function"},{"type":"mcp"}]`, `"tools":[{"type":"function","Type":"mcp"}]`,
		`"tool_choice":{"type":"file_search"}`, `"tool_choice":"web_search"`, `"tool_choice":{"type":"allowed_tools","tools":[{"type":"mcp"}]}`,
		`"reasoning":{"mode":"pro"}`, `"reasoning":{"Mode":"pro"}`, `"include":["file_search_call.results"]`,
	} {
		for _, dialect := range []*Dialect{Responses, ResponsesCount} {
			if _, err := dialect.bound([]byte(`{"model":"m",` + request + `}`)); !problem.Has(err, problem.BadRequest) {
				t.Errorf("%s with %s: %v", dialect.Route, request, err)
			}
		}
	}
}

func TestAResponseIsChargedItsLastUsageOrElseInFull(t *testing.T) {
	const (
		inFull  = -1
		usage   = `"usage":{"input_tokens":30,"input_tokens_details":{"cached_tokens":20},"output_tokens":7,"output_tokens_details":{"reasoning_tokens":5}}`
		created = `{"type":"response.created","response":{"status":"in_progress",` + usage + `}}`
		limited = `{"type":"error","code":"rate_limit_exceeded","message":"Slow down"}`
	)
	ended := func(how, rest string) string {
		return events(created, fmt.Sprintf(`{"type":"response.%s","response":{"status":%[1]q,%s}}`, how, rest))
	}
	atDesk(t, func(t *testing.T, d *desk) {
		for answer, charge := range map[string]int64{
			`{"status":"completed",` + usage + `}`: 37, `{"status":"queued",` + usage + `}`: inFull, `{"status":"completed"}`: inFull,
			`{"usage":{"input_tokens":30,"output_tokens":-7}}`: inFull, `{"usage":{"input_tokens":30,"output_tokens":7,"total_tokens":50}}`: 50,
			ended("completed", usage): 37, ended("incomplete", usage): 37, ended("failed", usage): 37, ended("failed", `"usage":null`): inFull,
			events(created): inFull, events(created, limited): 0, events(limited): 0,
			events(created, `{"type":"response.output_item.added","item":{"type":"reasoning"}}`, limited): inFull,
		} {
			d.answer = answer
			told := d.call(Responses, `{"model":"m","max_output_tokens":1000}`).Body.String()
			if charge == inFull {
				charge = d.held
			}
			if d.charged != charge || !strings.HasPrefix(told, answer) {
				t.Errorf("%s: charged %d of %d, and told %s", answer, d.charged, d.held, told)
			}
		}
		const thinking = `"usage":{"input_tokens":4,"output_tokens":4096,"output_tokens_details":{"reasoning_tokens":4096}}`
		for _, d.answer = range []string{`{` + thinking + `}`, ended("incomplete", thinking)} {
			if told := d.call(Responses, `{"model":"m"}`).Body.String(); !strings.Contains(told, "larger max_output_tokens") || d.charged != 4100 {
				t.Errorf("charged %d, and told %s", d.charged, told)
			}
		}
	})
}

func TestReplayedReasoningIsHeldAtItsHiddenLength(t *testing.T) {
	const reasoning = `{"type":"reasoning","encrypted_content":%q}`
	atDesk(t, func(t *testing.T, d *desk) {
		d.answer = events(fmt.Sprintf(`{"type":"response.output_item.done","item":`+reasoning+`}`, "early"),
			fmt.Sprintf(`{"type":"response.completed","response":{"output":[`+reasoning+`],"usage":{"input_tokens":1,"output_tokens":9000}}}`, "late"))
		d.call(Responses, `{"model":"m"}`)
		for seal, hidden := range map[string]int64{"early": 9000, "late": 9000, "another's": longestOutput} {
			request := fmt.Sprintf(`{"input":[`+reasoning+`],"max_output_tokens":1,"model":"m","store":false}`, seal)
			if d.call(Responses, request); d.held != int64(len(request))+framingTokens+hidden+1 {
				t.Errorf("%s holds %d, want %d for what is hidden", request, d.held, hidden)
			}
		}
	})
}

func TestAProModelNeedsTheOperatorsWord(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		provider := d.providers["openai"]
		for _, provider.models = range [][]string{nil, {"gpt-5-pro"}} {
			d.providers["openai"] = provider
			if told := d.call(Responses, `{"model":"gpt-5-pro"}`).Body; (d.held > 0) != (provider.models != nil) {
				t.Errorf("with the list %v it holds %d: %s", provider.models, d.held, told)
			}
		}
	})
}

func TestCountsHoldNothingAndHaveARate(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		d.answer = `{"input_tokens":9}`
		counts := func() bool { return d.call(AnthropicCount, `{"model":"m"}`).Body.String() == d.answer }
		for i := range countsAtOnce + 1 {
			if counted := counts(); counted != (i < countsAtOnce) {
				t.Fatalf("count %d is answered: %t", i, counted)
			}
		}
		time.Sleep(time.Second)
		if !counts() || d.held != 0 || d.memory.Used() != 0 {
			t.Errorf("a second later there is no count, or %d tokens and %d bytes are held", d.held, d.memory.Used())
		}
		d.status, d.answer = 401, "the key ke*** is wrong"
		if told := d.call(ResponsesCount, `{"model":"m"}`).Body.String(); !strings.Contains(told, "tell the operator") || strings.Contains(told, "***") {
			t.Error(told)
		}
	})
}
