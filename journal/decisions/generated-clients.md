# Generated files, and when they are written

Status: stands.

**The problem.** The README was in 79 of the 252 commits of 0.3.1, for its table of known issues. `routes.go` and `web/dist` were in most of the rest that touched the API or the page. Each merge of two branches conflicted there. A new route also needed its types written by hand in Go and in TypeScript.

**The decision.** A file that many changes would touch is either split, or derived and written once on `main` by `make generated`. A test fails while a derived file is out of date.

| derived | from |
| --- | --- |
| `docs/known-issues/README.md` | one file for each bug |
| `docs/openapi.json` | the routes, now a file for each feature, and their Go types |
| `docs/reference.md`, `client/rest`, `web/src/api/rest.ts`, Python's `api.py` | that OpenAPI file |
| `web/dist` | `web/src` |

`web/dist` stays committed, since the program must build with Go alone.

## Options for the generator

| option | verdict |
| --- | --- |
| A published generator for each language | Not tried. That is three tools and three styles to keep, in three ecosystems, for schemas that use only objects, lists, maps and four basic types. The usual one for TypeScript is built on the compiler's JavaScript API. |
| **Extend the one that Python had** | Chosen. It is about 70 lines for each language, and needs only Go. |
| Generate the calls too | Not for Go and TypeScript. A call's worth is in its retries, its IDs and its `If-Match`, which differ by route. Python still generates those that may be sent again just as they are. |

The description had lost two facts that Go needs. It now says `int64` where a number may be large, and `x-zero-counts` where `0` or `false` differs from an absent field.

## What an independent check found

It added a route with awkward types to a copy, and called it with the generated types from all three languages. It also passed 618 answers of a `dev` cluster with twelve Word files, of 52 types, through the Go types and back.

| found | now |
| --- | --- |
| A struct in a map lost its name, and its lists could be `null`. The printout and the tables had this already. | It is a reference, like any other. |
| Python had `dict[str, Any]` for every map and every object without a name. | Both have their fields. |
| Bytes were a list of numbers, where the server sends base64. An optional unnamed object could not be sent as `{}` from Go. | Mended. |
| A field such as `2fa` or `vat-id`, or a description with a line end or `*/`, gave source that did not compile. | Mended. |
| A type named `Calls` would have clashed with Python's class. | Generating stops, and says where to rename it, as for two types of one name. |
| The description lacked the 201 of a turn and of its reply, and that a batch's `tokens: 0` counts. | Added. |

No value was lost, and an empty list stays apart from an absent one. Some optional fields of the status, the audit log and a batch's results arrive as `0` or `false`, and Go leaves them out when it writes them again. Absent means the same there.
A type that holds itself, or has its own encoding, still needs a row in `schemas.go`, as `HeldSlice` has.

## The names that programs use stay

**TypeScript.** 38 interfaces are now the generated ones, or narrow them, such as a state to its union. That took out 242 lines. Lists in answers have lost a `| null` that no node sends.
The compiler compared each with its type in 0.3.1, both ways. Reading is unaffected. Only making up one of six answers, as a stand-in does, can need `[]` or another field.
Real enums in the description lost: a client that someone generates from it would then refuse a state that a later release adds.

**Go.** Ten types are aliases, which took out 37 lines. For that the generated fields keep the server's order, since a literal without names depends on it. The MCP tools' schemas are the same, byte for byte.
The others stay, since each has fewer fields, a day as a string, an embedded struct, a named string, or tags for MCP. `client/described_test.go` holds each of their fields to the description, and fails for a new type that it does not cover.

Still written by hand, and not compared: a watch's events, which the description lacks, and the page's own shapes for the structure, spend and access.

`docs/api.md` no longer lists the routes. A new route still needs a row in `docs/bounds.md`, since only its author knows its bounds.
What a program may rely on at one route is in `internal/front/api/particulars.go`, and so in the description and the reference. The API's page keeps the rules that routes share.
