package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

const edits = "POST /v1/docs/contract/edits"

func withPatches(patches string) string {
	return `{"id":"a:1","base":"v1","patches":[` + patches + `]}`
}
func withField(field string) string { return `{"base":"v1","patches":[{"at":0}],` + field + `}` }

var badEdits = map[string]string{
	"empty":              ``,
	"not JSON":           `hello`,
	"an array":           `[]`,
	"null":               `null`,
	"cut short":          `{"id":"a:1","base":"v1","patches":[{"at":0}`,
	"trailing garbage":   withPatches(`{"at":0}`) + `x`,
	"two objects":        withPatches(`{"at":0}`) + `{}`,
	"trailing comma":     withPatches(`{"at":0},`),
	"a slice":            withPatches(`{"at":0,"delete":1,"slice":{"text":"a"}}`),
	"byte order mark":    "\ufeff" + withPatches(`{"at":0}`),
	"nested too deep":    withField(`"id":"a:1","x":` + strings.Repeat("[", 20000) + strings.Repeat("]", 20000)),
	"repeated name":      withField(`"id":"a:1","id":"a:2"`),
	"no id":              withField(`"x":1`),
	"id in capitals":     withField(`"ID":"a:1"`),
	"empty id":           withField(`"id":""`),
	"long id":            withField(`"id":"` + strings.Repeat("a", 129) + `"`),
	"id with a newline":  withField(`"id":"a\n"`),
	"id with DEL":        withField(`"id":"a\u007f"`),
	"id not ASCII":       withField(`"id":"é"`),
	"id a number":        withField(`"id":7`),
	"negative tokens":    withField(`"id":"a:1","tokens":-1`),
	"fractional tokens":  withField(`"id":"a:1","tokens":1.5`),
	"tokens in quotes":   withField(`"id":"a:1","tokens":"5"`),
	"tokens too many":    withField(`"id":"a:1","tokens":9223372036854775807`),
	"tokens overflow":    withField(`"id":"a:1","tokens":18446744073709551617`),
	"author of controls": withField(`"id":"a:1","author":"a\u001b[2J"`),
	"bad UTF-8 unknown":  withField(`"id":"a:1","x":"` + "\xff" + `"`),
	"no base":            `{"id":"a:1","patches":[{"at":0}]}`,
	"forged base":        `{"id":"a:1","base":"zzz","patches":[{"at":0}]}`,
	"no patches":         `{"id":"a:1","base":"v1"}`,
	"null patches":       `{"id":"a:1","base":"v1","patches":null}`,
	"empty patches":      withPatches(``),
	"null patch":         withPatches(`null`),
	"no at":              withPatches(`{"insert":"x"}`),
	"null at":            withPatches(`{"at":null}`),
	"negative at":        withPatches(`{"at":-1}`),
	"fractional at":      withPatches(`{"at":0.5}`),
	"at overflows":       withPatches(`{"at":1e400}`),
	"negative delete":    withPatches(`{"at":3,"delete":-1}`),
	"insert a number":    withPatches(`{"at":0,"insert":1}`),
	"bad UTF-8":          withPatches(`{"at":0,"insert":"` + "\xc3\x28" + `"}`),
	"encoded surrogate":  withPatches(`{"at":0,"insert":"` + "\xed\xa0\x80" + `"}`),
	"lone high half":     withPatches(`{"at":0,"insert":"\ud83d"}`),
	"lone low half":      withPatches(`{"at":0,"insert":"a\ude00b"}`),
	"halves reversed":    withPatches(`{"at":0,"insert":"\ude00\ud83d"}`),
	"raw newline":        withPatches("{\"at\":0,\"insert\":\"\n\"}"),
	"unsorted":           withPatches(`{"at":5},{"at":4}`),
	"overlapping":        withPatches(`{"at":0,"delete":3},{"at":2,"delete":1}`),
	"insert in a delete": withPatches(`{"at":0,"delete":3},{"at":2,"insert":"x"}`),
	"two deletes at one": withPatches(`{"at":0,"delete":1},{"at":0},{"at":0,"delete":1}`),
	"overlap that wraps": withPatches(`{"at":1,"delete":9223372036854775807},{"at":2}`),
}

