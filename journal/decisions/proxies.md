# Behind a proxy

Status: in the product.

## The problem

A trial behind nginx found a blank page, and an audit log with only the proxy's address. Our tests had only proxies that we had written, which do what we expect.
So the tests came first: the clients' table, streams and the page through Debian's nginx 1.22. It was chosen over conda-forge's 1.31 as the one with which the trial had failed.

| expected | found | mended by |
| --- | --- | --- |
| buffering | A model's stream gave nothing, not even its headers, for the 8 s that the test waited. Watches and events passed. | `X-Accel-Buffering: no` on those too, and on downloads |
| a changed `Host` | 403 for the page's script, and for each write | `public_url`; believing `Sec-Fetch-Site: same-origin`; serving the script to any origin, without CORS |
| decoded paths | 404 for an ID with a slash, which all our clients make. Only `quillmesh send` met it in the table, whose IDs are all like `root:1`. | a request that matches no route has its ID put together again |
| (not expected) | nginx also resolves dots once it has decoded a path. An administrator who deleted the comment `root/../../../lease` erased `lease`. | Clients put a DEL before such dots, and nodes drop it. Refusing such IDs would break the API, and miss those that are stored. The NUL that guards a bare `..` is refused by nginx. |
| HTTP/1.0, weak tags | nothing: they had been mended | |

## The options

- **`X-Forwarded-Host` in place of `public_url`.** nginx does not send it by default, and it cannot name the other sites' addresses, which the page needs to fail over.
- **Setting each node's `url` to the proxy.** That works today for one node a proxy. But neighbours dial `url` to learn that a node has died, and `drain` must reach one node.
- **Telling the public URLs in probes,** as `url` is. It needs a new field, and the cluster file already has them all.
- **Letting the node choose which URLs to list.** With nginx's defaults, nothing in a request shows that it came through a proxy. The page knows its own address, so it chooses.
- **`Forwarded` beside `X-Forwarded-For`.** A proxy that adds to one passes on a client's forgery of the other.
- **TLS 1.2 from trusted proxies,** so that nginx 1.22 needs no setting at all. Not built: it weakens every node to save one line, and the bound on handshakes assumes 1.3. So "by default" in the tests has that one line.

A node cannot mend nginx's limit of 1 MB on a body, or of 60 s on a silent answer. `deploy/nginx.conf` lifts both, and the tests run that very file.

## Downloads prove their end

A download that fails is broken off, and in HTTP/1.0, which nginx speaks to a node by default, its connection is reset. A proxy may still pass that on as a clean end, as nginx does under TLS.
An archive has an end of its own. Lines have none, so `end_mark=true` ends them with a random word that a header announces.
## Dots, at the node

The DEL protects only our own clients. A node cannot tell a path that a proxy has resolved from one that was meant, so it keeps such IDs from being made where it may.
With security on, a new comment, reply or reservation whose ID has a step `.` or `..` gets 400. Those are what others send `DELETE` to, and the only way to an erasure.
The host decides, after it has looked for the ID, so the retry of one that 0.3 made still gets its 200. IDs that the product derives have no slash of their own.

| not chosen | why |
| --- | --- |
| the same for suggestions and turns | The API promises that an edit's ID, and a turn's, may be any printable ASCII. They have [aliases](#aliases). |
| the same under `--insecure` | Anyone can erase there without a trick, and a conformance test has the comment `//x/../yc`. |
| refusing at the front | A retry across an upgrade would be told that it was never applied. |
| listing such IDs with the DEL in them | At first, since the listed ID would not be the one that was sent. See below. |
| `If-Match` on every erasure | The API promises 204 without it. |

## Aliases

That left `proxy-dots-1`: a plain program that listed someone's suggestion `ann/../ann/1` and rejected it, rejected `ann/1`. nginx also merges slashes, so `ann//1` did the same, which nobody had noticed.
A program gets other people's IDs from the node. So the lists of suggestions, comments, turns, holds and history, a clause, and `which-turn` give such an ID with a DEL before each step that is empty or dots. Routes, `reply_to` and a turn's cursor take that for the ID.
The law, tested on random IDs: cleaning a path leaves an alias as it is, an alias names only its ID, and an ID that cleaning leaves alone is its own alias. Nothing is stored, so it covers the IDs of every earlier release.

| who is given the alias | why |
| --- | --- |
| not chosen: with security, everyone but the ID's owner | It needs no knowledge of the proxy. But with no proxy at all, a reviewer's program no longer found an agent's `bot/https://tracker/1`. |
| whoever comes through a proxy that shows, but for the ID's owner | The API promises that a suggestion has its edit's ID, and a conformance test lists `//x/../y`. The signs are `public_url`, `trusted_proxies`, HTTP/1.0 and the usual headers. |

Refusing such IDs in every mode lost again: it breaks the API, and misses those that are stored.

### What is left

`proxy-dots-2`. The request that reaches a node is, byte for byte, one that was meant for the other path. So a node can only choose what it hands out.
It does not hand out an ID that the program chose itself. A watch, a conflict's rivals and the ledger name edits as they were sent, since no route takes an edit that is applied.
A proxy that leaves no trace cannot be told from a direct client, who is owed the ID as it was sent. That erases nothing which the ID's maker could not have erased herself, unless 0.3 made the ID.
