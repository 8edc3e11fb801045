# L6, L7 and L9: old stalls

Each was run again, but smaller, on three cores that a compiler shared. **L6 and L7 did not recur, and their causes are still unknown.**

## L6: [edits were refused as `overloaded` for 25 s](../../measurements/check-of-0.2.md) after two crashes
We ran all 11 rounds of its seed on nine nodes, at 200 edits/s for 800: 224 faults, nothing wrong, and every round converged within 0.5 s. There were 73 late answers, 38 of them in round 11, where two sites were stale by 2.5 s just after the third was killed. Those were not traced.
Two counts used to refuse every edit of a site that was catching up. [They are gone](K27.md), but nothing shows that they were the cause.

## L7: [no link for 70 s](../../measurements/separate-machines.md), with clocks a day apart
With `--clock-offset` of 24 or 25 hours either way, five restarts of every node and five heals each had all links within 1.1 s. That had no TLS, and did not move the machine's clock.
By reading, a certificate is valid from a day before it was made, so a clock that is further behind would refuse it. But the first run is not listed as having TLS.

## L9: [the heap grew to 1.1 GB](../../measurements/long-outage.md) in half an hour
Under Day at 200 edits/s with a site away, the live heap went from 199 to 317 MB in ten minutes. The texts' counted weight went from 233 to 364 MB, and no other share grew by over 7.
So the growth is that of the texts, and is counted. Each of Day's 201 documents keeps its last 250,000 edits, and none had reached that.
The other half of the lead, a text that was loaded and dropped for ever, was not run again.
