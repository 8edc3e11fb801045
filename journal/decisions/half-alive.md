# Half alive is no worse than dead

Status: stands.

## The problem

An independent check found four faults that did more harm than a death. None lost an edit.

| fault | harm |
| --- | --- |
| a site in a crash loop, or far behind on a link of 250 KB/s | it was never retired, so a crash at a second site stopped all writes for as long as the fault lasted |
| a node of a group in a crash loop | it kept its shards from a healthy neighbour |
| a node that ran a tenth of the time | it went on deciding, and guarded edits at the other sites had a p99 of 1.6 s above the floor |
| a replaced process that lived on | it took its replacement's large messages, so that never became ready |

The first three have one cause. Retiring, takeover and the choice of the decider each measured the time since the last answer to a probe, so every sign of life began the wait again.
The fourth is apart: only control and redundant connections preferred the later of two processes. Bulk connections now do too.

## The design

`health.Record` keeps the fact that was thrown away. A gap in someone's work adds to their arrears, work takes as much off as it lasts, and only 1.2 s of unbroken work clears them.
A dead site's arrears are its silence, so the limits of 1.2, 10 and 15 s keep their meaning. [The protocol](protocol-in-full.md#when-to-propose-and-with-whom) has the terms.

No numbered rule changed, and so neither did the model. It already lets a pair form a view or pledge at any moment, and lets a node be replaced while it lives. Only the moments have changed.

## What failed

The simulator now has these faults, with a dead site among them under the same limits. It rejected these versions:

| version | what happened |
| --- | --- |
| retire on arrears, and nothing else | A life that was just long enough proposed its return and died. That ended the retirement, and the next such life left the other two promised and waiting. So a site that flaps now puts off its return. |
| drop a limping member only when it is waited for | One that did not decide was never dropped, so never retired. A restart elsewhere then took over 2.8 s, since its view change needed the limper. |
| a flapping site holds back only while the other two work | When one of them restarted, the limper joined in and held up the view change: 3 seeds of 500. It now also holds back if it is retired, and is not invited. |
| drop a member whose record shows a gap | A distant site's updates show it at work before its answers to probes do, so it was dropped on each return, for ever: 5 seeds of 500. The gap is now counted from when it was last seen at work in this view. |

These were reasoned about, and not built:

- **Members refuse a flapping site's proposal.** They judge at different moments, so one may promise while the other refuses, and the first then stops acknowledging.
- **Take over from any replica that does no work.** A new host that is still copying does none, and a returning node would take its shards. So the neighbour must also see the node itself falter.
- **Leave an unsteady node out of the plan.** A node that has restarted has no record of the others, so plans would differ for 15 s, and a dead node's shard might be in nobody's. The probation only holds back handoffs, which one node decides.
- **Take over from an ended process before it is retired.** That would save about a round trip. But a second site's disk that was lost in that moment would then need an override.

## Figures

Real processes on one machine, with the standard delays and two nodes at the farthest site. Eight writers stay at that site's healthy node, each with a document of the ailing one, for 14 s.
Every acknowledged edit was found once in its text. Each cell has three runs, alternating with the other build, from before restarts were sealed.

| the node is | longest wait before, s | after, s | edits acknowledged before | after |
| --- | --- | --- | --- | --- |
| killed | 4.3 to 4.4 | 1.2 | 472 to 484 | 592 to 600 |
| frozen | 4.4 to 4.6 | 4.4 to 4.5 | 466 to 480 | 470 to 480 |
| in a crash loop, with 1 s between lives | the whole run | 1.2 to 1.4 | 104 to 112 | 586 to 600 |
| the same, with 0.1 s | the whole run | 2.2 to 2.7 | 106 to 112 | 544 to 552 |
| running for 0.1 s in each second | 2.0 to 6.0, and slow throughout | 1.9 to 2.3, and slow for 4.5 to 5.3 | 152 to 193 | 459 to 491 |

With the limping node at the deciding site, guarded edits at another site were slow throughout, and 227 to 232 were acknowledged. They are now slow for 3.8 s, and 376 to 399 are.

## What it costs, and what is left

- A site that is behind for 15 s is retired, as a silent one is. If a second site is then lost for good, writes wait for it or for an override.
- The start that ends a crash loop proposes its return only when it is 1.2 s old.
- A node that takes more than about 0.6 s to restart finds its shards gone, and copies them back. That used to take 3 s.
- The start of a crash loop may still cost the other sites a view change for each of its first lives.
- A frozen or limping node still costs its own site over 4 s. Silence cannot be told from a pause any sooner, so the cure is to pass requests to another site meanwhile.
