# The check of sheets

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check used the first build on sheets as a client would: three processes on one crowded machine, HTTP, and Chromium. It judged answers, and not times.
Its documents were 18 real Word files, two of them again with hidden words added, and three plain texts. All its work was seeded and random, unless a row says otherwise.

## Upgrading

Release 0.2 made two clusters of 23 documents, with 30 requests to each: plain and guarded edits, suggestions, formatting, tables and comments, on stale bases at three sites.
Nine writers then formatted two more documents while one node was killed, and then the others. The new build started on those disks.

| compared with 0.2's answer | the same |
| --- | --- |
| text, structure, comments, suggestions, conflicts, history, and the clean export as pandoc reads it | 46 of 46 each |
| the structure at earlier versions | 138 of 138 |
| all those again after the conversion, which three sites asked for at once, on old bases, while a node was killed | 46 of 46 |
| edits that were acknowledged just before the kill, with their formatting | 2,446 of 2,446 |
| restoring a version that 0.2 made | 138 of 138 |

161 old suggestions were accepted. 31 more got 409 once others had been accepted, and so did the 127 that were listed as outdated. Reverting old edits gave 228 suggestions, which could all be accepted.

The same disks were also opened by both builds, which then accepted every suggestion and reverted one author, the new build with a site down. Every decision, and the text after them, was the same in all 46.
After the 62 imported suggestions, the structure differed in 3 documents: twice a reference was not renumbered, and once a bookmark lay on another heading. The reverted text differed in 2. Those five were not traced.
A wiped site, and then a restarted cluster, gave the same structure in 138 of 138 reads. A contract of 3.4 million characters kept its structure at all three sites, but its first edits got 503 for 16 to 20 seconds, on three overloaded cores.

Two differences follow from the design. Until the conversion, a suggestion may be listed with `cut`, since its structure is not described. And an export with pending suggestions now tracks what accepting them would leave.
That changed what pandoc reads in about a third of the files, beyond the marks on internal comments. The differences were only sampled, so the new export was checked by itself, below.

## Nothing vanishes

Three authors at three sites rewrote, deleted, moved, copied, suggested and formatted in 506 documents, with 6,429 requests that were taken. For 299 of them a node was killed, wiped or paused every few seconds.

| | held |
| --- | --- |
| a revert, once accepted, gives the whole earlier structure, bookmarks and list to check | 960 of 960. With 0.2, another check found 19 of 93 |
| a restore gives the whole earlier structure | 254 of 254 |
| a note, picture, link or field is in the text, or listed | 5,386 of 5,399 |
| a bookmark is in the export, or listed | 2,765 of 2,765 |
| three sites give one structure and one list | 254 of 254 |
| an export parses, and its bookmarks, notes, comments and fields are whole | 762 of 762 |
| hidden words are in no read, search, outline, history, redline, list or clean export | 1,116 of 1,116 |

The 13 were all in the first run, in files where hidden words had been added within a link or a field. The likely cause is that such a range lives on in its hidden object, which the check did not yet count. Once it did, a second run, on another seed, found none in 3,224. Nor did a repeat of the first run's first 59 documents.

After the fixes below, 158 more documents were run while sites were also cut off. Every row held: 303 reverts, 79 restores, 1,566 things kept, and no hidden word in 28 watches.
Twice in all, a clean export that was imported again had one more empty line, between the cells of a signature block. That was not traced.

A file with one pending suggestion was exported and imported again, 274 times. It always had the agreed words and objects. Accepting its changes gave what accepting the suggestion gave 237 times.
The other 37 were sampled. They were limits that [the manual](../../docs/word.md) states: a change of cells goes out as a comment, and a moved clause's notes do not follow it. A copied clause also goes out without its notes, and one move to the end left an empty line.

## Bad input

About 70 requests were made by hand: huge, nested and circular slices, overflowing offsets, forged versions, and agents' attempts at what is for people. 3,304 more had real slices, looks and operations that were damaged at random.
None gave a panic, a 500, or a document that could not be read or exported. No node passed 430 MB. Three got 200, and should not have.

| find | now |
| --- | --- |
| An agent hid words by a look with `hidden`, in a slice or `set_look`. They stayed in plain reads, and left the clean export. | 403 if its slices or operations change which words are hidden. Refusing only the key would have missed styles and definitions. |
| An agent took an unsure note off the list, by sending its slice back without `unsure_by`. | What its own slice brings back is unsure, unless it was firm. `copy` is still trusted, since the server reads that. |
| A plain edit passed over `slice` as an unknown field. So a move that was sent to the wrong route only deleted. | 400 |

## In the page

Undo of a column, a row, a merge and an update of references each gave the earlier structure. So did undo of deleting a clause with notes and references, or everything.
A clause that was cut and pasted kept the references to it. Notes went with a whole clause, with part of one, and while a colleague typed in it.

A comment came back with its words on the server, but its card still said that they were gone: the page never asked again. It now does so after an insert, while it holds a comment that has no words. A suggestion on such words stays outdated, as [the manual](../../docs/review.md) says.

## After an upgrade

The revert of an edit from before format 12 showed the hidden words that it had deleted. That is [fixed](../bugs/0.3/hidden-reverted-1.md).

## Not checked

A cluster with security on, and a move over a long distance in the page.
