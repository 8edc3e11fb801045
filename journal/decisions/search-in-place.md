# The Day load, and searching the text where it lies

Status: stands.

**Problem.** Peak's agents get their offsets for nothing. A real agent searches and quotes, and in 0.1 a search or a replace with no range copied the whole text: 21 ms of CPU in the aged 3 MB contract.
The target was 1 ms, and a search's p99 of 20 ms under the Day load.

## First the load

`quillmesh bench day` is described in [docs/bench.md](../../docs/bench.md#the-day-load). The hard part was checking every search. A watcher is not shown every version, so the load has no text to compare an answer with.

- *Search `at=` a version that the watcher has.* Exact, but no agent does that, and it would not measure the newest text.
- *Read the whole text for each search.* Exact, but it costs more than what it measures.
- *Tie the answers to each other.* We chose this. The agent takes its words from the watcher's text, so it must find them. The read at the search's version must have the match in its place. The replace must then
  delete only those words in the text of all three watchers. Searches that find nothing, and one in a thousand others, are compared with a scan of the whole text.

Before any change, at a fifth of the rate (`--rate 400 --duration 30s`), one run each on a busy machine (load average 30 to 110 on 32 cores), so trust only the cores:

| | cores a node | search p99, ms | acknowledgement p99 above the floor, ms |
| --- | --- | --- | --- |
| 0.1 (834a5a7) | 2.22 | 340 | 119 |
| just before this change (5cab9f2) | 2.44 | 408 | 233 |

## The options

Half of the questions are about an old version: a quotation is looked for at its base, which is 1 to 30 s old. In that time Day has edited nearly every leaf. That rules out most designs. Only the last was built.

1. *Scan the leaves without copying.* Most of the 21 ms is deciding which of several hundred thousand segments are visible, and not copying them.
2. *Keep each leaf's newest text, or a filter of it.* Good for searches, and of no use at an old base.
3. *Keep the index of every version that a search has returned.* That is a few hundred versions a second for two minutes, and a base that came from a read or from another site would miss.
4. *A filter of the sequences within each segment, deleted or not.* It holds at all versions, but typed text is one segment for each key, so it has no sequences, and its leaves could never be skipped.
5. *A filter of every sequence that the leaf can show, at any version from some base on.* Which segments are side by side depends on the version, and 50 keystrokes could in principle be shown in 2^50 ways.
   But a version holds each site's edits in order, so there are 51. The builder follows each possible reading of the leaf, with bounds on the versions that give it, and joins them after any segment of three bytes.
   If there are more than 128 at once it gives up, and the leaf is read whenever it is searched at an old version.

We built 5, and 2 for leaves that have not changed since the version asked for. The filter has four bits for each sequence of four bytes, after case is folded.
A match can span leaves, so the search carries from leaf to leaf the most bytes of its words that may have been matched so far.

The filter starts from the reader's base and not from the horizon. The window holds minutes of collisions that no current base can see, and a filter for all of those would be full, or given up.

**Who pays.** Readers build summaries, on frozen leaves. An edit only drops the two pointers of its leaf. `BenchmarkPeak` (`-age 500000`) has 27.9 MB of heap against 27.8,
and its rate could not be told apart on the busy machine (105, 85 and 86 thousand edits/s against 112, 101 and 86). Once the aged contract has been searched at new and old versions, it weighs 36 MB instead of 26.
Summaries stay until their leaf changes or the document leaves memory.

**No shared turn.** A question that has gone through 256 KB takes one of its own caller's turns, of which there are a quarter as many as cores. So one caller cannot take all the cores, and nobody waits behind another.

## Results

Day at its full rate (`--warm-up 2s --duration 25s`), with all three nodes and the load on one quiet machine of 32 cores. Three runs of each build, alternately; the worst site's figures, in ms. Every run passed every check.

| | search p99 | acknowledgement p99 above the floor | seen elsewhere, p99 | cores a node |
| --- | --- | --- | --- | --- |
| target | 20 | 10 | | 2 |
| 0.1 | 971, 12,270, 573 | 764, 11,844, 380 | 764, 11,660, 379 | 8.4, 8.0, 8.5 |
| now | 8.3, 7.5, 9.5 | 18.4, 16.7, 20.5 | 25.5, 24.1, 27.2 | 2.8, 2.5, 3.0 |

The search's target is met, and the other two are not. The newer build also has the engine's other changes since 0.1.

With Kestrel Bay killed and brought back (`--fault kill --duration 10s`, three runs), every check passed. A search's p99 was 15 to 19 ms, and the other nodes took 3.8 to 4.0 cores.
The acknowledgement's p99 was 130 to 131 ms above the new floor, which is far from the target. We did not trace it. Two suspects are the reservations and bases that the killed site had not yet passed on,
and the handshakes of the clients that move.

One question in the aged contract, in µs of CPU with the four edits before it (`go test ./internal/formats/clause -bench Aged`, three runs on the quiet machine):

| | |
| --- | --- |
| the four edits alone | 51 to 66 |
| a search for a passage | 460 to 580 |
| a quotation, on a base up to 30 s old | 730 to 810 |
| a search for two common words | 1,060 to 1,190 |
| an outline | 1,070 to 1,450 |
| a search for a word that is everywhere | 6,900 to 7,000 |

A node pays more than this benchmark, perhaps because other work empties its caches. In three profiles under Day, of 2.6 to 2.7 cores, questions took 30%, the loop 18 to 20%, the collector 8 to 10%, the scheduler 8 to 9%
and watchers 6 to 7%. Over all documents, a whole search request cost 0.6 ms and a whole replace request 1.2 ms. Half of them are in the small documents, so a replace in the contract probably costs about 2 ms, and misses the target.
Building filters is a quarter of the questions' cost. Most of the rest is visiting every leaf's filter, so the next thing to try is one filter for each block, laid out so that one cache line answers for all its leaves.

## What was wrong, and what is left

- We expected building to be the cost. It is the cache: a leaf, its summary and its filter are three misses, one after another, for thousands of leaves. Fetching a block's worth ahead took a search from 930-1,080 µs to 590-630,
  and a quotation from 990-1,930 to 880-980 (three runs of each, side by side on the busy machine). Fetching only the two words of the filter that we expected to look at gave 520-640 and 1,160-1,290.
- Words of up to six bytes can hide in the seam between two leaves, and a common word is in every filter. Such a search goes through all the text, since it must count its matches.
- The first search of a document builds all its summaries, so it reads every leaf, as a copy did. So does the first at an old base.
- The oracle tests (`TestPiecesAgreeWithModel`, `TestAgreesWithOracle`) caught each of seven faults that we put in by hand, such as a summary that outlives an edit, and one that ignores a copied insert.
- On a machine that had no CPU to spare (load average 110 to 325), Day at its full rate collapsed twice. Slow answers make clients open more connections, and a quarter of the node's CPU then went to TLS handshakes.
  In the run that we read to its end, the load ran out of file descriptors, and 223 requests went unanswered for 45 s. No answer was wrong.

## A replace after a search

An agent searches, and then quotes what it found, on that version. Finding the quotation again was 18% of a node in one profile of Day, since it must be shown to occur only once.
A handle in the search's answer would need new clients. Instead the node remembers the range that held all the matches, by a hash of the document, the version and the folded words (`clause.Memo`).
The quotation is still looked for in the text, but only in that range. A search that was paged or had a range is not remembered, and a replace at another site searches as before.

In one profile at 250 edits/s, searches took 7.9% of a node, and the quotations that followed them 0.85%. At 700 they took 6.6% and 1.7%.
The rest of that profile is flat: the loop 25%, watchers 9%, the scheduler 7%, the collector 7%, the history's index 5%.

We also tried keeping each block's filters' headers side by side, to spare a search two cache misses for each leaf. In seven pairs of runs on a busy machine, a search took 610 to 1,010 µs against 560 to 1,400, with medians of 700 and 960.
That is at most 3% of a node, it lost in two pairs, and every edit would have had to invalidate it, so we left it out.
