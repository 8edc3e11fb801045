# A busy or slow cluster comes to rest

Status: stands. [An independent check](../measurements/check-of-settling.md) has the figures on real processes.

## The problem

Three remedies each made more of the trouble that they were for.

- **Moves for load.** [Firm on twelve machines](../measurements/firm-for-ten-minutes.md) moved about 50 shards under a steady load, and fell to half its rate. Each move made a node late, which asked for the next.
- **Giving shards back.** A node that was steady only while it had no shards got five back after 15 s, and lost them 36 s later.
- **Limits on silence.** When every node was short of CPU, each dropped, retired and replaced the others, for minutes after the load had ended.

## What was built

| rule | where |
| --- | --- |
| Moves for load come in rounds. The pause after one is 30 s, and doubles up to 16 minutes. A late node takes no shard unless the host has half as much work again, and no shard comes back within 10 minutes. A node that has started, drained or been taken for dead waits for no pause. | `placement.Intake` |
| Each time that a node falters with shards, its wait for more doubles, up to 8 minutes. A restart forgets that. | `placement.Relapses` |
| A late node takes over from a neighbour that falters only once their site has been retired for it. | `reconciler.planner` |
| Nobody is blamed for being about as slow as the best site that the judge hears. Limits stretch, up to 16 times, until that one keeps them. | `health.Pace` |

No lease or fence rests on these limits: a wrong grade costs time only. An operator's override still lapses by the plain ones.

Six nodes were each stopped for up to 0.9 s, and then run for up to 0.8 s, for 70 s. These are replicas' events, summed over the nodes, in one run each.

| | views entered | retirements | shards moved |
| --- | --- | --- | --- |
| release 0.3.1 | 2,766 | 158 | 224 |
| before | 3,030 | 74 | 214 |
| with stretched limits | 0 | 0 | 0 |

## Wrong guesses

- **A pace was forgotten at the first lull.** Slow nodes have lulls by chance, and the limits snapped back in each. It now takes up to 10 s of steady answers.
- **Gaps counted, whoever caused them.** A site whose own links came and went saw both others as slow, and then took up to 19 s to notice a death. A replica that keeps its own time and hears nobody now counts no gap.
- **A late node never took over from one that faltered.** Where all were late, that site stayed retired, and the next loss would have needed a person.

## What it costs

A node that falls silent just after a slow spell loses its shards after 7 to 13 s, and not 5 (simulated, 8 seeds). Ten seconds after the spell it is 5 again. The other two sites take edits meanwhile, but guarded ones wait if it was the decider.
Beside late neighbours, a node that falters is dropped and retired where it used to be replaced at once. A real change of load can wait 16 minutes for its move.

## Beside it

**A slow or hung disk hands its shards off beside a lost site,** where it [used to wait](slow-disks.md#not-reached) for that site's retirement. The host puts off its pledge, since a pledged incarnation cannot be inherited, and waits until the partner holds all that it has.
At first the learner stopped once the partner missed the hung host. The host gave it the shard all the same, and that blank replica then needed the lost site. The learner now goes on.

**The rules on disks read one `Standing`,** and the model asks the product's `view.Plan` about every group in two of its searches. One decision changed on purpose: a successor whose disk no view knows yet is not lost, since it has forgotten nothing. With one wiped site beside it, that had needed an override.

**A watch gets its last news as its replica stops,** and so has a whole beat to find the next one before it looks stale.

Counting a restarted attester that has heard all nodes but one would end `witness-2`. It was [put to the model](beside-a-retired-site-informed.patch) as two weakenings, with no result on record, and was not built.
