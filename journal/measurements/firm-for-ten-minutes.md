# Firm on twelve machines: ten minutes, and two faults

**The questions.** A machine of 32 cores cannot carry 50,000 edits/s through twelve nodes, nor lose one machine's power.

1. Do rate, tail and memory stay flat for ten minutes at 50,000 edits/s? All earlier runs were under a minute a rate.
2. How much of the wait for votes is the machines' own network? A bare echo between the same machines, during the load, gives the least that any build could show there.
3. When one machine loses its power and another freezes, does any edit or watcher wait over a second?
4. Do watches that go back end the harm that leaving a slow node did?

**The smallest cluster** is the target's 3 × 4 nodes of 8 cores, and three load machines a site, since two ran out of descriptors.
