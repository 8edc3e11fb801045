# Taking the figures again

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**Problem.** The first published figures had three faults of method. [docs/performance.md](../../docs/performance.md) has the new ones; this is what each change showed.

| fault | change | what it showed |
| --- | --- | --- |
| Four clusters ran side by side | Peak runs alone, and the rest two at a time | The *baseline's* p99 at Peak fell from 13.7 ms to 8.3, and its cost of 5,000 watchers from 299 ms to 35. Its code had not changed. So the old and new pages must not be compared: use each one's own baseline. The host was also quieter |
| Hot ran for 10 s | Three rates also run for three minutes | 50,000 edits/s looks healthy for 15 s in all three runs, and collapses after 85 s. 30,000 holds |
| "Twice the ceiling" was nearly all acknowledged | Overload offers 100,000 edits/s | The final build sheds two fifths and is back in 0.1 to 0.3 s. The baseline queues, and needs 2.7 s, 7 s, or more than the 10 that we watched |

Six rounds, the ageing and the long runs took 50 minutes. That is why the long runs are made once and only for the final build, and why only Peak of the light scenarios has the machine to itself.

**The short search understates the ceiling.** It found 26,250 to 28,125, since its first step, 30,000, failed all three times; yet 30,000 held for three minutes with a p99 of 24.5 ms. That step comes seconds after the nodes start, and 30,000 is at the edge.

## Two collapses

Neither was run again at the time, and we had a profile of neither. [hot-collapse.md](../decisions/hot-collapse.md) has since explained them.

**On one machine** it came about 90 s after the nodes had started on a copy of the aged cluster. [speed-lanes.md](../decisions/speed-lanes.md) suspects the first sweep of the window, which it puts at 130 s, so this run does not bear that out.
The window then held over 4 million edits, against over 6 million in that run. At 30,000 edits/s it passed 3.6 million with no trouble. Once behind, the cluster acknowledged a part of the load, seconds late, until it stopped.

**On separate machines with TLS** it came in the first seconds, straight after three minutes at 35,000. The nodes logged handshakes that they had cut off, and the load machines used 7 of 8 cores and ran out of descriptors.
Our reading is that the load, starting at full rate with no connections, opened more than a node lets strangers hold, and that each one closed was dialled again. So this may say more about a cold start than about the rate; a load that rises slowly was not tried.
[node-recovery.md](../decisions/node-recovery.md) met such a crowd at a starting node. Why one load machine's reads then went unanswered for four minutes, with everything idle, is not known.

**Wrong guess: that one load machine's tunnel was why Hot failed on separate machines.** With one at each site, 25,000 and 35,000 edits/s were all acknowledged where 25,000 had fallen behind, though the code had changed too. But 50,000 still failed.

**A mistake of ours.** A time limit in our script ended the run that was waiting for Kestrel Bay's kill, and the kill then fell in the next run. Both were made again on `051e6ba`, and the page reports the spoiled run too.
