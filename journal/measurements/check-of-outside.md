# An independent check of downloads, model calls, imports, comments and rights

Status: a record of one build.

It checked the fixes of N12 to N19 and N21, the 428 for lifting a legal hold, and [the one function for rights](../decisions/one-function-for-rights.md). All ran on real processes, with security on unless it says otherwise.

## What broke

| find | state |
| --- | --- |
| No wall could part the folders `A&B` and `a-b`, `Acme` and `Acme.Ltd`, or two long names | [Fixed](../bugs/0.4/folder-names.md) for new folders |
| A stream's error with the code 520 or 524 had become free, as had one after Anthropic's count of output | [Fixed](../bugs/0.4/provider-store-and-errors.md) |
| A server that quoted the request while refusing `max_tokens` was asked again without `store: false` | Fixed |
| nginx takes a reset under TLS for a clean end, so `curl` saved a cut backup in 6 of 6 breaks | [A killed node can do no more](../bugs/0.4/cut-downloads.md). The manual gives nginx's setting |
| Three tests had not followed other changes: the table of rights, the release's number, and reviewing from the command line | Fixed |

## What held

| | tried | result |
| --- | --- | --- |
| The cases of outside services | 22 scripts, on this build and on 0.3.1 | 20 pass, against 14. None is worse. Asynchronous tools and unbilled refusals still fail |
| Cut downloads | 76 cuts that a relay passed on as clean ends, behind nginx with and without gzip. Seven commands, cut in the header, at bytes 0 and 1, at the ends of lines, at a zip's records, in a zstd frame's header and checksum, and one byte short | Each gave an error and no file, or asked again and gave the whole |
| Whole downloads | 12 requests in HTTP/1.0 under TLS, twice each, by a slow reader; among them empty answers and refusals | None was reset |
| Real breaks | a kill and a revocation, during both kinds of backup | The node sent a reset. The commands failed, and the earlier file stayed |
| `store` | 19 spellings, repeats and values, on five routes | 400, or the provider got false or no such field |
| Comments | through the API, MCP, the commands and Chromium; replies, a revoked agent, and the firm's copy imported again | As the contract says |
| MCP batches | 8 bad messages, before and after a write | The write was applied only if its answer was given |
| Lifting a legal hold | no ETag, `*`, a weak one and a late one; the command of 0.3.1 | As the contract says |
| Rights | 51,217 checks of every route, with the printout, for 48 callers, through restarts, a cut and a refill | No wrong answer, nor from 0.3.1 in 50,833. The table is that of 0.3.1, with one more row |
| Lists of holds and documents | six callers at six nodes, with one node of each site upgraded, and then all | The same as before the upgrade. A wall raised at either build held at all six |

## Left as it is

- Under `--insecure` nobody has a role, so a comment made through MCP can be external.
- The file of a turn that has been sent keeps a comment that is withdrawn later. The next turn and an export leave it out.
- While a site's nodes run different releases, a printout gets 503 for a document that an old node hosts.

## Existing tests that the fixes changed
All are as strict as before, or differ only where the contract does. The lifts now send `If-Match`, and a late lift has a test of its own. A weak ETag is still refused for another version.
The table of rights rewords a comment where it shared one. A bare `server_error` before any output is free, as N17 asks, and a case with output was added.

## Not tried
Real providers, proxies other than nginx 1.22, and cuts of a backup from a site of several nodes. N15 was tried only by its script, and the metric of certificates not at all.