func TestBadEditsChangeNothing(t *testing.T) {
	r := newRig(t, Options{})
	for name, body := range badEdits {
		if a := r.do(edits, body); a.StatusCode != 400 || a.code != "bad_request" {
			t.Errorf("%s: %d %s", name, a.StatusCode, a.body)
		}
	}
	r.want("GET /v1/docs/contract", "", 200, `"version":"v1"`)
}

func TestBadRequests(t *testing.T) {
	const doc = "/v1/docs/contract"
	r := newRig(t, Options{})
	for _, c := range []struct {
		request, body string
		status        int
		code          string
	}{
		{edits, withPatches(`{"at":9999}`), 422, "out_of_range"},
		{edits, withPatches(`{"at":9223372036854775807,"delete":9223372036854775807}`), 422, "out_of_range"},
		{edits, withField(`"id":"seed"`), 409, "id_reused"},
		{edits, withField(`"id":"a:1","tokens":2000000`), 429, "no_headroom"},
		{edits, `{"id":"a:1","base":"v9","patches":[{"at":0}]}`, 503, "behind"},
		{"POST /v1/docs/other/edits", withPatches(`{"at":0}`), 404, "no_such_document"},
		{"PUT /v1/docs/Contract", "", 400, "bad_request"},
		{"PUT /v1/docs/-a", "", 400, "bad_request"},
		{"PUT /v1/docs/a%2Fb", "", 400, "bad_request"},
		{"PUT /v1/docs/a%0A", "", 400, "bad_request"},
		{"PUT /v1/docs/" + strings.Repeat("a", 129), "", 400, "bad_request"},
		{"GET " + doc + "~v~draft", "", 400, "bad_request"},
		{"GET /v1/docs/~revocations", "", 400, "bad_request"},
		{"GET " + doc + "?from=-1", "", 400, "bad_request"},
		{"GET " + doc + "?from=x", "", 400, "bad_request"},
		{"GET " + doc + "?from=5&to=4", "", 400, "bad_request"},
		{"GET " + doc + "?fresh=maybe", "", 400, "bad_request"},
		{"GET " + doc + "?at=", "", 400, "bad_request"},
		{"GET " + doc + "?at=%zz", "", 400, "bad_request"},
		{"GET /v1/docs/other/watch", "", 404, "no_such_document"},
		{"GET /v1/docs?limit=0", "", 400, "bad_request"},
		{"GET " + doc + "/search", "", 400, "bad_request"},
		{"GET " + doc + "/search?q=%ff", "", 400, "bad_request"},
		{"GET " + doc + "/search?q=a&context=1001", "", 400, "bad_request"},
		{"GET " + doc + "/outline?depth=0", "", 400, "bad_request"},
		{"POST " + doc + "/replace", `{"id":"a:1","old":"Term","new":"x"}`, 400, "bad_request"},
		{"POST " + doc + "/replace", `{"id":"a:1","base":"v1","old":"","new":"x"}`, 400, "bad_request"},
		{"POST " + doc + "/replace", `{"id":"a:1","base":"v1","old":"Term"}`, 400, "bad_request"},
		{"POST " + doc + "/replace", `{"id":"a:1","base":"v1","old":"Term","new":"\ud800"}`, 400, "bad_request"},
		{"POST " + doc + "/replace", `{"id":"a:1","base":"v1","old":"Term","new":"","from":-1}`, 400, "bad_request"},
		{"POST " + doc + "/replace", `{"id":"a:1","base":"v1","old":"Tern","new":""}`, 422, "no_match"},
		{"POST " + doc + "/replace", `{"id":"a:1","base":"v1","old":"may","new":""}`, 422, "ambiguous"},
		{"POST " + doc + "/reservations", `{"id":"a:1","tokens":0}`, 400, "bad_request"},
		{"POST " + doc + "/reservations", `{"id":"a:1","tokens":1,"ttl_ms":600001}`, 400, "bad_request"},
		{"POST " + doc + "/cursors", `{"id":"a\nb"}`, 400, "bad_request"},
		{"POST " + doc + "/cursors", `{"id":"a","name":"` + strings.Repeat("a", 20000) + `"}`, 413, "too_large"},
		{"PUT " + doc + "/versions/Draft", `{"version":"v1"}`, 400, "bad_request"},
		{"PUT " + doc + "/versions/draft", `{}`, 400, "bad_request"},
		{"GET " + doc + "/versions/draft", "", 404, "no_such_version"},
		{"GET " + doc + "/redline", "", 400, "bad_request"},
		{"GET " + doc + "/redline?from=@draft", "", 404, "no_such_version"},
		{"GET /v1/pool?day=today", "", 400, "bad_request"},
		{"GET /v1/pool/charges?day=0001-01-01T00:00:00Z", "", 400, "bad_request"},
		{"PUT /v1/pool/limit", `{}`, 400, "bad_request"},
		{"PUT /v1/pool/limit", `{"limit":-1}`, 400, "bad_request"},
		{"POST /v1/admin/retire", `{}`, 400, "bad_request"},
		{"GET /v1/nothing", "", 404, "not_found"},
		{"GET /v1/docs/", "", 404, "not_found"},
		{"POST /nothing", "x", 404, "not_found"},
		{"PATCH " + doc, "", 405, "method_not_allowed"},
		{"GET " + doc + "/edits", "", 405, "method_not_allowed"},
		{"BREW /healthz", "", 405, "method_not_allowed"},
	} {
		a := r.do(c.request, c.body)
		if a.StatusCode != c.status || a.code != c.code {
			t.Errorf("%s %.100s: got %d %s, want %d %s", c.request, c.body, a.StatusCode, a.body, c.status, c.code)
		}
		if header := map[int]string{405: "Allow", 429: "Retry-After"}[c.status]; header != "" && a.Header.Get(header) == "" {
			t.Errorf("%s: no %s", c.request, header)
		}
	}
	r.want("GET "+doc, "", 200, `"version":"v1"`)
}

