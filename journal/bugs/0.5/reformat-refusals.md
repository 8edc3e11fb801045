# reformat-refusals: formatting the whole contract got others refused, and numbering it was never answered

Status: fixed. Our own benchmark found it: `bench peak --secure --reformat 1m`.

**How it showed.** In ten minutes 8,434 edits got a 503, other writers waited 2 s, and two requests to number the whole text were never answered.

**The causes** were three. A build that logged each refusal and each slow merge showed them.

1. The font's merge took 40 to 57 ms, while 126 to 379 edits gathered behind it. `MergeBacklog` multiplied those by half of that one merge, and so foresaw up to 11 s.
2. Rival moves leave two lines with one ID, and `SetProperty` parts such lines first. It read all 16,000 paragraphs for each pair. After two minutes of Peak, numbering everything took 1.9 s to plan, and that grew with the pairs. Once it outlasted the request, no retry could end.
3. Plans shared their slots with large reads. On six cores there is one slot, so each try held up To check and every other edit of the structure, and they held up the next try.

**The fix.** The backlog is reckoned from a mean over as many edits as are queued, so one slow merge counts once. One pass finds all shared IDs, and that plan takes 0.27 s. Plans have a quarter of the cores of their own. A paint also stacks neighbouring segments together.

**The tests** are `TestOneSlowMergeCountsOnceInTheBacklog` and `TestAPropertyOfEveryLineCostsNoPassForEachSharedID`.

**What it cost.** A document whose every edit is slow is refused after about 3 s of such merging, and no longer after the first. Their author's share of time ends sooner than that. Plans and large reads together may take half of the cores.
