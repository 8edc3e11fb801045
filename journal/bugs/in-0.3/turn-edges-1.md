# turn-edges-1: a few random deals still break a law (open)

**Found by** `TestRandomDealsBreakNoLaw`, on the seeds 100,000 to 129,999. This is what is left of [turn-cells-2](turn-cells-2.md) and [reply-again-1](reply-again-1.md).

**How it shows.** Of 30,000 deals on unused seeds, 24 broke a law; 2 were then fixed, and 22 are open. In 5, accepting all gives a wrong cell, line break or place for words. No sent file broke either of its two laws, though one had a cell that editors may read differently.
In the rest a change is outdated for no reason, or comes back in another form.

7 of 436,212 suggestions were coarse. 1,871 of 149,972 turns were refused (1.2%), and 520 of the 49,986 ordinary ones (1.0%); in earlier batches about a quarter of refusals came from the new check, and the rest from the rule for moved clauses. There were 830 notices.

The run used smaller buffers and no compression, which made it eight times quicker. Its first 7,200 deals lacked the last two fixes.

**Cause.** Several, of which few were traced. Those that were read involve changes within notes, the text's implied last end, a change of formatting on words that a bookmark's change replaces, and hidden words before a table.

**Fix.** None yet. A reply checks the cells of its hunks, but does not try accepting its suggestions. Doing that, and going coarser where it fails, should cover the five.

**Test.** `TestBugAFewRandomDealsBreakALaw`, which also has seed 21,140.
