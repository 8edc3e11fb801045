# clients-16: two tabs said "Saved on two sites" while typed words were not saved

Found by an independent check of f9f5be0.

## How it showed

After a reload with a refused edit, the page was blank for 10 s and then lacked the words. Both tabs said that all was saved.

## Cause

The other tab took the draft and kept it for life, in a session that its bar knew nothing of.

## Fix

`OtherTabs` counts every draft and outbox of the document in the bar, with the refusal of any that it is finishing. A tab with work that is only in its memory says so with a lock.
A reloaded page asks for its draft back, and gets it. A finished draft's lock is let go.

## Tests

"with two tabs…" in `web/browser/failover.test.ts`, which failed before the fix, and "no tab says…" there.

## Cost

A tab says "Saving…" while another is being typed in.

## Independent check

The reproduction passes unchanged. In the random check each person has two tabs, and closes, reloads and crashes them with unsaved typing.
