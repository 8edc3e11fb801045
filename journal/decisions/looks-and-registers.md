# Looks and registers in the text

Status: stands.

**Problem.** Formatting and structure were pairs of pins, and a reader inferred each character's look from the pins around it, dead ones included.
So a look depended on what had once been deleted nearby, and nothing could be put back exactly. Format 12 gives each character a look and the document registers
(`internal/core/text/values.go`). The engine must read both at every usable version, alike at sites that purge at different times, and at no cost to a plain document.

All times are from a shared machine, and are rough. Sizes are reliable.
`go test ./internal/core/text -run '^$' -bench 'WordLike|Registers|Batches|Peak$' -benchtime 3x -age 420000` repeats them.

## Where looks are kept

Only the last option was built. The others lost on arithmetic, for a contract of 3 million characters in 130,000 runs.

| option | verdict |
| --- | --- |
| A look in each segment | A segment is 6 bytes, and the hottest loops read them, also in a plain document. A leaf would hold 192 runs at most. |
| Two pins for each run | It is what we had: 16 bytes a pin, and a read must look back for the pin that opens the run. |
| One table of looks for the document, and numbers in the leaves | 8 bytes a run. But its counts of uses would have to be kept through freezes, forks and parallel merges, and IDs that are used once make it as large as the runs. |
| A table in each leaf | Its weight is exact. But one long look over the whole text is copied into 400 leaves. |
| **A list of runs in each leaf, with shared strings** | 24 bytes a run. The collector frees a look with its last run. |

A run list (`run_list.go`) counts a leaf's stored characters, deleted or not, so a deletion does not touch it. It is generic, and a leaf has two: the folded looks, and the stacks.
Strings are shared within an edit by its codec, within a leaf when a look is set, within a sweep when paints are folded, and throughout the document when an image is read.
The price is that weighing them means reading every run. That is done only once an eighth of the document's weight may have changed.

## One mechanism for paints and registers

A **stack** (`stack.go`) holds the writes that are not yet folded, each with its edit's base. A version's heads are a function of that set:
join the bases of the writes that the version has, and keep those outside the result. So the order of arrival cannot matter.

The sweep has two rules.

- If all of a key's writes have settled, they are folded. Every edit that is yet to come has them in its base.
- Otherwise it drops the settled writes that are not heads at the watermark. A settled head stays, since a write in the window may be concurrent with it and lose.
  Without this second rule, a key that two sites keep writing is never folded, and grows with every edit.

## How a paint reaches

The plan was to mark a paint's range with two pins until it was folded. Then an insert must search for the pins that enclose it, which can be any distance away.

Instead a paint is stacked on every stored character from its first to its last, and is **open** on all but the last. An insert takes the open paints of the character that it lands after.
That character is never a purged one: it is either in the insert's base, or unsettled. So the paint's ends may be purged, and a site that has done so still decides as one that has not.

An insert whose author had seen the paint takes it too, but **spared**. It is not painted, and yet a concurrent insert that lands after it is still reached.

## Copies

Each copy of an edit stacks its own writes, and copies are known by their key and base. To have seen one is to have seen them all.

Two builds may plan different values for one request. We considered letting one copy's values win as a whole. But a late copy would then bring back the writes that the earlier one had replaced,
in registers that the late one never names. So each register decides for itself, and takes the greatest value among the version's copies. The greatest, so that a copy without looks loses to one with them.
A sheet can thus mix two plans, but it is the same at every site.

## Each rule is needed

The naive model in the tests keeps every write for ever, and works out at each read which hold. It agreed with the engine in 1,000 seeded histories, with stale bases, differing copies,
half-done sweeps, forks, cold histories and restarts. Then each rule was broken in turn. The examples are tried in every order of arrival, with and without purging.

| broken rule | caught by 60 seeds | by an example |
| --- | --- | --- |
| A key is folded once any of its writes has settled (paints; registers) | yes | yes |
| A settled head is dropped | yes | yes |
| Replaced writes are never dropped | no | yes, by its size |
| A write is dropped before all its copies have settled | no | yes |
| A paint is folded while copies' looks still differ | yes | yes |
| An insert takes no paints; a paint passes over concurrent inserts | yes | yes |
| A paint is open on its last character | yes | yes |
| An insert at the start of a leaf does not look into the leaf before | yes | no |
| An insert that knew of a paint does not carry it | yes | yes |
| A paint holds for its own edit's inserts | yes | yes |
| A late copy paints what the earlier one spared | no | yes |
| An insert is spared only by the copy that it had seen | yes | yes |
| An insert is spared by a copy that is not open there | no | yes |
| A write replaces only the copy that it had seen | yes | yes |
| The first copy's looks stay | yes | yes |
| Strength is ignored | yes | yes |
| Registers are changed in place after a freeze | yes | no |
| A cold history's log leaves out an edit's values, if it has no ID | no | yes |

A copy that skipped its values in a parallel batch was caught by the twins of `batch_test.go`.

## What it costs

| 3 million characters | plain | 130,000 runs, with 30,300 looks |
| --- | --- | --- |
| memory | 3.3 MB | 7.8 MB |
| the looks in the image; in the import's entry | | 0.46 MB; 1.2 MB |
| import | 5 ms | 170 ms |
| encode; decode | 1 ms; 2 ms | 40 ms; 26 ms |
| a keystroke, which with looks also reads its neighbour's | 4.9 µs | 10 µs |
| `Slice` of 100 characters; `Runs` | 1.3 µs; 1.3 µs | 1.2 µs; 1.9 µs |
| all the runs; the same under a paint that is not folded | | 9 ms; 33 ms |
| a paint of the whole text; the same with the sweep that folds it | | 13 ms; 55 ms |

100,000 registers take 14 MB (24 MB until they are folded), and 0.95 MB in an image. One edit writes them in 260 ms.

| a plain document, three runs each in turn | before | after |
| --- | --- | --- |
| Peak, thousands of edits a second | 52, 47, 46 | 51, 54, 63 |
| its memory; its image | 66.35 MB; 19.86 MB | the same |
| its garbage for each edit | 1,560 bytes | 1,280 bytes |
| batches at Hot's rate with a short window, µs an edit | 14.6, 21.7, 19.9 | 15.6, 18.9, 19.7 |

The full `BenchmarkHot` was not run.

**The first version was not free.** The pointer to a leaf's looks took the leaf from 320 bytes to the next size class, 352, so another field was narrowed.
And the walk over an edit's characters held its whole merge, which the compiler then allocated for every edit of a batch. The walk now holds only what it needs.
`Apply` had always allocated its merge for a like reason, and no longer does.

## What stays costly

- **A look is one string.** A paint of 2 KB over the whole contract is copied into each of its 30,300 looks, and the document then weighs 68 MB. Whoever plans a paint must keep its value short, and put a long one in a register.
- **A stack is copied when it grows.** With 1,000 paints of the same words in the window, each takes 0.15 ms, and with 10,000, 2.6 ms. 2,000 nested paints weigh 68 MB until they settle. `Weight` counts that.
