# desk-5: one person's touching suggestions outdated each other (open)

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
The page drew "45 working days", and accepting all gave "45 days".

## Cause
A suggestion that grew up to another of hers never joined it.

## Fix
Tried and undone: as it was sent, it took in those that it touched. A tester showed that a pause then gave "4 working5" (aims-3), and that a neighbour which had been accepted unseen came twice (aims-4). Those are worse than a listed suggestion.

The server cannot spare the second one. A pure insert's words are its two neighbours, and accepting the first deletes one of those, which the contract calls outdated. So a fix belongs in the page.

## Cost
None.

## Tests
`web/browser/suggested-moves.test.ts`, marked.
