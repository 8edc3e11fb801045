# page-15: pasted figures ran together

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** 10⁶ became "106", and two lines "10030".

**Cause.** The reader of HTML knew raised words and blocks only by their tags.

**Fix.** It reads `vertical-align` and `display` too. Hidden rows, cells and elements, which were pasted as visible text, are left out.

**Cost.** None.

**Tests.** `web/browser/kept.test.ts`.

**Later.** A shift by a length makes a script if it begins within a word. Any other lines whole words up: see [later-3](later-3.md).
