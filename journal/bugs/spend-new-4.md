# spend-new-4: after a rewind, two sound sites wait at each midnight for a slow third

This is open. The fix of [spend-new-2](spend-new-2.md) brought it, and stays, since that bug overspent.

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

## Tests
`TestBugTwoSitesWaitAtMidnightForASlowOwnerOfTheLimit` (`pool`) is expected to fail.

## Still to try
Nothing was built. Pass the right to change the limit away from a site as soon as it is slow, or let shard 0 form a view without it while a day waits.
Waiting only on dates that were opened before would make it much rarer, but a node cannot yet prove that no shard has opened a date.
