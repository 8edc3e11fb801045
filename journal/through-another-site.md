# Serving through another site

**The problem.** A client that could not change site waited 1.2 s when its document's node was killed, 2 to 3 s when that limped, and 4.5 s when it froze ([figures](half-alive.md)). A wiped site gave no text until it had copied the whole image.
All that time, two other sites could have answered. The hard part is changing back: a plain read must never go backwards, nor lack an edit that its node has acknowledged.

## Keeping the order

| option | verdict |
| --- | --- |
| Remember each document's last version, and send it as `after` | Lists, settings, holds and the ledger have no version. Versions are signed, so a node cannot join two that it has given out. |
| Hold each answer until the site's own copy has it | There may be no such copy for seconds, which is the problem. |
| Stay with one other site for a while, and then change back | A timer proves nothing about what the copy has. |
| **A barrier in time**: wait until all that was committed by some moment is applied | Chosen. Replicas already prove that for fresh reads, and it covers every kind of request. |

Only the last was built. [The protocol](../docs/protocol.md#passing-requests-on) has its three rules. The barrier at the other site costs a read one more round trip, and in return a node may use either site at any time.
The model has two nodes, two clients and a host that may be replaced: 785,140 states, and no read goes backwards. Each of six weakenings gives one that does. With three clients and three sites it had 45 million states, and none either.

## When to go elsewhere

A frozen node cannot be told from a busy one. To give up on it after 0.2 s would turn every hiccup into 503s, and after the failure detector's 0.7 s an edit at the farthest site would miss its second.
So the request goes on waiting, and a second copy goes to another site. Only reads and requests with an edit's ID are sent twice.

If the second copy finds its ID known, the node cannot tell whether that is the first copy's work or an earlier request's. Either value of `duplicate` might be false, so the client gets 503, and its retry the truth.

A replica that has kept running is not bypassed for being stale, nor one that has an earlier text. If it were cut off again, it could no longer serve that text as stale.

## Readiness

A node can pass requests on about a second before it votes. Had `/readyz` said so at once, a script that waits for it and then stops a second site would stop all writes, and one that cuts this site off would get no stale reads.
So for the first 2.5 s it waits for the node's own replicas, and for those to have all that was answered in their place. Requests are passed on meanwhile all the same.

## Figures

`go test ./internal/node -run MeasureClientsWhoStay -v -stay PROGRAM` has two nodes a site, TLS and the standard links. Its clients never change node, and check every answer.
For this table they ran beside Peak, on eight cores, and the victim was the contract's host. Each row is one run, and counts only nodes that were well.

| the node is | at | longest edit, ms | longest read | longest pause of a watcher |
| --- | --- | --- | --- | --- |
| killed | Northmoor | 532 | 812 | 821 |
| frozen | Varnholm | 771 | 849 | 562 |
| frozen | Northmoor | 773 | 843 | 928 |
| in a crash loop | Kestrel Bay | 1,279 | 1,260 | 888 |
| running a tenth of the time | Northmoor | 922 | 820 | 917 |
