# Refusing a batch's edits took a quarter of a node

Status: fixed for one document, and **not for many**. It narrows `one-core-overload`. Found by an independent check.

**How it showed.** Offered five times its ceiling, with retries, a cluster kept 59 to 70% of that.

**Cause.** Each edit of a batch was parsed and checked in full before the gates refused it. Requests and their handshakes were 25% of a node, and most of that was for refused edits.

**Fix.** For a second after a refusal, a node first glances at each edit for its document and its writer, and asks the gates. An edit that they do not refuse is parsed and checked as before, so a glance grants nothing. It refuses only in a document that the caller may edit.
With it, and not timed apart: a batch is counted against its credential's rate in one step, its answer has a length in the place of chunks, and a new TLS connection does not begin with small records.

**Tests.** `TestAnOverloadedNodeParsesNoEditThatItRefuses`, `TestAGlanceFindsTheSameWriterAsTheParser`.

**Figures.** `bench overload --secure --watchers 3 --duration 12s`. Three nodes of one processor each shared two cores of a crowded machine, and the load had two others.
The ceiling is what a run without retries kept, when offered somewhat more. Before is 8a5f5ec9, and both had the new load. Every run passed its checks.

| edits a second | ceiling | offered, with retries | before | now |
| --- | --- | --- | --- | --- |
| one document, `--batch 2ms` | 11,700; 10,900; 12,500 | 60,000 | 8,300; 8,200; 8,400 | 10,800; 10,300; 11,700; 10,300 |
| of the mean ceiling | | | 71% | 88 to 100%, and 92% on average |
| 300 documents, `--batch 2ms` | 8,200 | 37,500 | 5,000 (61%) | 5,400 (**66%**) |
| one document, single edits | at least 7,300 | 27,500, of which the load could send 40% | not run | 8,800; 8,600 |

The light writers had 97 to 100% of their edits taken: in some runs one or two of 72 were not. With single edits the load had taken a sound node for silent, since its question waited for a handshake. It now opens that connection in advance. The refusals beside batches are not traced.

**What stands in the way with many documents.** The start of the flood does: 88,000 edits were in flight after about three seconds, and 928 a second were acknowledged. A gate sheds only after 0.3 s of a long queue, and a batch takes a goroutine for each shard meanwhile. That is read from one run's progress, and not traced.
Later, reading requests and answering them is still a fifth of a node.

**Cost.** Under overload, a heavy writer's malformed edit may get 503, and its 400 only when it is sent again. A glance counts a large edit as a small one when it refuses it.
