# Placing shards by their work

Status: in the product, from format 13 on. Its moves fed on themselves, and now [come in rounds](settling.md).

## The problem

On twelve machines the first node of each site filled first. We suspected work that only the first node does, such as the pool's limit in shard 0. It was the shards.
Firm's hottest document has a tenth of all edits, and its name falls on the first node. A shard counted as one more only for each 2,500 entries a second, as if an idle one cost that much.
In a study's profiles a shard's fixed work is that of about 260 edits a second. So the hottest weighed 3 where it should have weighed 11.

A later run at full size showed a second cause: [the worst machines were slower](../measurements/where-the-time-goes.md), and not fuller. No count of entries can see that.

## What was chosen

From 10,000 entries a second, `Table.Spread` plans in place of `Table.Plan`. A shard weighs one, and one more for each 500 entries a second. Shards stay where they are, and move one by one from the fullest node to the emptiest until each is within a tenth of the mean.
These are worked out from Firm's names and Zipf's law, for four nodes, by `TestAFirmsLoadIsEvenedOutByAFewMoves`. **They have not been timed on machines.**

| active documents; edits/s | the busiest node's edits against the mean, before (moves) | now (moves) |
| --- | --- | --- |
| 2,500; 25,000 | 1.40 (0) | 1.13 (1) |
| 2,500; 60,000 | 1.33 (2) | 1.05 (2) |
| 10,000; 50,000 | 1.29 (1) | 1.10 (1) |
| 10,000; 100,000 | 1.18 (4) | 1.10 (1) |

On real processes, with two nodes a site and 11,000 edits/s in one document, seven quiet shards left its node in one step, and no more followed in that run of 25 s. Every check passed. The handicap has run only in the simulator.

**A slow machine** takes a handicap (`placement.Strain`). A node is late if its timers are, or if its edits wait 5 ms for a step. After 15 s of that, its shards count for a quarter more.
It does so only while a neighbour is on time and no move is under way. A copy makes a node late too, and when all are late a move only adds work.

Four things keep moves rare. A load rises after 6 s and falls after 5 minutes, as before. There is the band of a tenth. A move must have been planned for 5 s before its copy begins, since each node's loads arrive by themselves. And a step of a handicap lasts half an hour.

## What lost

These were reasoned, and not built.

- **Finer units in the old plan.** It evens weights out exactly, so each rise of any shard would move another.
- **Evening out exactly, once the band is left.** That is true hysteresis, but the plan has no memory. It would change as soon as the first move entered the band, and throw the other copies away.
- **No format.** An old and a new neighbour could each plan a dead node's shard for the other, and neither would take it.

## What it costs

When the load has gone for five minutes, the old plan evens out the numbers again. So a daily peak moves a shard or two in the morning, and as many at night.
Watchers stay at the old node, at the cost of a hop. A handicap is forgotten at a restart. The load program now follows an acknowledgement's `owner`, as our clients do; it used to go on sending to the old node.
A busy contract still shares its shard with a sixty-fourth of all documents.
