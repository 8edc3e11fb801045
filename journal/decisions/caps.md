# Caps are allowances in memory, counted in rounds

Status: stands.

**The problem.** In a trial, one looping agent took 12.7 million tokens in 209 s, and stopped all the others. A budget binds one document, and so one shard. An agent or a matter spends in any of 192 accounts, which do not wait for each other.

**The law.** One account, the granter, knows a bound on what each account will ever have drawn under a cap on a date. It grants only while the bounds add up to no more than the cap. An account draws only up to its allowance.

## Designs

| design | an edit waits | a crash strands | in the logs |
| --- | --- | --- | --- |
| a hold at a home shard | always, 80 to 160 ms | the hold, until it expires | two entries an edit |
| 192 quotas for each cap | for most calls: 100,000 gives each 520 tokens | nothing | a give and a take for each |
| logged grants, with a term for each change of a cap | at its first use of a shard each day | nothing | six kinds of op; 192 entries for each change; a row for each cap in each book |
| **allowances in memory, and rounds (chosen)** | at its first use of a shard, unless it used that shard the day before | nothing | one kind of op; 192 entries for a round of all caps; six numbers in each book |

We began with the third, which had [a model](caps-logged-grants.patch) with 13 planted bugs. Its study had ruled out room that is leased to memory: after a crash "nobody can prove it unspent". That was a wrong guess. Every book must count each site's draws anyway, or a cap that is set at noon could not count the morning. So what is spent is always in the logs, and the only thing to make durable is a promise not to use old grants. That is a ballot, as in a view change. Then the granter keeps nothing on disk, needs no thirds, no shifts and no rule for overdrafts, and a grant waits for no commit.

We also tried on paper to do without the logged promise, and let a view fence an account. Two granters can then each count one shard before its view change and another after, and both complete.

Rules that are easy to miss:

- **A recount stops nobody.** An account takes its allowances into the next round, and reports them as its bound. So a change of one cap, or the loss of the granter, delays only those who run out meanwhile.
- **The policy list's gate is not enough.** It lets a message pass once the receiver has all that is *confirmed*. A cap that is still spreading could be counted by the granter and unknown to the account, which would go on spending under none. So a recount names the digest of the granter's caps, and an account joins only if it has had that digest.
- **A cap may start overdrawn.** Nothing is spent before a grant, not even what an older hold frees.
- **The tail counts only what it draws.** What it frees may be cut.
- **A refusal needs a recall that began after the request came.** Otherwise tokens that were released at one site could not be spent at another straight away. So a 429 from a cap takes up to two round trips to the granter, which also slows a looping agent. A paused one is refused without them.
- **A recall goes to all of a shard's sites,** since any may have ended a hold that another made.
- **The next day's first allowance is asked for today.** The study expected 5.6% of Peak's edits to wait in the first 5 s after midnight. Now none does.

## The day of the upgrade

A cap did not count what was drawn before `finish-upgrade`. Such an op names its agent and document by hashes, and no matter.

| design | why not |
| --- | --- |
| Add up the ledger when a cap is first used | It lacks the holds, is read in jobs, and is incomplete during a backfill. |
| Keep the caps' rows in format 12 too | A node of the earlier release would pass them on in snapshots without keeping them up. |
| Find each op's matter as it is applied | A replica that is still listing its documents lacks the name, so books would differ. |
| **Copy the budgets' rows when format 13 first touches a day, and look up names when a cap is counted (chosen)** | |

The trap was a budget's shifts, which move draws between sites' columns. The rows that are copied have them, so later ones must be copied too, or books differ. But after a site has joined a round, a shift would move draws that it has answered for. So a site's shifts count until its first join, which is a place in its own log.

Beyond 4,096 rows a day, format 12 did not tell a shard's further agents apart. Their draws count against every agent's cap, as they do in a budget. A day on which the first build of format 13 had already drawn is not counted afresh.

## What a restore brings back

A shard of an earlier moment has a hold again, whose room another shard has since spent. The pool freezes until the sum fits, and turns what a debt cannot pay into an overrun. A cap cannot simply do likewise. It may be overdrawn because it was lowered, and its holds must then stand; and a restart of all sites begins a timeline just as a restore does. We first meant to refuse whenever a cap was overdrawn on a new timeline, which would have taken a paused agent's holds at a restart.

So a hold or a debt under a cap notes that cap's version and its shard's timeline, in its extension. On another timeline, and under the same version, it becomes a charge only if all draws fit, leaving out providers' overruns. A granted allowance proves that without a message. For a debt of an earlier day the granter counts that day again. Two shards may each shrink a debt for one excess, as in the pool.

Our first version noted the limit, and passed the model and the simulator's default seeds. An independent check had it refuse a sound hold, by raising the cap and then pausing it. And 10 of some 260 further seeds failed. It shrank sound debts after a restart of all sites, and for a debt from before the clocks went back it began rounds for ever.

## A shard that cannot write

Any view change calls for a new round, and a round needs every shard. So one that waited stopped all capped spending (`caps-3`). Now a granter carries its last complete round's bounds for the shards that have not reported, and goes on granting. That is sound if no other granter has granted meanwhile, and any other must first have counted this one's own account. It recalls and refuses nothing until the round is complete, and serves no cap that has changed.

