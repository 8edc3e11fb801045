# A printout hid conflicts and left things out, and a long row was drawn in part (N8, K12)

Status: fixed.

## Knowing in time

A browser prints as soon as `beforeprint` returns. Keeping the conflicts and the pictures ready in the background would cost each open page a read of the whole document every few seconds, and still be seconds old.
So the printer asks with blocking requests, at the version on the screen, and both commands share that code. The browser's command now prints a long document too, where it used to print an apology.
The cost: such a request has no time limit. None is made once the stream has been silent for 2.5 s, but a node that freezes within that time holds the tab until it answers or the connection fails. Typing is stored before that.
The page's own command has since been made to find a node that answers first: see [the check](../../measurements/check-of-the-screens.md).

## Headers, footers and pictures

| option | verdict |
| --- | --- |
| Unzip a clean download in the page | A second reader of Word files, and pictures could be matched to their places only by counting. |
| A library that draws a whole Word file | It has no pages of its own, writes markup from strings, and would lack unsaved typing and the marks. |
| A route that reads a clean export at the node | Chosen. Hidden words and undecided changes are out by the export's own rules, and objects have their IDs. |

On paper, a repeated table head or a fixed element cannot have a page's number, so headers are `@page` margin boxes, with a named page for each section. Those take only strings, counters and images, in one font.
An image there cannot be sized, so it is wrapped in an SVG, which also crops it.

Wrong guesses:

- `counter-reset` on the first page ended with that page in Chromium, and page 2 said 1. The first page now increments each counter to its start.
- An equation's stored words run together: a binomial sum printed as "x+an=k=0nnkxkan-k". It is printed as `story.Formula` writes it.
- A real file's banner, as wide as the page, lay over the words beside it. They now go below it.

`:first` is only the first page of all, so a later section's first header stands among its text.
All 12 real files that were at hand print, and the route takes 100 to 210 ms for them, with a fresh read.

## The long row

A row over 12,000 characters was drawn like any text, by a window, so its other cells were empty. A window for each cell would need gaps within cells, and a search by height that is no longer in the order of the text.
The row is now drawn whole, and the viewport has it, so the structure and the cards are fetched for all of it. A row with one cell keeps its window.
In a row of 98,000 characters and 1,400 paragraphs, a key took 84 ms on a busy machine, 25 of which are the test's own delay.

The tests are in `web/browser/print.test.ts`, which reads the PDF, and `internal/formats/docx/printout_test.go`.
