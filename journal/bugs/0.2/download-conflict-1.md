# download-conflict-1: a download did not ask about a conflict that its file had

## How it showed
An independent check of the clients saw it in the code. With the page's site cut off, two edits met at another site. The editor then gave a clean Word file with both wordings, and no question.

## Cause
The export has every acknowledged edit, but the search for conflicts took whatever its site had.

## Fix
The search is a fresh read, as that of `quillmesh export` is. A conflict that arises between the search and the export is still not asked about.

## Test
`web/browser/download.test.ts`.

## Cost
One more round trip between sites for each download.
