# The pool: holds, and changing the limit

Status: stands.

## Holds

A hold takes tokens out of an account's quota, in an entry, so held plus spent cannot pass the limit for the same reason that spent cannot. The hard part is giving them back exactly once.

- **One log closes a hold**: its *keeper's*. An edit that settles it at another site asks the keeper to pass it, which costs that edit one round trip. We considered paying such an
  edit from ordinary quota and letting the keeper release the hold afterwards. That is faster, but fails exactly when a hold matters: when the pool is otherwise empty.
- **Its site is lost.** The hold stays. The survivors drop that site as soon as someone needs the hold (after about a second), and the roster's first site keeps it from then on.
- **A hold is a guarantee, not a permission.** An edit that costs more pays the rest like any other, and one that costs less frees the rest. An edit that names a hold that is unknown, expired or used pays in full, and gets 429 only if the pool cannot cover it.
- **Abandoned**, it is freed 400 ms after its expiry, by the middle one of the sites' clocks, and never twice.
- **At midnight** it lapses with its day, since a day never reopens. The edit is then charged to the new day, whose pool is full.
- **Repeats.** A reservation retried at several sites at once may hold at each for one link delay; then all but the last to expire are discarded. A settled or released ID is remembered for at least 30 s, while clocks agree. A repeat after that, or after the hold's expiry, holds again.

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

[The release's check](../measurements/release-check.md) found `spent` plus `held` over the limit in `GET /v1/pool`, and `f054365` capped `held` in stale answers. That was too little.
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

**Shards that move.** The check then found a healthy site's pool stale (finding 20). In one round the site really was stale on 8 shards that another site was handing over: that is finding 18.
Three other answers came after just 2 s. A sum needed one instant at which all 64 shards answered, and shards move in batches that overlap, so there may be none for seconds.
Now each shard's last answer is kept while the others are awaited, for as long as it is not stale. With two nodes of three drained and restored four times, on a busy machine,
19 of 1,784 answers were stale before, and 0 of 1,770 after; the longest wait fell from 2.2 to 1.2 s. The same run on a8b4760 had none stale, so for the check's three answers this cause is inferred, from their 2 s and the moves around them. Two also fell in overload.

## An edit that was paid for got 429

The release's check twice saw 429 for an edit that its hold covered (finding 17). We guessed at one cause, changed a condition (e527760), and could not explain the other.
The simulator had been blind: it had no such rule, and with two shards of 64 running no site ever saw the pool as dry. Now its oracle knows what each hold was granted,
and in the seeds from 500,000,000,001 the other shards have spent their share. Before the fix, 24 of 400 such seeds refused a covered edit. There were six ways.

| how | fix | story |
| --- | --- | --- |
| The check's first case. After 1 s a request gave way to any account that had waited longer for the last tokens, even if it waited only for its hold. The guess was right. | `Admit` says what a request waits for | `hold-slow-to-pass` |
| The pass did not come within 3 s, and every wait ended in 429. So did a release's. | 503 `behind` | `hold-never-passed` |
| The hold had not reached this site, nor had the raise or release that paid for it, so the pool looked empty. | see below | `hold-not-yet-known` |
| The check's second case, first half. Other sites' clocks are heard late, so the middle clock is 80 ms behind at Northmoor and 40 ms at Varnholm. A hold made at one was 40 ms short at the other. | A hold is made by the latest that the middle clock can be, and expires by the earliest | `hold-passed-as-it-expires` |
| Its second half. The site that had just fetched the hold freed it as expired, while the edit waited. Others in line took the tokens. | Not while a request waits for it, and only 400 ms after its expiry | the same |
| A reservation was retried at a second site, and the first site's copy, with an earlier expiry, counted. | The last to expire counts, and an expiry leaves the ID open | `hold-asked-for-twice` |

The second case needs over 64 requests waiting, so that they are tried only on a tick, which is why it took 10,000 edits/s. The old code refuses in 4 of 21 timings 5 ms apart. We never hit that window on real processes.

**The new seeds found worse.** In 5 of 1,500, the *retry of an acknowledged edit* got 429, against the contract. A comment argued that an edit applied elsewhere is never ruled out here, since its cost still looks free.
It does not, if it was paid from a raise or a release that this site has not seen.

| option | why not |
| --- | --- |
| Every 429 waits for a probe | Built first, and it passed 1,500 seeds. But every refusal then takes a round trip, and the target is 5 ms. |
| Freeze a raise's tokens until all sites report it | Not built. A meeting spreads them over three accounts, which must then all stop while a site is down. |
| **Announce a raise, and make it 800 ms later** | Chosen. |

A site refuses at once only if the charges alone rule the request out, no raise is announced, and it has news of both other sites from the last 650 ms. Otherwise it first waits for a probe, as a 404 does.
**The price:** a raise takes 0.8 s longer, and while a site is down or slow, or the last tokens are held, a refusal takes one round trip. `bench dry-pool` on a quiet machine has refusals at p99 0.6 to 1.1 ms in three runs, as before.

**From outside**, `TestADryPoolRefusesNoEditThatIsPaidFor` runs three real nodes with a dry pool, a changing limit and a link that is sometimes slow, on a busy machine:

| | holds settled at another site | covered, and 429 | retries of acknowledged edits | of those, 429 |
| --- | --- | --- | --- | --- |
| a8b4760, 60 s | 2,334 | 88 | 2,493 | 165 |
| 2ddc538 and later, 60 s and 100 s | 3,928 | 0 | 3,304 | 0 |

Its 6 s form, which is in `make test`, failed on a8b4760 three times of three.
At 2efa8fe, 20,000 dry seeds granted 984,488 holds and refused 526,531 edits, none wrongly. One seed failed, 500000010610, because the simulator wanted an acknowledgement 84 ms after a total cut, before a probe could return.
It now first requires every site to hear another within 340 ms; a second reader found that as strict.
At 0b3f4c6, on a quiet machine, the check's two seeds (564804931 for 7 rounds of 30 s; 471445578 for 2 of 90 s, so with other faults) settled 29,052 holds with nothing wrong or late. A run of the second on eight overloaded cores had nothing wrong, and much late.

**A seventh way: one fast clock, heard alone.** At 91595df, three of about 25,000 dry seeds refused a covered edit: 500001103271, 500001100665 and 500001401289. The oracle was right, and the cause was the same in all three.
The keeper's clock was hours fast, and the keeper had been paused. Its readings of the other sites' clocks were then over 2 s old, so "the middle clock" was its own, and it discarded a hold that had not expired.
Now no hold is freed for its expiry until a second site's clock has been heard (`TestOneFastClockDoesNotFreeAHoldAfterAPause`). That only keeps tokens held for longer, so it cannot overspend, and a site that hears nobody could not commit the discard anyway.
With this change alone, the three seeds pass on 91595df. By reading, a hold that is *made* in such a moment still takes its expiry from the one clock, and so may last too long or too short a time.

**What is left**, by reading; no run has shown any of it.

- The notice is a report, not an entry. In a node group it comes from another node than the probe's answer may, so if it is lost, and the raise's own report too, a retry in the next second can still get 429.
- The refund of a copy that raced across midnight also frees tokens unannounced. A site would have to miss it for as long as the new day's pool takes to run dry.
- With one site away and another's clock slow, nobody can tell which clock is right. A hold then says an earlier `expires` than was asked for, and keeps to that.
