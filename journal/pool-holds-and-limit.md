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
