# Edits waited for handshakes when a machine was lost

Status: fixed. It is one cause of `busy-takeover-1`. Found by an independent check, on twelve machines.

**How it showed.** After a power cut at 50,000 edits/s, each neighbour was dialled 1,100 times a second. Hellos waited 6.9 s, and edits waited 6.5 s unsent.

**Causes, and what changed.**

| where | cause | fix | test |
| --- | --- | --- | --- |
| the Go client | It dialled a neighbour only once its node had failed. It then dialled the document's new owner, and its edit waited again. | A client that is in use keeps a connection to its next node. It goes straight to an owner only once that is connected. | `TestNoEditWaitsForAHandshakeWhenANodeFreezes` |
| the node | Once a hello had waited 1 s, the newest went first. While others kept coming, the rush itself then waited for up to 10 s. | Hellos go in order until one has waited 3 s, which is within a client's patience. | `TestARushOfHandshakesThatEndsInTimeIsServedInOrder` |
| the load | An edit waited for its own dial, and each late edit dialled. Its spare connections went unused, so the node closed them after 30 s. A watcher dialled afresh, and all of a node's went to one neighbour. A retry went to another site, where nothing was open. | An edit takes the first free connection, and at most 256 dials are under way to a node. Each node gets enough for a neighbour's edits and watchers, and they take turns. The first retry goes to a neighbour, as our clients' does. The connections for questions are opened in advance too. | `TestEditsTakeTheFirstFreeConnectionAndWaitForNoHandshake` |

**The last row is a change to the load, and no gain of the product.** Compare builds under one load program.

**Cost.** A Go client that lives for over 2 s has a second connection, and sends one request on it every 20 s. Under a standing flood from one address, a new client from that address waits up to 3 s, and not 1.
A retry through a neighbour took 60 ms longer than one sent to another site: 651 against 589 ms, in one run each of `bench node-failure --secure --fault pause --nodes 2 --scale 0.005 --rate 400`.

**Not done.** The Python client and the page open nothing in advance. The Go client has no spare connection to another site, unless that is its next node.
