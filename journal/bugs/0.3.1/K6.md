# K6: a very large reply gets 503, and is recorded (left as it is)

**Found by** the project's own measurements, in [turns](../../decisions/turns.md).

**How it showed.** A reply with 20,000 changes got 503 after 4.8 s, and was recorded all the same.

**Cause.** The work outlasts its request, so that a file which takes longer than a request can be received at all.

**Fix.** None. A 503 says that the outcome is unknown, and a retry under the same ID gets 200. The harm was a second try under a new ID, as when a person runs the command again. Since [deal-16](deal-16.md) that changes nothing.

**Options that lost.** Stopping the work with the request would refuse such a file for ever.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts` receives one file under two IDs. The large case was not run again.

An independent check agreed. On three real nodes, 20,000 changes got 503 and then 200, and further tries under new IDs added none. It did not try a slow import.
