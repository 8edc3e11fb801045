# Journal

Why Quillmesh is built as it is: each problem, the options with their figures, and the wrong guesses. Entries are not rewritten when the code moves on,
so for how things stand read [the architecture](../docs/architecture.md) and [performance](../docs/performance.md).

## Fifteen decisions that stand

Read these first, in this order.

1. [No leader](decisions/main-job.md). Each site writes its own log, and two synced votes commit an entry, so an edit costs one round trip to the nearest site.
2. [One rule for a view change](decisions/one-view-change-rule.md). Sites grade each other as up, slow or down, and only progress depends on a grade.
3. [One ID, one content](decisions/one-id-one-content.md). A retry is applied and charged once, at any site.
4. [The seal](decisions/seal.md). A disk is trusted after a crash only with proof that it is current. Otherwise writes wait.
5. [The pool is held in escrow](decisions/pool-escrow.md). The debit is the admission, and tokens move only by a give and a take.
6. [True spend](decisions/true-spend.md). A model call's hold is a debt that can only become a charge.
7. [The merge rule](decisions/merge-rule.md). FugueMax keeps every insert, and old characters are purged a leaf at a time.
8. [Conflicts are marks](decisions/conflict-marks.md). Patches that meet are both kept, and listed until a person settles them.
9. [The deciding site](decisions/deciding-site.md). What must be decided once travels in the logs.
10. [Documents apart](decisions/documents-apart.md). A shard applies an entry without its text, so a slow document delays only itself.
11. [Snapshots list chunks](decisions/chunks.md). A returning site votes before it has copied the texts.
12. [Sheets](decisions/sheets.md). Looks are on characters and IDs on things, so structure is never guessed from words.
13. [One loop for each node](decisions/node-loop.md). All shards share one commit and one burst of messages. A busy node runs several cycles at once, on [as few threads as the load needs](decisions/as-few-threads.md).
14. [Formats are turned on](decisions/format-gate.md). A new format is written only once every node reads it, so an upgrade goes one node at a time.
15. [The simulator runs the real core](decisions/simulator.md). The core has no clock, socket or goroutine, and mutants show that each rule is tested.

## The rest

| | |
| --- | --- |
| [The state](STATE.md) | what is done, what is open, and what comes next |
| [Decisions](decisions/README.md) | every design decision, by subject, with those that were replaced |
| [Measurements](measurements/README.md) | figures and independent checks, each of one build |
| [Bugs](bugs/README.md) | one file for each, by the release in whose making it was found or fixed |

## Words

*The contract* is the [promises](../docs/promises.md) and the [API](../docs/api.md). *Peak*, *Hot*, *Firm* and *the floor* are [defined with the benchmarks](../docs/bench.md).
*The design*, with its *model*, *studies* and *prototype*, is the work that came before this code. It is not in the repository, and its figures are marked as its own.
Entries from before the rebuild use words that 0.1 coined, such as *meeting*, *card* and *heir*. [This table](words.md) gives today's word for each.
The *testers*, *reviewers* and *independent checks* in these entries were models that had not written the code in question, and not people.
