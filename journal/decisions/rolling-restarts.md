# Rolling restarts

Status: stands.

**The problem.** When six nodes were restarted in turn, those that were running answered 503 to 3% of the edits. A stop left its shards with no host, and draining first only halved that, since a shard that moved refused requests for a view change.
A stop also cut open model calls, which were charged their whole holds.

| option | verdict |
| --- | --- |
| Pass requests to another site while the shard moves | It would shorten the wait, but reads at this site must then not step back. Not needed for a second. |
| The old host finishes what it has logged, before it hands over | Every request that comes meanwhile waits for one more round trip. |
| The node that took a request sends it again until it is served | A paste would cross between the nodes dozens of times. |
| **The new host holds a request until it serves, and one that the old host turned away follows the shard** | Chosen. |

Only the last was built. Requests are held only for a shard that left a running node, so a dead node's are still refused at once.

A request that the old host had logged is sent again too, and the successor knows it by its ID. Its client sent it once, so the answer does not call it a duplicate, and a refusal becomes 503, since it may have been applied.

**A wrong guess:** that whatever a client may repeat, a node may. A change of a title without a key drew its ID at the host, so the successor took the first copy for somebody else's change. A test of many kinds of request found that. The node that takes the request now draws the ID.
The same test had a new suggestion called a duplicate: its shard had left between its entry and the look at its state. An operation now remembers that a step of it was logged.
`verify`, with stops at 2,000 edits a second, then found free edits acknowledged with no `day`, since a duplicate has none. They now get the open day, and a paid edit whose record a snapshot has overtaken gets 503.

## Figures

`go test ./internal/node -run MeasureARollingRestart -v -roll PROGRAM`. Standard links, no TLS, 12 small documents, and 12 writers at each node who never change node, beside 36 who do: 250 to 450 edits a second.
Only requests to nodes that were not themselves restarting are counted. A refused writer tries again after 50 ms, which swells the counts of refusals.

| nodes | build | refused | p99 | longest |
| --- | --- | --- | --- | --- |
| 3 x 1 | before | 0 of 707 | 248 ms | 256 ms |
| 3 x 1 | after | 0 of 696 | 255 ms | 258 ms |
| 3 x 2 | before | 613 of 3,916 | 243 ms | 533 ms |
| 3 x 2 | after | 0 of 13,972 | 247 ms | 707 ms |
| 3 x 2, with batches, on three shared cores | after | 0 of 14,268 | 259 ms | 765 ms |
| 3 x 2, and 400 more writers in one 3 MB document: 2,100 edits a second | after | 0 of 121,477 | 246 ms | 807 ms |

Each row is one run. In the last, the texts were not compared afterwards.

A node in a group now takes 3.5 to 4 s to stop, where it took 0.2 to 0.5, and as long again to get its shards back. Each of its shards is copied twice, from another site.

## Left

- An edit that its old host had logged is acknowledged without the hints `overlap` and `to_check`, which no record keeps.
- Nothing was measured with many documents, or with a long history. A node that cannot copy its shards within `--stop-within` leaves the rest as a crash does.
- A node that restarts twice within 15 s counts as unsteady, though its stops were clean, and gets its shards back only after that time.

## An independent check

Six nodes with TLS were upgraded in turn under Peak, and a newer format was turned on. Beside that, clients who never change node made 18 kinds of request. It was one run.
No answer was wrong, and no edit or model call was refused. Their longest edit took 808 ms, and a watcher's longest pause 816. A format that nobody reads, an older one, none, and an editor's credential were each refused clearly.

- **Nine ledgers were broken off** at nodes that were running, each as a shard left its host. The old copy is now kept for its reader, and a node that is stopping waits for that.
- The rolling-upgrade test excused a neighbour from a kill until the victim had its shards back. Promise 16 does not cover a kill, but it does cover the return. Only the edits that were under way are excused now.
- On starved cores, a node that was stopping once retired a site that was only slow, and that shard then waited for the node's return. That was left.
