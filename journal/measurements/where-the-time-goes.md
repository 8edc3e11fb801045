# Where the time goes: Firm on twelve machines

Status: the question is written, and the first run is under way.

**The question.** At full size, with security on, where does an edit wait, and are the machines then computing, sending, on disk or idle?
A machine of 32 cores holds one node a site and its load. It cannot hold four nodes of eight cores a site, nor show whether the slowest machine is slow or only has more to do.

**The smallest cluster for that** is the target itself: 3 × 4 nodes of 8 cores, and two load machines of 8 cores at each site.
