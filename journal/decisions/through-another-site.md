# Serving through another site

Status: stands.

**The problem.** A client that could not change site waited 1.2 s when its document's node was killed, 2 to 3 s when that limped, and 4.5 s when it froze ([figures](half-alive.md)). A wiped site gave no text until it had copied the whole image.
All that time, two other sites could have answered. The hard part is changing back: a plain read must never go backwards, nor lack an edit that its node has acknowledged.

## Keeping the order

| option | verdict |
| --- | --- |
| Remember each document's last version, and send it as `after` | Lists, settings, holds and the ledger have no version. Versions are signed, so a node cannot join two that it has given out. |
| Hold each answer until the site's own copy has it | There may be no such copy for seconds, which is the problem. |
| Stay with one other site for a while, and then change back | A timer proves nothing about what the copy has. |
| **A barrier in time**: wait until all that was committed by some moment is applied | Chosen. Replicas already prove that for fresh reads, and it covers every kind of request. |

Only the last was built. [The protocol](protocol-in-full.md#passing-requests-on) has its three rules. The barrier at the other site costs a read one more round trip, and in return a node may use either site at any time.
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
Here they ran beside Peak, on eight cores, and the victim was the contract's host. Each figure is one run, and counts only nodes that were well.

| the node is | at | longest edit, ms | longest read | longest pause of a watcher |
| --- | --- | --- | --- | --- |
| killed | Northmoor | 532; 559 | 812; 574 | 821; 795 |
| frozen | Varnholm | 771 | 849 | 562 |
| frozen | Northmoor | 773; 493 | 843; 671 | 928; 920 |
| in a crash loop | Kestrel Bay | **1,279**; 827 | 1,260; 886 | 888; 395 |
| running a tenth of the time | Northmoor | 922 | 820 | 917 |
| running a tenth of the time | Varnholm | 869 | 994 | 698 |

In the second run, all of Peak went to the victims' neighbours. One in a thousand of its edits took over 780 ms, and the longest at each site **2.0, 1.1 and 1.4 s**, which was not traced. Its checks passed.
In the first, its check of the ledger failed, since the other clients were still spending while it read the three sites'. On three crowded cores, the longest edit of those who stay took 1.0 s, and the longest pause 1.1.

Northmoor returned after 8 s, with TLS, 45 s into Peak, on eight cores. Each row is one run, in seconds from its start. Of each, 0.8 s goes before it knows the walls and revocations.

| line | disk | the whole contract | `/readyz` | its own copy |
| --- | --- | --- | --- | --- |
| 25 MB/s | wiped | 1.28 | 2.05 | 2.15 |
| 25 MB/s | stale | 1.40 | 1.84 | 1.97 |
| 5 MB/s | wiped | 1.66 | 2.53 | 4.10 |
| 5 MB/s | stale | 1.49 | 2.52 | 2.92 |

Before copies yielded to other large messages, the text queued behind the image, and took 2.4 s at 25 MB/s, after 200,000 edits.
On three cores, `bench catch-up --behind 60000 --again 1` at 25 MB/s served it after 1.4, 1.4 and 2.5 s, and with a reset after 2.0 and 3.6.

## Left

- Day was not measured. On three cores, at a quarter of its rate, it overloaded the two sites that were left, and the third never rejoined. Nor were real TCP, or 60,000 documents on the victim.
- A replica that serves, but lacks old ledger rows, still keeps the ledger and the spend report waiting. Passing those on would also blind the checks that compare the sites' ledgers.
- A ledger that is passed on takes a round trip for each page.
- A decision, a comment or a hold that is under way at a frozen node gets 503 after 0.8 s. With its retry it took up to 1.8 s.
