# reset-return-1: a reset makes a returning site's own copy late

**Open, and not traced.** The test passed before copies were [paced](../paced-copies.md). Since then one return has taken 4.5 s, against its limit of 3, and three others were in time. The test's limit and load are unchanged.
On a far more crowded machine, the site once had too few chunks on order after 5 s for the test to reset it at all.

We suspect the pacing. Its window starts at 3 MB/s, and stops growing whenever a probe is 3 ms late, which busy cores or new connections can cause with no queue on the line.
