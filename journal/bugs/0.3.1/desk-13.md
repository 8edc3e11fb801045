# desk-13: Shift-End selected the rest of the contract

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
A colleague's cursor stood at the start of a numbered clause. Home, Shift-End and a key deleted 997 of 1,000 clauses. A note's mark or suggested words there did the same.

## Cause
Chromium moves the selection wrongly from beside an element that cannot be edited.

## Fix
From there, the page itself moves to the edge of a line or into the next paragraph (`view/past-widgets.ts`).
A tester found that Shift-End took two lines of a wrapped clause (aims-5), which is mended. Ctrl-Right can still stay at a cursor that ends a paragraph.

## Cost
None.

## Tests
`web/browser/aimed.test.ts`.
