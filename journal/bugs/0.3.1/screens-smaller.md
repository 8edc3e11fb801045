# Smaller faults of the page

**Found by** a tester of release 0.3, in Chromium on three real nodes.

| how it showed | cause | fix |
| --- | --- | --- |
| **Place here** on a lost reference, with only a cursor, gave the API's message, which stayed after a later success. | The page sent the request unchecked, and only another notice ended one. | It asks for a selection, and each action on the list ends the last notice. |
| The card of an untracked strike-through quoted no words. | A change of formatting has no patches. | The card quotes the formatted words. |

They cost nothing. `web/browser/kept.test.ts` has both.
