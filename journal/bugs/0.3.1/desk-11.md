# desk-11: Compare showed a conflict as it was when its card was drawn

- **Found by:** a tester of the page.
- **How it showed:** She retyped the garbled words, pressed Compare, and saw the old ones. Settling gave "5050 days", and the dialog said that no conflict was left.
- **Cause:** A card kept its first mark, with that one's version. And whatever had the key of a settled conflict was hidden for ten seconds.
- **Fix:** Compare lists the conflict afresh, and Counter takes the latest mark. A conflict is hidden only while it is the one that was settled.
- **Cost:** One more request for Compare.
- **Test:** `web/browser/kept.test.ts`.
