# The pool: holds, and changing the limit

## Holds

A hold takes tokens out of an account's quota, in an entry, so held plus spent cannot pass the limit for the same reason that spent cannot. The hard part is giving them back exactly once.

- **One log closes a hold**: its *keeper's*. An edit that settles it at another site asks the keeper to pass it, which costs that edit one round trip. We considered paying such an
  edit from ordinary quota and letting the keeper release the hold afterwards. That is faster, but fails exactly when a hold matters: when the pool is otherwise empty.
- **Its site is lost.** The hold stays. The survivors drop that site as soon as someone needs the hold (after about a second), and the roster's first site keeps it from then on.
- **A hold is a guarantee, not a permission.** An edit that costs more pays the rest like any other, and one that costs less frees the rest. An edit that names a hold that is unknown, expired or used pays in full, and gets 429 only if the pool cannot cover it.
- **Abandoned**, it is released at its expiry, by its keeper's clock. A wrong clock frees it early or late, and never twice.
- **At midnight** it lapses with its day, since a day never reopens. The edit is then charged to the new day, whose pool is full.
- **Repeats.** A reservation retried at several sites at once may hold at each for one link delay; then all copies but one are discarded. A closed ID is remembered for at least 30 s, while clocks agree. A repeat after that holds again, until it expires.

## The limit

Raising is easy: one account mints. Lowering is not, because each of 192 accounts may spend its part of *every later day* without asking.

| option | why not |
| --- | --- |
| A decree that every account adopts | 192 entries that are not one fact. If midnight or a fault falls among them, that day's limit is neither the old nor the new. |
| One shard issues each day's tokens | Every day starts with a wait, and with that shard down nothing is spent. |
| **Later days' tokens are tokens too** | Chosen. |

An account has a second purse: tokens that it gets on each later day. They move by the same gives and takes. To lower the limit by n, an account gathers n of today's tokens and n of those, as a large edit would, and
destroys both in one entry. So the change is atomic, counts only once committed, and cannot go below spent plus held: those tokens are not there to gather. After a raise, accounts that are far below an even share ask for it, once.

Two administrators who raise 100 to 150 and to 170 must not make 220. So one log at a time, the *steward's* in shard 0, may change the limit, and that right is passed as a hold is. Changes thus have one order, and the last wins.

**The price.** Later days' tokens that are in flight at midnight belong to nobody for the day that then begins. That day can be spent only to below its limit, never above. They move only for a second or so around a change of the limit, unless the taker's shard is down.

## A sum of shards seen at different moments

[The release's check](release-check.md) found `spent` plus `held` over the limit in `GET /v1/pool`, and `f054365` capped `held` in stale answers. That was too little.
With one node of a group 300 ms behind, and so not stale, a test got 500,000 spent and 1,000,000 held of 1,000,000. After a raise it got **1,500,000 spent of 1,000,000**, which no cap on `held` mends.

**The cause.** The answer adds 64 shards, each as it is when asked. One may show tokens taken and used while another does not yet show what freed them: a release, a raise, or the refund of a copy that raced across midnight.
In a model with one shard held back, the excess is never more than the takes seen less the gives seen. A lowered limit tears `held` in the same way. Within one day a refund never lowers `spent`, so it tears nothing.

| option | why not |
| --- | --- |
| Cut each shard's holds by the gives that it has not seen | Unsound. It may have passed on tokens that it has not seen itself take, and a hold that is still open would vanish from the answer. |
| Cut the sum by the takes less the gives | While no quota is negative, that allows just what a plain cap does. It needs counters for past days, which are not kept. |
| Always cap | After a raise it hides open holds and leaves `spent` over the limit. It would also hide a real excess from every check. |
| Wait until every take has its give | Tokens move all the time, so under load that might be never. |
| **Sum again while the sum is over** | Chosen. A take follows a committed give, so a shard that is not stale has the missing entries within a second. |

So an answer that is not marked stale is never altered. A stale shard may not catch up, and a cut-off site must still answer: only then is `held` bounded by what is left, which is all that can still be held under that limit.
If the charges alone are over, the site cannot know the limit, and says 503 `behind`. A real overspend would show as that error, for good, at every site.

## A covered edit was refused

The release's check twice saw 429 for an edit that its hold covered, with the pool dry and the edit sent to another site than the hold's. One came after 1.6 s.
That fits a change of ours, b4caec3, which refuses a request after 1 s if another account has waited longer for the last tokens. An edit that waits for its hold to be passed has no place in that line, so it always lost.
Since e527760 the rule is only for plain charges. We found this by reading, did not reproduce it, and have no test for it. The other refusal came after 0.27 s, just before its hold expired, and is not explained.