func editOfSize(id string, size int) string {
	frame := `{"id":"` + id + `","base":"v1","patches":[{"at":0,"insert":"%s"}]}`
	return fmt.Sprintf(frame, strings.Repeat("x", size-len(frame)+2))
}

func TestSizeLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	for size, status := range map[int]int{smallBody: 200, smallBody + 1: 200, maxEditBody: 200, maxEditBody + 1: 413} {
		body := editOfSize(fmt.Sprint(size), size)
		declared, chunked := strings.NewReader(body), io.MultiReader(strings.NewReader(body))
		for _, body := range []io.Reader{declared, chunked} {
			if a := r.finish(edits, r.open(edits, body)); a.StatusCode != status {
				t.Errorf("%d bytes from a %T: %d %s", size, body, a.StatusCode, a.body)
			}
		}
	}
	r.eventually("the whole budget is back", func() bool { return r.server.bodies.Used() == 0 })
}

// stall sends the start of an edit, and no more.
func (r *rig) stall(declared, sent int) *bufio.Reader {
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", edits, declared, strings.Repeat(" ", sent))
	return bufio.NewReader(conn)
}

func TestSlowClientsAreBoundedAndAnswered(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	const room = 1 << 20
	r.server.bodies = memory.NewPool(room)
	silent, hog := r.stall(maxEditBody, 1), r.stall(maxEditBody, room/2)
	r.eventually("the hog holds the budget", func() bool { return r.server.bodies.Used() == room })

	if a := r.do(edits, editOfSize("large", room/2)); a.code != "overloaded" {
		t.Errorf("a large edit with no room: %d %s", a.StatusCode, a.body)
	}
	r.want(edits, editOfSize("small", 200), 200)
	for _, conn := range []*bufio.Reader{silent, hog} {
		response, err := http.ReadResponse(conn, nil)
		if err != nil {
			t.Fatal(err)
		}
		if a := r.finish(edits, response); a.code != "overloaded" || !strings.Contains(a.body, "did not arrive") {
			t.Errorf("a stalled body: %d %s", a.StatusCode, a.body)
		}
	}
	if a := r.do(edits, editOfSize("large", room/2)); a.StatusCode != 200 {
		t.Errorf("a large edit with room again: %d %s", a.StatusCode, a.body)
	}
}
