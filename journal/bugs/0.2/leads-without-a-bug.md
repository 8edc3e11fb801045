# Four leads that led to no change in the code

Each came from a tester, who read the code.

| The lead | What was found |
| --- | --- |
| A refill from a donor with a shorter `--history` | The site lacks what its donor had expired. It lists what it had and what came later, its text is right, and its refill ends: the scenario `history-from-a-donor-that-keeps-less`. The guide says to give every node the same. |
| The checkpoint before an install, on a full disk | By reading only. With less than half of its reserve free, a node hears no other site, and applies nothing more. So it takes at most one such checkpoint, of a log that is a few megabytes. The install would need more room than that. |
| Holds expire late beside one slow clock, while a site is away | They do, by as much as that clock is slow, or until the third site returns. Of two clocks either may be wrong. Going by the later would end a hold early and charge a running call in full, as in [spend-6](spend-6.md). The absent site's last reading cannot decide, since that clock may have been fast then. A late hold can still be released. |
| Once all certificates have expired, renewing them one at a time waits | By reading only. A renewed node must refuse the expired ones, and a node that starts waits for the others. The guide now says to restart them together. |
