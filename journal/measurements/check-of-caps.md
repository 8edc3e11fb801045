# An independent check of caps, prices and bills

No cap was passed in any run, except on the day of an upgrade (`caps-2`, already known).

## Found, and mended

- **Days that are only on the disk counted as empty** in a recount and in `used`. After the clocks went back, a cap could have been spent again. The two changes had met in a merge.
- **A pool day that crosses a month's edge** was billed whole to the month in which it began. With a period of a year, the page opened on an empty bill, and its test had stepped round that.
- **A cap that could bind nobody was taken:** one on `Ann Lee (ann)`, who spends as `ann`, or on a name that no credential can have. Both now get 400.
- A price from after 2200 was refused. A sum of costs could overflow, at absurd prices.
- `bench caps` took its figures while its last edits were in flight, which raised the capped p99 by about 1 ms.
- One planted bug was caught by nothing. The test of restricted matters had no cap and no month in it.

## Tried on real processes

**[Faults under load](check-of-caps.go.txt),** eight runs, with one or two nodes a site, on standard links and in days of 8 s. Ten writers sent edits, copies of them to other sites, reservations, releases and model calls, under caps on three agents and two matters. A fourth agent was paused and resumed, and a document refiled, every 5 s. There were 80 faults: kills of one node and of all, wiped and old disks, pauses, and cuts of three kinds.

Of 10,742 acknowledgements of edits, none lacked its row, and none was of a paused agent. No cap and no limit was passed on any of 53 days. Every node's bill equalled the ledger. It equalled the provider's in seven runs. In the eighth it was 119 millionths less, and the ledger had 112 tokens as `unknown`, which have no cost.

| case | result |
| --- | --- |
| A site is cut off, an agent paused elsewhere, and that site asked at once; the cut then heals. 12 times | never acknowledged or charged |
| 36 writers in 12 documents at three sites spend 20,000, in edits of 10, 97 and 700 | 20,000, 19,982 and 19,600 spent; no 503; the longest wait 0.7 s |
| The clocks go two days on, back, and on again | on each date, exactly the rest could be spent |
| Two disks lost, and an override | likewise |
| An upgrade from 0.3.1, a node at a time | 409 until `finish-upgrade`; the bill has the earlier charges, and the cap does not |
| Racing caps and prices; `If-Match`; retries at another site | as the contract says |
| `agent:*` first set after 300,000 charges of 1,000 agents | exact; the first answer took 0.3 s |
| A site is cut off silently | an earlier month is not `final` for 10 s, until that site is dropped |
| `openai` 7.83 on Node.js 22, and Anthropic's 1.25 | the SDKs' test passes. It stays pinned to 6.49, which runs on Node.js 20 |

## What had to be shown

| | |
| --- | --- |
| No cap is passed, and 99% can be spent from any site | Shown. In 600 seeds of the simulator, 528 edits spent all the rest of a cap, 203 of them with a site lost. One seed, 492, fails on `set-aside-1`. |
| A planted overspend is caught | Shown. The simulator caught three of four within five seeds, and real processes two of two. The fourth has a test of its own. |
| Peak under 400 caps: p99 within 1 ms | [Shown](../decisions/caps.md#cost): -0.7 to 0.65 ms, and 6.2 to 9.2 ms above the floor just after midnight. While all 400 are being set it is 0.6 s. |
| The same: CPU within 5% | [Shown since](../decisions/caps.md#cost): 0 to 2.6%. It was 0.6 to 8.4%. |
| A restricted matter reaches no outsider | Shown, by `TestARestrictedMatterReachesNoOutsiderByAnyRoute`. |
| 100,000 matters start within 3 s | Shown on four crowded cores: 1.8 to 2.0 s, and 2.2 to 2.7 s on a blank disk. Not with several changes of each. |
| The same take under 50 MB | [Shown since](../decisions/matters.md#100000-matters), except on a blank disk. It was missed: 28 MB of heap, but about 80 MB resident after 2 s. The rest was the store's cache, and the start's garbage. |
| A month's bill equals the provider's | Shown, by `TestAMonthsBillEqualsTheProvidersOwn` and above. |
| The screens are tested in a browser | Shown in Chromium: pausing, the bill, By author and matters. |

Not tried: a restore of backups under caps (`caps-1`), and Firefox.
