# The words of 0.1, and today's

Version 0.1 coined about 75 words, and gave some of them three meanings. A reader who knew Paxos or Viewstamped Replication still had to learn each one from the code.
The code and `docs/` now use the field's ordinary words; the [glossary](decisions/protocol-in-full.md#glossary) defines them. Older journal entries are not rewritten, so read them with this table.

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

## Witness, mark and turn, in 0.4

A review of the design found up to five meanings for each. Each word keeps the one that users or the protocol's rules see: a *witness* is a site whose votes a replica may still act on, a *mark* is a paragraph's or a note's as in Word, and a *turn* is a negotiation's.

| 0.3 | today |
| --- | --- |
| witness (a node that saved a placement table); to witness a takeover | attester; to attest |
| witness (the other site that adds a change of policy) | approver |
| witness (a pin on a character of an old comment) | sentinel |
| witness (a character of an accepted insertion, in format 11) | sample |
| mark (a site's promise about its stamps) | bound |
| mark (of a node, for what another site answered) | read time |
| mark (of a patch, by which rivals find it); `model/marks` | footprint; `model/footprints` |
| mark (an effect in the history that changes nothing) | locator |
| mark (of a feed or a watcher) | position |
| mark (of a ballot) | digest |
| mark (the pin that resolves or amends a comment) | update |
| mark (within a name or a key), as in `VersionMark` | separator, prefix or suffix |
| turn (of a node's loop, a replica or the pool's steering) | cycle |
| turn (at heavy work, in memory or on a link); the package `turns` | slot; `slots` |
| turn (of a claim or a load in the placement table) | generation |

We chose *cycle* over *round*, which a ballot, a round trip and `verify` already use. Scenarios and mutants follow the table: `mark-amid-a-turn` is `bound-amid-a-cycle`. A scenario's `begin unmarked` is `begin no-notices`.

These kept their names:

- **What is stored, sent or scraped:** the metric `quillmesh_loop_turn_seconds`, the known issue `witness-1`, and the API's `unmarked`, `end_mark` and `"how": "mark"`. Fields of the `.proto` files have new names and their old numbers.
- **Everyday English:** to take turns, in turn, to turn on, and to mark something as stale, old, dirty or from a file. So does the *mark* of a test that shows an open bug.
- **Three names that the Word code shares,** which was being split at the time: `docx.Mark` (a file's label), `read.Witness` (what a typed reference means) and `review.UntrackedMark`.