The model found two flaws in our first version, which had looked right on paper:

- It granted to an account whose figures were still on their way. They then included the grant, which was given twice (walk 179).
- It added a shard's first figures to what it carried, "to be safe". One site's figure can be below zero, if it freed another's hold (walk 753).

Walk 1,674 then refused the last token of a cap. One recall had served two wants, and given the token to a request that was gone. A want that is outbid so now waits for another recall. Since then 6,000 walks pass, in half of which a shard stalls.
[An independent check](../measurements/check-of-the-carry.md) found a third flaw, which passed a cap.

A granter that has restarted has no bounds, and cannot have any: the waiting shard's logs may hold draws under allowances that were only in memory. To close that, grants would have to be logged, which is the third design above.

## Every agent is counted

A shard has a row for each agent that has paid in it today, with no bound (`many-agents`). We found no small mend that keeps a cap exact:

| design | why not |
| --- | --- |
| Beyond some number, count the rest as one, as budgets do | A cap that is set at noon would refuse agents that have spent nothing. |
| Count the rest in buckets, by hash | Safe, but `used` is wrong by the other agents in 64 shards' buckets. |
| Refuse further agents | It refuses ordinary work. |
| Shelve the uncapped rows at each checkpoint, as closed days are | Exact, and the way to go, but not built. Under `agent:*` every agent is capped, so the figures, the allowances and the granter's funds need paging too. |

## Checks

The model is `TestNoWalkPassesOrStrandsACap`. It runs the real accounts over logs that are only lists, and so needs no second copy of the rules. It has what the first model left out: midnight, refunds, and two caps on one edit. 1,000 walks made 34,309 draws under a cap, passed none, and could each then spend all that was left, with a site away or not. A third of its walks begin in format 12. Restores have walks of their own (`TestShardsOfAnyMomentsPassNoCap`), and clocks that go back are in the simulator.

In the simulator (`TestCapsUnderFaults`), 600 seeds had 2,211 days on which a cap was all but used up, and 536 edits that spent all the rest of one, 210 of them with a site lost. No cap was passed. One seed, 492, failed for another reason: a replaced process stopped with the message for a disk that was given up.

Twelve rules were taken out in turn. The model catches eleven within 300 walks. The twelfth, an allowance that outlasts a change of its cap, passed 600 walks and 150 seeds of the simulator, so it has a test of its own. So have figures that are sent before their promise is committed, which passed 100 seeds. [An independent check](../measurements/check-of-caps.md) planted some on real processes too.

## Cost

`bench caps --cap 37500` on a quiet machine of 32 cores, four runs. That cap is a 400th of the pool, and each agent spends a third of it in a day of 20 s. So it asks for room far more often than in a real day. Times are the worst site's, in ms above the floor.

| | under no cap | a cap on each of 400 agents |
| --- | --- | --- |
| p99 | 6.75, 6.77, 6.91, 7.14 | 7.23, 7.42, 6.20, 7.19 |
| the three nodes' cores | 3.11, 3.09, 3.10, 3.10 | 3.23, 3.28, 3.12, 3.36 |
| p99 in a day's first 2 s | | 6.4, 9.2, 6.2, 7.8 |
| p99 in the 3 s in which all 400 caps are set | | 614, 521, 581, 601 |

The aims were under 1 ms and 5%. The p99 moves by -0.7 to 0.65 ms. CPU rises by 0.6 to 8.4%, 5.0% at the median, so that aim was not shown at first. The capped part always came second, on an older text, and no run told those two causes apart. In a profile on crowded cores the caps' own functions take 1.2%, without their messages. The third run's figure for the first seconds is of two sites only.

An account then asked ahead until it had half of a block, and the block doubles with each ask, so a busy one asked far too often. It now asks when half of the last grant is gone: 7 times in 100 edits in the model, against 28, and no edit waits. The capped part now lies between two under no cap. Three runs on the quiet machine:

| | under no cap | capped | under no cap again |
| --- | --- | --- | --- |
| p99 | 6.69, 6.87, 6.93 | 7.15, 6.29, 7.20 | 6.35, 6.22, 6.25 |
| the three nodes' cores | 3.02, 3.00, 3.07 | 3.10, 3.07, 3.07 | 3.10, 3.03, 3.04 |
| p99 in a day's first 2 s | | 6.3, 6.4, 10.0 | |
| p99 while all 400 caps are set | | 627, 574, 489 | |

**Both aims are met.** Against either neighbour, CPU rises by 0 to 2.6%, and the p99 moves by -0.58 to 0.95 ms, which is near its bound. The earlier build was not run beside these, so the fewer asks are not shown to be the whole cause.

A paid edit under no cap has no more waits or messages. It adds to one or two rows of the day's draws at each replica, and 8 bytes to its entry if its document is in a matter.

## What is left

- One granter serves all caps, at the first site. An agent's first use of a shard at the farthest site waits 240 ms more. An agent that roams over all shards pays that up to 64 times, on its first day.
- The first request under a cap that has just changed waits for a round: about 0.5 s. While caps change at several sites at once, without a pause, no round completes, since no two nodes have had the same digest. A recount could name the changed versions instead.
- A hold that was granted before its cap was set or changed stands, as the contract says, even if a restore has brought it back.
