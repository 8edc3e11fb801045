# Reviewing in the page

Status: stands.

**The problem.** In the trial of 0.1, agents' changes went live at once, and the page had no way to accept, reject, comment or look back. The API now has all of those. This is how the editor uses them.

## A phrase must be one suggestion

A suggestion is immutable, and guards its words. A pure insert guards its two neighbours. So if "30" → "ten" were sent at a pause, and " working" as a second suggestion, accepting the first would outdate the second.
That follows from the rule, so the first option below was not built.

| option | |
| --- | --- |
| Send at each pause | It splits phrases into pieces that outdate each other. |
| Send only when the cursor leaves | Someone who types a phrase and walks away has saved nothing at any site. |
| Send at a pause, and replace it if typing goes on (chosen) | The longer one is sent first and the shorter then rejected, so a failure between the two loses nothing. It costs a rejected suggestion for each pause. |

The choice needed one change to the API: a person who may only suggest can now reject their own suggestions.

The new words are a widget beside the text, and no part of it. The sync core, undo and find therefore know nothing of suggestions, and promise 7 needs no new argument: if anyone changes the struck words,
the suggestion is sent with the offsets of the text that the person saw, and the cluster finds it outdated. The price is that the cursor cannot enter the new words.

## What was wrong

- The sync core took any edit without an `id` for a catch-up. A suggestion, a comment and a title have none, so each would have made every typist drop the stream and catch up. It was found by reading, and has a test.
- **Next** did nothing in one run of the story, just after a reload at a cut-off site. Its request was made once, and the client was moving from site to site with an unsent suggestion, which aborts such requests. It now asks until some site answers.
- A conflict listed only what each rival inserted. With "30" → "60" against "30 days" → "two weeks", choosing the first would have given "within 60 of the invoice". Rivals now say what they deleted, and the page offers "60 days".
- In the screenshots, a struck "1" before a new "0.5" read as "10.5%", and "30" before "45" as "3045". There is now a gap, and the old words are paler. Firefox underlined "monthlyquarterly" as a misspelling.
  A card read "half of … 1 0.5", and now has the words between and around its changes. A Word file's author whose name was blank had a blank card.

## Speed

The page asks for each list only around the screen, at most 200 items, and again when the stream says that the list changed or an edit falls there. Lost `if_unchanged` rewrites pile up in just the clauses that people read, and would fill those 200, so the list has `open=true`.

`SUGGESTIONS=5000 KEYS=300 make bench-editor`: 3 MB, 2,000 edits/s, typing in the hottest clause. Other work kept the 32 cores overloaded, so the p99, which is the third slowest key, says little.

| suggestions | load average | first text | typing: median, p99 | suggesting: median, p99 |
| --- | --- | --- | --- | --- |
| none | 100 | 630 ms | 17.9, 64.3 ms | |
| 5,000 | 79 | 564 ms | 13.8, 26.1 ms | 28.7, 65.7 ms |
| 5,000, and cards no longer placed at each suggested key | 90 | 769 ms | 19.6, 64.6 ms | 22.3, 54.6 ms |

The suggestions made no difference that shows through that noise. These runs do not show the target of 50 ms to be met. [Later ones](editor-prosemirror.md#speed) do for typing, and not always for suggesting.

## Titles

A list must not load texts, so the title has to be in the document's small record. It travels as a pin, which needed no new field in an edit, and the record takes note of it as the edit is applied.
The record keeps each title that no later one had seen, which is at most one for each site, and shows the first site's. The time of the last change is the greatest of the edits' times, so it is the same in any order.
One site with a clock far ahead therefore leaves a date in the future. It decides nothing.

Names are listed first, and only those on the page are then described. Describing in each shard's own listing would decode up to 64 times as many records as the page has.

## Not done

- Accepting all of an author's suggestions is one request for each.
- A conflict's rivals are named, but carry no reason and no mark of being an agent. The history has both.
- A backup made as a zip does not keep titles. A full backup does.
- Printing gives the agreed text, without the redline.
