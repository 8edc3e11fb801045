# page-16: a version's name was rewritten

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** "契約 2" was named "2", and "Größe" "gro-e".

**Cause.** The page kept only what the API's names allow.

**Fix.** A name that would lose a letter or a digit is refused, and the complaint names that. Case, accents and punctuation are still folded.

**Cost.** None.

**Tests.** `web/browser/kept.test.ts`.
