# stalls-4: a returning site's own copy takes over 3 s

**Partly fixed.** Known from the project's own documents, and [an earlier entry](../0.2/stalls-4.md).

## How it showed
We left Northmoor 3,600,000 edits behind at Peak, with 25 MB/s into each site, on the lab's links and without TLS. Times are seconds until it gave the others' text, not stale, on eight quiet cores with edits paused.

| it had been | a plain read, before | after | its own copy, before and after |
| --- | --- | --- | --- |
| down since before those edits, or wiped | 0.79 to 0.82 | 0.79, 0.83 | 2.3 to 2.9 |
| cut off for 62,000 more, so that it needed a new image | **3.28** | 0.95, 0.95 | 2.7 to **3.3** |
| the same, and kept its own image | 2.10 | 1.04 | 2.1 to 2.7 |

On three cores that also ran Peak and its load, five starts gave the text after 0.8 to 1.4 s, and their own copy after 2.1 to 4.9.

## Cause
A site that has restarted passes its reads on. One that was only cut off does not, so that it can serve its earlier text if it is cut off again. It gave that text, marked stale, until it had copied an image of ten times the size.

## Fix
Its host borrows the words of the very version that its replica has applied, and then only the changes. It keeps them until the copy is here, so a second cut finds them. The replica checks each such read against erasures, timelines and all that it has shown.

To pass the reads on would have been simpler, but gives 503 on a link that flaps. Our first try looked at the replica's published state, which is 50 ms old: the one read in that gap waited 1.5 s.

## Cost
One compressed text more on the line, and up to three eighths of the memory for answers. If the site is cut off again before the copy ends, that document's watches, searches and lists get 503, since its earlier text would be a step back.

## What is left
The site's own copy is no quicker, and after a cut its edits and watches wait for it. Day's 201 documents and real TCP were not run again.

With TLS it was slower. The site was 3,670,000 edits behind, with 25 MB/s into it, on eight quiet cores with edits paused. The edits were made in three minutes and followed by some four at 2,000 a second. They were random replacements, and not Peak's mix. We did not trace why the times differ so.

| seconds until | a plain read | a watch | an edit, sent after that read | its own copy |
| --- | --- | --- | --- | --- |
| after a heal, one run | 2.3 | **15.5** | **15.7** | **15.9** |
| after a start on its old disk, three runs | 2.4, 1.8, 1.6 | 1.2 each | 2.7, 2.0, 1.9 | **14.7**, 8.8, 5.1 |

## Tests
`TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain`. `TestBugAReturningSiteCopiesOldVersionsBeforeItShowsTheText` shows what is left.
