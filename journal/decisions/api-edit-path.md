# The edit's way through HTTP

Status: partly replaced: its fixed memory for bodies, by [a share of the budget](containment.md).

**Problem.** At 50,000 edits/s every microsecond in the handler is 5% of a core, and the contract wants strictness that `encoding/json`
cannot give: it turns bad UTF-8 and lone surrogates into U+FFFD without a word, which would store text that nobody sent, and it matches `"ID"` to `id`.

All figures are from a busy shared machine (load average 6 to 110 on 32 cores): `go test ./internal/front/api -bench Edit`, a 160-byte agent's edit.

| parser | µs | allocations | strict |
| --- | --- | --- | --- |
| `encoding/json` | 3.2-3.4 | 12 | no |
| `go-json-experiment/json` (the future `json/v2`), by reflection | 0.99-1.27 | 2 | yes, but a missing `at` reads as 0 unless it is a pointer |
| the same library's tokenizer, walked by hand (`parse.go`) | 0.92-1.03 | 4 | yes |

We use the third for edits and the second for every other body. **A wrong guess:** we expected the hand-written walk to be several times faster than
reflection. It is faster by 0.3 µs at most, and in some runs by nothing; the gain came from the library. It is the first thing to delete if this package must shrink.
`FuzzParseEdit` holds the two to the same answer for any bytes. We did not write our own tokenizer: it could save under 1 µs, at the least trusted boundary that we have.

The whole handler (routing, browser check, body, parse, rules, answer) takes **2.2-2.5 µs and 6 allocations**, and 2.8 µs with a credential, whose signature is checked only once.
That is an eighth of a core at 50,000 edits/s. `net/http` and TLS are not in that figure.

The design suggested `huma` for OpenAPI. We did not try it: it would put its own decoding on this path. One table of routes feeds the mux, the guard and `/openapi.json`,
whose schemas come from the handlers' own types. A test calls every route and holds its real answer to its schema, which covers the three answers that are written by hand.

## Memory and slow clients

- A body up to 16 KB uses a pooled buffer and waits for nothing. Larger ones share a budget of 256 MB (later 128: [speed-overload.md](speed-overload.md)), and get 503 when it is gone.
- The budget is taken as bytes arrive, growing fourfold, not by `Content-Length`. Otherwise 16 silent connections would block every paste. The price is that two large bodies may refuse each other half-way.
- Each 256 KB has 4 s to arrive. One fixed deadline would have refused a 16 MiB paste on any link under 34 Mbit/s.
- A body that is too large is read and dropped before the 413, because many clients look at no answer until they have sent everything.
- On real nodes, of 24 pastes of 16 MB at once, 16 were acknowledged and 8 shed, all within 2.2 s. The node's resident memory was 1.56 GB just after: **the budget bounds
  requests in flight, not the copies that logs, links and documents make of them.**
- The contract does not bound an edit's patches, so we do not. 500,000 inserts spread over the contract took 1.9 s to acknowledge, and 1.7 million empty patches 0.7 s.

## Readings of the contract

- `{"at":5,"delete":3}` followed by `{"at":5,"insert":"x"}` is accepted: an insert has no width, and "patches with the same `at` insert in the order given".
- `1.0` and `1e2` are refused as offsets, as is a repeated name. `null` means absent. An empty `since`, `after` or `day` means absent too, but an empty `at` is an error.
- A credential over its rate gets 503 `overloaded`, since 429 is "used for nothing else".
- A full read writes `staleness_ms` after the text, and adds the time that the text took to send.

**Found by reading, not by a test:** the node gives each edit its full wait whatever the context says, so a replace that first waited for its base could pass 5 s. Such handlers now share one deadline.
