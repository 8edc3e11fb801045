# Generated files, and when they are written

Status: stands.

**The problem.** The README was in 79 of the 252 commits of 0.3.1, for its table of known issues. `routes.go` and `web/dist` were in most of the rest that touched the API or the page. Each merge of two branches conflicted there. A new route also needed its types written by hand in Go and in TypeScript.

**The decision.** A file that many changes would touch is either split, or derived and written once on `main` by `make generated`. A test fails while a derived file is out of date.

| derived | from |
| --- | --- |
| `docs/known-issues/README.md` | one file for each bug |
| `docs/openapi.json` | the routes, now a file for each feature, and their Go types |
| `docs/reference.md`, `client/rest`, `web/src/client/rest.ts`, Python's `api.py` | that OpenAPI file |
| `web/dist` | `web/src` |

`web/dist` stays committed, since the program must build with Go alone.

## Options for the generator

| option | verdict |
| --- | --- |
| A published generator for each language | Not tried. That is three tools and three styles to keep, in three ecosystems, for schemas that use only objects, lists, maps and four basic types. The usual one for TypeScript is built on the compiler's JavaScript API. |
| **Extend the one that Python had** | Chosen. It is about 70 lines for each language, and needs only Go. |
| Generate the calls too | Not for Go and TypeScript. A call's worth is in its retries, its IDs and its `If-Match`, which differ by route. Python still generates those that may be sent again just as they are. |

The description had lost two facts that Go needs. It now says `int64` where a number may be large, and `x-zero-counts` where `0` or `false` differs from an absent field.

**The names that programs use stay.** A hand-written type whose fields were just the generated ones is now an alias. One with other field types, such as a day as a string or a union of states, stays as it is, since changing it would break programs.
