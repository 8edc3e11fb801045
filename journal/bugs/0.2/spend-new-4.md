# spend-new-4: after a rewind, two sound sites waited at each midnight for a slow third

The fix of [spend-new-2](spend-new-2.md) brought it, and an independent check of that fix found it.

## How it showed
On real processes, with days of 8 s, two clocks ran fast and were put right. The links of the site that may change the limit were then slowed, and edits of one token were sent to another site.

| added each way | the longest wait at midnight |
| --- | --- |
| nothing | under 0.4 s |
| 0.4 s | 1.2 s |
| 0.9 s | 2.1 s |
| 2 s | 503 after 3 s; none was acknowledged until 4.6 s after midnight |

With that site killed, or unable to hear, from 3 s before midnight, no edit took over 0.7 s. Edits that cost nothing do not wait.

## Cause
Once the day has ever gone back, each day waits for an entry from the one log that may change the limit. Its site must learn of the day, commit the entry, and report it.
A site that is silent is dropped, and another acts for it. One that is heard and keeps up, however late, stays in the view.

## Fix
Once the day has gone back, a site that finds the owner slow, and the third site well, asks at once for the right to change the limit. That is the pass that a change of the limit already uses, so safety rests on nothing new.
An owner that turns slow just before midnight has no time to pass it. But it opens the day by clocks that it heard earlier, so the wait is one crossing of its link, or a view change if that is over 1.2 s.

## Tests
In `pool`: `TestTwoSitesDoNotWaitAtMidnightForASlowOwnerOfTheLimit` is the reproduction. `TestTwoSitesWaitBrieflyForAnOwnerOfTheLimitThatTurnsSlowAtMidnight` and `TestASlowSiteCanStillChangeTheLimit` guard it.
On real processes, as above, the longest edit over three midnights took 0.6 s with 0.9 s added, and 0.7 s with 2 s. None got 503.

## Cost
One entry when the owner turns slow. After a rewind, each change of the limit at a slow site must first fetch the right, which takes another of its round trips, and may get 503. Another site takes it promptly.

## Not built
To let shard 0 form a view without a slow site. It would ask to return at once, and each view change with it would hold up that shard's edits.
