# L6, L7 and L9: old stalls that nobody has explained

**Open, and only read.** None was run again: they need half an hour of eight cores, or machines with clocks of their own.

| lead | what reading showed |
| --- | --- |
| L6: [edits were refused as `overloaded` for 25 s](../../check-of-0.2.md) after two crashes | Two counts then refused every edit of a site that was catching up. [They are gone](K27.md), but nothing shows that they were the cause, or explains the minute of `recovering`. |
| L7: [no link for 70 s](../../separate-machines.md), with clocks a day apart | A certificate is valid from a day before it was made, so a clock that is further behind would refuse it. But that run is not listed as having TLS. |
| L9: [the heap grew to 1.1 GB](../../long-outage.md) in half an hour | Each of Day's 201 documents keeps its last 250,000 edits, and few had reached that. So growth was to be expected, and was well within the budget of 8.6 GB. |
