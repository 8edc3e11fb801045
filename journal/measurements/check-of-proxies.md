# An independent check of proxies and `dev --secure`

It used real nodes, nginx 1.22 and Chromium. Foreign pages were played by sending a browser's headers, and not by a real change of DNS. It put no load or faults behind nginx.

## Found

| | |
| --- | --- |
| An editor could make a comment, and an agent a hold, whose deletion by an unguarded program erased a document. | Mended at the node: see [the decision](../decisions/proxies.md#dots-at-the-node). |
| The same dots in a turn's ID fetch another document's file. | The API allows such IDs. Mended by [aliases](../decisions/proxies.md#aliases). |
| A node of 0.3 ignores `matter`, `month`, `needs` and `mentions`, and today's command prints its answer as the one that was asked for. | [Mended](../bugs/0.4/silent-answers.md). |
| A node of 0.3 does not drop the DEL. It refuses such a comment's ID, and answers 204 to the release of such a hold, which stays until it lapses. | Left: it takes an ID with dots, and the handle works. |
| Under `--insecure`, a proxy that replaces the `Host` hides a foreign name from the node, so a page that has rebound its name can read. Its writes are refused. | A node cannot see it. `deploy/nginx.conf` passes the `Host` on. |
| Sign-on from a proxy that is no `public_url` was refused without naming that setting. | Mended. Sign-on through a balancer for all three sites now has a test. |
| The README's tour imports a file of the clone, so the installed program cannot take its first step elsewhere. | With that file at hand, every command of it works. |

## Held

- `Sec-Fetch-Site: same-origin` with a foreign `Host` is refused without credentials, since the `Host` is checked first. Browsers send that header only over TLS or to loopback, so a rebound name does not have it.
- No spelling of dots or slashes under `/assets/` reached another route.
- `X-Forwarded-For` from an untrusted address is ignored. By reading: the express lane and MCP begin each request from the connection's own address.
- A rejoined ID meets its route's own right. A doubled DEL is refused.
- `/metrics` gives a stranger no label that names a document, a person or an agent. A narrow credential adds the pool's totals and the latencies, and only a full one adds agents.
- `dev --secure` listens on loopback only, and keeps its credentials across a restart. Its control endpoint gives none, and refuses a foreign `Host` or `Origin`. Any user of the machine can still kill or wipe its nodes.
