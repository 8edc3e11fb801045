# partial-draft: the test of a browser's crash failed on crowded cores

**Found by** a run of the tests on a crowded machine.

**How it showed.** The page after the crash never said saved.

**Cause.** The test was wrong. Chromium writes its storage about five seconds after the page opens, and not again before the test kills it. On a slow machine that moment can fall amid her keys.
With 700 ms between keys the disk had "5" as sent and "0,0" as typed, and the cluster had "0,000" under that typing's ID. The text was right, and the page listed "0,0" to place or discard, as the manual says. The test demanded "saved".
The first failure's output was not at hand, so only the symptom ties it to this cause.

**Fix.** The test reads what the disk had. With a part of the typing, just that part must be listed, and the page must say saved once it is discarded. With any other draft it must say saved unasked, as before. The words must be there once in both cases.
The page was left alone. If it dropped a draft whose ID has other words in the history, it would be guessing that those include the draft's.

**Cost.** A second test, with slow keys, of about 30 s.

**Tests.** The first two of `web/browser/drafts.test.ts`.
