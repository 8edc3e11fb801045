# The state

Release 0.4 is being made in four stages. **The first is done but for two new finds** (1 and 2 below), which come before any speed work. It took the losses, leaks and silently wrong answers of 0.3.1 (624dc21e), and the ground for the work that follows. No speed work has begun.

| stage | work | state |
| --- | --- | --- |
| 1 | The gate, and the ground | done, but for what stands below |
| 2 | One edit's path on one document and for a firm; grey failures. Begin matters and events. | not begun |
| 3 | Follow the bottlenecks; Firm on separate machines; ten million documents, backups, caps and search | not begun |
| 4 | Measure, check the promises, shorten the manual, and release | not begun |

## What the next stage can build on

- **Format 13 is open.** Add a row to `features` in `internal/wire/format.go`, and ask the node's `Format()`. Entries, ops, dedup records and policy records have an extension. [How to add to it](../docs/formats.md). Its only feature so far is `ChosenPlaces`.
- **`internal/check/upgrade`** builds 624dc21e from the history, and upgrades six secure nodes under load. Run it after any change between nodes.
- **Rights** are decided in `access.Table.decide`: [the decision](decisions/one-function-for-rights.md). An edit asks twice, which a faster path should merge.
- **`make generated`** writes every derived file. Run it on `main` after merging, and commit none of those in a branch. A new route still needs a row in `docs/bounds.md` and in the API's test of endpoints.
- **Names have changed** ([the table](words.md)): a loop's *turn* is a *cycle*, `turns` is `slots`, and a stamp's *mark* is a *bound*. Patches that were written against 624dc21e need those names, and the format that is now passed in.
- **Every replica checks races with formatting** ([the decision](decisions/raced-formatting.md)). A new text engine must keep `RunsAsOf`, `Diff` and `BrushesSince`. It costs about a quarter more CPU in a busy document that is being formatted, and nothing that shows in a plain one.
- `decisions/held-back.patch` still has the index of names and titles. It no longer applies as it is.

## Open, worst first

The [known issues](../docs/known-issues/README.md) have each. These matter most:

1. **`composing-1`,** seen once and not explained: an input method's edit deleted a colleague's newest letters, which would break promise 7. [What was tried](bugs/0.4/late-keys.md#seen-once-and-not-explained). Nobody has tried it on 0.3.1.
2. **`common-cut-1`:** formatting that races with a cut of common words is lost, unlisted, when they are pasted. [A fix that costs too much, and a simpler idea](bugs/0.4/common-cut-1.md).
3. **A loss, by reading only.** A site returns to a machine with a fast clock that it had left, a second site has lost its disk, and no site that knows the true view is active: [given-up disks](bugs/0.4/given-up-disks.md). That is two bad disks, so it stands in the limits. The model has no clocks or timelines, and so cannot show it.
4. **`one-wipe-waits`.** Three of six starved clusters of six nodes waited for an override, as 0.3.1 does. Nothing was lost. Why the shards are not given back is not traced.
5. **Wordings that are listed, but can be inexact:** `slow-retyping`, and a partial retype by someone who types first.
6. **`counsel-10`:** a clause that they move and reword, and that we have changed, can be accepted twice over.
7. **`set-aside-1`** makes about one simulator seed in a thousand fail, with a false warning and no loss. `make sim` will meet it.

## Checks

| check | when | result |
| --- | --- | --- |
| `.ci/run`, from a new clone | 375dfd5c | 4,697 passed and none failed, in 1,362 s. 0.3.1 took 1,178 s with fewer tests, so **the aim of twelve minutes is missed:** [why](decisions/test-queue.md#one-queue-again-with-the-timed-tests-first). |
| `make model`, whole | after the rule for left-seal-1 | passed. `hasBranched` came later, and was tried in a copy of the model. |
| `make word`, with twelve real files | before the last fixes, and before `docx` was split | passed |
| A record under faults, with security on | 10 rounds, 4 of them after the last fix to the core | [no breach](measurements/check-of-record.md), and a planted fault was caught |
| Peak on real legal prose | timed midway, and checked again at the end | [every answer right, and as fast as 0.3.1](measurements/peak-after-the-gate.md) |
| An independent attempt on each group of fixes | once each | [the records](measurements/README.md#the-fixes-of-04) |

Not run: `make mutants`, `make sim`, Word itself, and real providers. The mends that the independent checks made were read by someone else, but had no second attempt.
The lineages of the policy list were built before they were modelled. A search over 6,792 starts now covers them, without cuts or nodes of 0.3.

## Working on one machine

- The durations of most new tests are not recorded, so one batch of them took 537 s, and ended the run. Run `make test test-long RECORD=1` once on an idle machine.
- Eight clones fill 65 GB of Go's build cache in an hour. Trim it only while nothing builds.
- A whole run of the tests beside eight busy clones shows little. Stop the others first.
- The Word tests of `make word` take over 20 minutes on crowded cores, and their limit is 30.
