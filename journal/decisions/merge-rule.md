# The merge rule, and purging it a leaf at a time

Status: partly replaced: its marks of overlap, by [conflicts that last](conflicts.md).

**Problem.** Concurrent inserts at one spot need one order at every site, whatever each site has purged, without shuffling two people's typing together.
The design chose FugueMax in the form of the YjsMod scan, and its prototype showed how the rule survives purging (fences, and origins renamed *near* or *far*).
But the prototype purges the whole document at once (100 ms, the design's figure), and scans every rival at a spot. We kept the order exactly, and changed how it is reached.

## Other rules, on paper only

- *RGA* needs no origins (2 MB less at Peak) and finds its place from a minimum timestamp per leaf. The study has it interleaving backward typing in 5,000 of 5,000 trials.
- *Plain Fugue* needs one origin, not two, but also whether the right neighbour descends from the left one, which has to outlive purging. That is a new proof for 1 MB.

## Purging without stopping

An unsettled insert names its neighbours by their dots. When a neighbour settles it loses its dot, and every insert that names it must be renamed in the same instant.
Those inserts can be in any number of leaves. We considered:

1. *Rename the whole run in one step.* Unbounded: 400 agents in one sentence make a run as long as the window.
2. *Forget a dot only when everything concurrent with it has settled too.* No renaming at all, but dots live half as long again.
3. *Keep the dot of any settled segment that touches an unsettled one.* At Peak that is most of them, and at a spot that is never left alone the dot outlives its 30 bits.
4. *Give each leaf its own horizon.* A sweep goes left to right. A leaf's origins are named as of that leaf's horizon, and the rule names its own neighbours
   both ways, and uses whichever fits the leaf it is reading. Only the last settled segment of a leaf can be named from a leaf not yet swept, so it alone keeps its dot for one more sweep.

We built the fourth. A snapshot stores the sweep's position, so encoding needs no purge of its own.

## Many rivals

Three shapes of crowd, each linear in the prototype:

- *Same neighbours.* They lie in key order, so we bisect blocks and then leaves for one that precedes us. The scan may start at any such rival, so a bad probe costs time, never the result.
- *Text that hangs from other unseen text* (everyone appends). Each leaf and block keeps its oldest origin for each site. If none is in the base, it cannot change the outcome.
- *Chains to the left* (everyone inserts at one offset). One bit, set at insertion, says that an insert is glued to its right origin; then that origin is the one that counts.

Edits/s for k inserts at one spot, `BenchmarkRivals` at b5aa7e4 (5-15% less since; see text-speed.md), on a very busy shared machine (load average over 100 on 32 cores). The prototype's row is the study's, from a quiet one.

| k | 400 | 10,000 | 60,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| prototype | 91,000 | 9,900 | 3,100 | |
| same base | 162,000 | 144,000 | 96,000 | 44,000 |
| appends at stale bases | 287,000 | 155,000 | 92,000 | 41,000 |
| one offset at stale bases | 284,000 | 84,000 | 43,000 | 7,200 |

The last figure showed a wrong guess: a probe that landed among a rival's descendants found no rival, and sent the bisection left. Probes now pass over such leaves.
After that, k = 60,000 gave 46,000 and k = 250,000 gave 24,000; a million still did not finish in 55 s. One case stays linear in the gap: an unglued rival whose right origin we have not seen.

A trap: an insert goes by the dot of the copy that arrived first, and a base may hold only a later copy. Summaries are therefore tested against a base widened to those first dots.

## Keys, overlaps and authors

- **Keys stay 64 bits**, though they are a quarter of a snapshot and do not compress. Equal keys at one spot mean "the same edit", so a collision loses an insert.
  48 bits would save 0.5 MB, and lose one in about 150,000 crowds of 60,000.
- **An overlap** is an edit that inserts, and deletes a character that a concurrent edit also deleted. Marking only the later arrival would differ between sites, so both are marked, and as whole edits.
  A mark lapses when the horizon passes its edit. So marks, unlike text, can differ between two reads of one version. [Conflicts that last](conflicts.md) have since replaced them.
- **Copies of a request must have one author.** A site keeps the author of the copy that it applied first.

## How we know

`TestAgreesWithModel` runs three sites against the textbook rule, one item a character and never purged: retries, lag, snapshots, freezes, sweeps stopped half way, leaves of two segments,
and counters just short of 2^29, 2^30, 2^32 and 2^50. It compares every change, length, range, difference and passage. Two runs of 12,000 seeds passed.
Its only failure so far was its own: it let the horizon move back. To see that it can fail, we broke the engine, and noted the first seed to object:

| taken out | seed | taken out | seed |
| --- | --- | --- | --- |
| most fences | 92 | widening the base for copies | 5 |
| far origins | 7 | the key test in the bisection | 0 |
| the kept dot at a leaf's end | 14 | left origins in the summaries | 4 |
| "is its right origin in the gap", as never / always | 4 / 44 | moving exceptions in a split | 4 |
