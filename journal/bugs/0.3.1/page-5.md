# page-5: a suggested move detached notes and links

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** In Suggest mode, a clause was cut and pasted. Accepting both suggestions gave plain words, and its notes and links were listed as lost.

**Cause.** The paste was suggested as plain text.

**Fix.** The cut and its first paste become one suggestion, whose new words are a `copy` of the old.

**Cost.** Formatted words that are pasted from anywhere else are still suggested as plain ones.

**Tests.** `web/browser/suggested-moves.test.ts`.
