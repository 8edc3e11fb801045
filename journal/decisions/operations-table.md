# Operations, and one way to them

Status: stands.

## The problem

A review of the design counted what stood between a request and a replica in 0.2.

- `Node` had 260 methods in 68 files. Of its 8,976 lines, 5,742 were operations on documents and on the pool, and each of them could reach the disk, the links and placement.
- Adding an operation took five edits: `api.Node` (over 50 methods), a public method, two tables in `route.go`, and the function itself.
- Handlers had to remember the rules: the deadline in 38 places, the audit record before an act in 17, and the policy's checksum on a message in 5. Staleness had four wrappers, and a route with none of them looked like a route that needed none.
- The HTTP package held all of named versions, a background job that frees revoked holds, and the defence of connections.

A forgotten rule is silent. A handler without its deadline passes every test on a healthy cluster.

## What there is now

`internal/node` offers a `Runtime`: calls to a shard's host, its own replicas, the clock and the shares of memory. The parts in `internal/ops` are built on that, and each has its own state.
A test keeps imports running from `front` through `ops` and `node` to `core`.

| rule | is declared | is applied by |
| --- | --- | --- |
| right | in the route's row | `api/handler.go` |
| freshness, and marks of staleness | in the route's row | `api/handler.go` |
| audit before acting | the action in the route's row; `Changes` or `Repairs` on the operation | `dispatch.Op.Do`, through the request's gate |
| deadline | on the operation, only if it differs | `dispatch.Op.Do` |
| forwarding | `dispatch.AtHost`, with the number | `dispatch.Op.Do` |
| the policy's checksum | nowhere, but for six exempt topics | `node/stamps.go`, on every send |

The law is that no change begins until its request has passed the gate. The gate refuses a route whose right or method only reads, and saves the audit record.
The HTTP package's interface to the node has no method that changes a document, the pool or the policy, so a handler has no way around it.

| | 0.2 | now |
| --- | --- | --- |
| methods of `Node` | 260 | 85, and 31 of `Runtime` |
| lines in `internal/node` itself | 8,976 | 3,819 |
| lines in `front/api` | 7,701 | 6,625 |
| handlers that call for the audit record | 17 | none |
| places that ask for the deadline | 38 | 12, each for a wait that is no operation, such as a turn in a queue |
| allocations for an edit in `BenchmarkEdit`, without and with security | 7 and 28 | 6 and 27 |

The benchmark's times, in three alternate runs on a busy machine, were 3.0 to 3.3 µs before and 2.2 to 3.8 µs after (with security 5.1 to 8.3, and 4.8 to 9.2). That shows no difference.
A plain edit still has no timer, channel or goroutine on its way, and makes the same hops. The numbers and encodings of calls between nodes did not change.

## Options

**One row for the route and the operation together.** They are not one to one. A replace by quotation does up to six operations, a backup thousands, and the read of a text serves a dozen routes.
The right and the audit action belong to what the client asked for, and the effect and the host to the operation. So there are two declarations, and a request joins them.

**One package with a new struct.** It would have been the same object under another name. Separate packages made the compiler list what the parts really share, which became `heavy` and a few exported methods of `docs`.
It also showed one circle: the pool needs the site's staleness, and an edit needs the pool's keys for holds. Staleness is about replicas and not documents, so it stayed in the node.

**The request in the context.** That is the usual way in Go, but it costs every edit an allocation, and a handler can pass the wrong context without an error. The request is a field of the call, which is on the heap already.

**Marking staleness from every answer, by itself.** Not built. A suggestion by quotation reads an old version on purpose, and would be marked stale for it. A route chooses among six rules, and cannot choose none.

## What failed

The import of a Word file first kept its longer deadline inside its own function, and was declared free of the request's. The test of deadlines, which stands in for a stuck node, then got no answer in time.
A deadline that the dispatcher does not know is one more thing to remember, so it became `Within` in the declaration.

## What changed for clients

- Reads that had only the node's own bounds now also share the request's four seconds.
- Signing out is recorded before the revocation, and not with the answer.
- A bad name for a version is refused before anything is recorded.
- A document's budget, and the check for a reused ID, go around a broken link inside a site, as other reads did.

## What is left

- The model gateway holds and reports its debts directly, since those steps outlive the request.
- An operation that does work before or after it is forwarded, or that asks several nodes, has a second declaration, `node.Declare`, for the call between nodes.
- A function still chooses among `Ask`, `AskToChange` and `AskToReplace` for each request that it puts to a replica.
- The rules for making and lifting shares and walls, and finding a quotation for a replace, are still in the HTTP package.
