# A formatted text's edits are planned by the jobs that have it

Status: in the product. It adds to [one busy document](one-busy-document.md).

## The problem

Inquiries let an edit be admitted while jobs merge its text, but only if that had no formatting and no pins. A real contract has both. Each of its edits needs a plan, so each had the text come back, and merging and admitting took turns again.
Our loads hid that, since their texts were plain. `bench --formatted` now gives the contract bold words.

## What was chosen

An inquiry carries a **study**, which the job runs once it has measured the base. The study makes the very plan that the loop would (`planning.atOnce`), and the call takes that **draft** when it hears the answer. Studies of a long text share its cores, since planning only reads.

- A plan depends on its base, and on formatting that has come since. So newer formatting voids the draft, as it voided the answer before, and the edit waits for the text.
- A plan that reads over 64,000 characters is declined, and so is a text of format 11. Both go the old way.
- The draft's time is charged to the edit's payer when it is taken.

A frozen copy to plan on was [already rejected](one-busy-document.md#admitting-the-options) for measuring, and for the same reasons.

## What it does not do

A text that is merged on the loop is never lent, so nothing changes at Peak. At 5,000 formatted edits/s on crowded cores, planning was 14% of a node, and the jobs did only a fifth of it.
The plan itself is no cheaper. [At 12,000 on a quiet machine](../measurements/day-and-peak-in-0.4.md), the p50 fell from 42-43 ms above the floor to 34-39, for 5% more CPU, and the p99 did not move. That build had other changes too.
Plans that count every paragraph still have the text come back, but [few now do](kept-counts.md).

## The laws

- Whenever jobs run, a logged edit has the plan that a text always at hand would give: `TestAnEditIsAdmittedAlikeWhoeverHasTheText`.
- That holds side by side in a long text with lists, tables, notes, links and suggestions, under the race detector: `TestDraftsSideBySideAreThePlansOfTheTextAtHand`.
