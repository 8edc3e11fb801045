# references-8: each replacement made the next one slower

A tester of the fix of [references-lost-1](references-lost-1.md) found it. That fix caused it.

## How it showed
One client replaced 4,500 clauses that each had a reference. The processor time of an edit, at all three sites, grew from 4 ms to 8 or 12, and some edits were refused as `overloaded`. Deletions of paragraphs became slow too.

## Cause
A reference that follows a quotation leaves a memento, and every edit that looks at items reads all of those. This was read in the code, and not profiled.

## Fix
A quotation is not followed in a text that has 1,000 mementos (`mostMementos`). In one run of the tester's load, none was then refused, against 472 without the limit and 74 with one of 2,000. The last replacements took 4.6 ms and the deletions 7.6, against 3.6 and 3.7 before references-lost-1.

## Test
`TestQuotationsDoNotAddToTheStructureWithoutEnd`, in `docx`.

## Still open
Past that limit, references-lost-1 is back: `TestAReferenceOutlivesAQuotationHoweverManyCameBefore`. An edit would have to find an item's memento without reading the others. That was not tried.

## Since 0.3
There is no limit any more. `TestAReferenceOutlivesAQuotationHoweverManyCameBefore`.
