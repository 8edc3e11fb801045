# The Python client

Status: stands.

## The problem

Agents are mostly written in Python. Their authors had to number edits, retry and fail over by hand, and a retry under a new ID doubles an edit.
`/openapi.json` spelled out every schema in place, so a generator had no names for types. Nobody had tried the providers' Python SDKs.

## What is generated

| option | |
| --- | --- |
| Write it all by hand, as the Go client is | A third copy of every type, which nothing holds to the server. |
| A general generator, for all routes | Not tried. It would also offer the settings, which are not safe to repeat without their two headers. |
| **Types and 21 calls, by a short generator of our own** | Chosen. Each call hands its fields to one method, which adds the ID and retries. A test of the API fails if the file is out of date. |

Answers are `TypedDict`s. They need no library and no conversion, and a field that a newer server adds does no harm.
The generator is in Go, so that whoever changes a route needs no Python. Its result is committed, so that `pip install` needs no Go.
A schema has its Go type's name. Prefixing the package would have avoided the clashes, such as three types named `Patch`, but would rename a public type whenever we move code.

## Reading one's own writes

The Go client remembers which node has its writes, and asks for a fresh read only when it must. That takes about 75 lines and a lock.
Here every read is fresh unless it names a version. That takes two lines, and also moves a reader off a site that is cut off. It costs a round trip, which is little beside a model call.

Milliseconds at the first site of `quillmesh dev`, whose nearest neighbour is 80 ms away and back; the median and worst of 15, on three shared cores:

| | a Word file of 5,000 characters | the 3 MB contract |
| --- | --- | --- |
| `search` | 84, 85 | 85, 86 |
| `search`, with `fresh=False` | 3, 7 | 4, 4 |
| `read_clause`, at a version, in the middle | 4, 4 | 50, 57 |
| `rewrite` | 334, 338 | 167, 169 |
| Responses, with the stand-in | 170, 530 | 171, 213 |
| counting tokens | 4, 5 | 5, 6 |

A rewrite also waits for its document's deciding site, which probably explains why the small one is slower.

## Under load

For 65 s, 60 threads at three sites added one to 20 counters by guarded rewrites, through two kills, a pause and two cuts.
Each counter ended at the number of its rewrites that were told `applied`, 2,429 in all. Each of the 6,238 drafts was in the ledger once, no call failed, and three watches ended with the same text.

## Its tools

They come from conda-forge, which has both SDKs, ruff and mypy, and a pinned Python besides. Installing them took 5 s from a nearby cache.
The tests are in Python, but a Go test starts them, since the lab already has secure clusters, faults and the stand-in's bill. `quillmesh dev` has no security, so it would not have tested IDs that begin with a credential's name.

There is no `asyncio` twin. It would double the code that is written by hand.

## The SDKs

OpenAI's 2.29 and Anthropic's 1.4 needed no change to the gateway: streams, `parse`, counts, and the SDKs' own objects sent back as input.
Of 120 calls that raced from three sites for a budget of 20,000, those that were answered reported 19,404 tokens, and the budget showed the same.
