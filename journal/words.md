# The words of 0.1, and today's

Version 0.1 coined about 75 words, and gave some of them three meanings. A reader who knew Paxos or Viewstamped Replication still had to learn each one from the code.
The code and `docs/` now use the field's ordinary words; the [glossary](../docs/protocol.md#glossary) defines them. Older journal entries are not rewritten, so read them with this table.

| 0.1 | today |
| --- | --- |
| epoch | view |
| meeting; to call one; to meet | view change; to propose one; to install a view together |
| roster | members, or any set of sites |
| card; its stamp | hard state; its fingerprint |
| process | incarnation |
| seat | registration. A node's *seated* replica is its *current* one |
| live | active |
| to witness; to second | to vote; to cast a late vote |
| lineage; branch | cluster ID; timeline |
| draft; to land; to carry on | speculative entry; to be adopted; to vote after a promise |
| handover; heir; will, estate, bequest | handoff; successor; handoff state |
| clash; arbiter; to void | ID conflict; deciding voter; to make a no-op |
| to shun; deference | to exclude; backoff |
| laggard, defaulter, prompt, timely, fading | the grades Up, Slow and Down |
| receipt; claim (of an ID); filed | dedup record; reservation; archived and evicted from memory |
| horizon | watermark |
| archive (of a text) | cold history. In the engine, *the archive* now means only the dedup records on disk |
| errand | pending request |
| steward (of a node); scene; witness (in placement) | reconciler; its inputs; remote host |
| steward (of the pool); purse; plea; `pool.View` | the limit's owner; balance; transfer request; `pool.Inputs` |
| trunk; lane; strand | control connection; bulk connection; redundant connection |
| braid; to rehearse | repetition coding; to warm the window |
| parcel; spell | large message; dial generation |
| pulse; advert | heartbeat; route advertisement |
| to tend | to maintain, or to reconcile |
| tap | subscription |
| ration, spacing; swamped | rate limit; overloaded |
| door, tenant; lobby, guest; turnstile | the limits on connections, on those that have not authenticated, and on handshakes |
| hush | monitor damper |
| lane (of the benchmark) | sender |
| story; vigil, `make vigil` | scenario; liveness check, `make liveness` |

The simulator's scenarios and mutants were renamed by the same table: `heir-is-late` is `successor-is-late`, `clash-lost-site` is `conflict-lost-site`, and `draft-other-base` is `speculation-other-base`.
These do not follow from it: the scenario `witness` is `second-disk`, `second-needs-its-witness` is `late-vote-needs-the-first`, and the mutant `nostamp` is `novotersballot`.
`git log --follow` finds any other scenario.

## What kept its name

- **What users and their scripts see.** The status has the fields `epoch` and `roster` (its column is now `MEMBERS`), the metric is `meetings_total`, and `verify` has `--clashes` and the fault `handover`.
- **Words that the glossary defines:** pledge, retire, learner.
- **Words in their everyday sense:** the pool's *book* of accounts, a node's *claim* on a shard, and a person's *draft* in the editor.

No stored or sent byte changed. The scenarios' transcripts differ in two phrases: `live in` is `active in`, and `an heir` is `a successor`.
