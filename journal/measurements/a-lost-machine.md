# A lost machine among twelve

**The questions.** One machine of 32 cores cannot carry 50,000 edits/s through twelve nodes, nor lose one machine's power.

1. What does [one budget for work that can wait](../decisions/one-budget.md) gain by itself when a machine is lost, and how long does the full copy then take? On four cores the load and the other sites are as starved as the neighbour, so the waits say nothing.
2. With all of this release's speed work, what does an edit cost a site, and what do a power cut and a freeze cost the clients?

**The smallest cluster** is the target's 3 × 4 nodes of 8 cores, and three load machines a site, since two run out of descriptors.
