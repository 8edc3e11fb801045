# A backup that was cut short replaced a good one

Status: fixed. Listed as N14.

## How it showed
Debian's nginx speaks HTTP/1.0 to a node. An answer with no length then ends when its connection closes, and so does one whose node is killed. `disk save` exited 0, and left 1.3 MB in the place of 63 MB.
We had relied on `http.ErrAbortHandler`, which shows only in chunked encoding and in HTTP/2. The zip, the ledger, the overruns, the audit log and the spend as CSV had the same hole. The audit log also ended cleanly if its request's context ended.

## The law
Whatever we keep or count proves its own end. All six routes now go through `call.download`.

| option | |
| --- | --- |
| `Content-Length` | The node would have to write all of a backup to disk first: twice the room, minutes of silence, and one more file with erased text. Word files are in memory, and have it already. |
| A trailer | HTTP/1.0 has none, nginx drops them, and browsers cannot read them. |
| A last row in every ledger | The contract fixes those bodies, and programs add the rows up. |
| Refuse HTTP/1.0 | That refuses nginx's defaults, and does not help against a proxy that hides a break. |
| **An archive's own end** | Taken for backups, since it works against a node of 0.3 too. The client unpacks the zstd frame as it passes, and looks for a zip's last record. That is before encryption, after which we could not read it. |
| **An end mark on request** | Taken for lines. It is asked for in the query, since an older node's CORS answer would refuse a new header. The answer's header gives the mark, so a client knows whether to expect one. It is random, so no cell of a CSV can equal it. |
| **A reset** | Taken as well, since it alone protects `curl` and older clients. `SO_LINGER` is 0 while an answer in HTTP/1.0 is under way, so the kernel sends a reset even after `kill -9`. On a failure we close the socket beneath TLS, which would otherwise announce a clean end. |

The reset is not enough alone: a TCP balancer may turn it into a close.

## Checked behind nginx
With its defaults and `gzip on`, a node was killed during `disk save`. The earlier file stayed, both with the new command at a node of 0.3.1 and with the command of 0.3.1 at a new node.

An independent check did the same with security on. The node sends its reset under TLS too, but nginx 1.22 takes that for a clean end: `curl` exited 0 with a cut file in 6 of 6 breaks. With `proxy_http_version 1.1` it failed in 4 of 4, as our commands did without it.
A killed node can send nothing else, so the manual now gives that setting. The reset protects `curl` and older commands only where the proxy reaches the node without TLS.

## What is left
Lines from a node of 0.3 cannot be proved whole, and are taken as before. JSON answers and a watch's events end themselves. The Python client has no download.

## Tests
`cmd/quillmesh/proxy_test.go` cuts each download at four places behind a proxy that hides the cut, and kills a node under HTTP/1.0. `web/test/client.test.ts` has the TypeScript client's.
