# desk-2's rest: with expired history, a settlement dropped the original's structure and said nothing

Status: fixed.

**The problem.** [A settlement](../0.3.1/desk-2.md) reads the original's formatting and cells from the history. Once that had expired it took only the words, so 10⁶ came back as 106. The page no longer asked, and nothing was listed. So it was, too, in a crowded conflict, and if the original could not be found or was too large.

**What can still be known.** A conflict keeps each rival's base, and where the rival began in it. A base is usable for up to a week, and retention can be shorter than that. So the original is now read from there if the history lacks it. The history still comes first, since it has the version just before the rivals, and a base may be older.

**What cannot.** Once the bases have gone too, the text has only the original's words. Then:

- The settlement lists its paragraph to check, as `words_only`, in the same edit. That holds for every client, and stops a clean export.
- A conflict has `words_only` if it is listed with `check_structure=true`, and the page asks before it settles.

| option that lost | why |
| --- | --- |
| The flag in every list of conflicts | One version has one list at every site, and sites expire history at different times. Each conflict could also need a replay. |
| Refusing the settlement unless it is forced | It breaks programs that follow the manual, and the conflict must be settled some time. |
| Keeping history while a conflict is open | Retention is a promise to delete. |
| Keeping the looks of deleted words in a conflict's scene | It is exact, but needs a format, helps no conflict that is open today, and would need marks, cells and notes as well. |

**Left.** The item does not say what the structure was, and is there even if the original had none. A node of 0.3 shows its reason as `unseen`. If no site answers the page's question in 5 s, it settles without asking, and the item remains.

**Tests.** `TestASettlementAfterExpiryKeepsTheStructureOrListsIt` has both cases on real nodes, and fails without the fix. Its first version never saw the history expire, since that waits for an image, and a few large edits make none due.
The page's test in `web/browser/kept.test.ts` is given the flag by a stand-in for that one answer.
