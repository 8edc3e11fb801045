# Converting pins to values

Status: stands.

## The problem

Documents of formats 8 to 11 keep their structure as pins, and what those mean depends on deleted characters. They must open whole in format 12, with the same text and the same views.
Clients may hold versions from before the upgrade, two sites may both decide to convert, and a file's tracked changes may still be pending.

## What is done

`internal/core/structure/format11` reads a version with the old code, and feeds what that shows to the builder that imports use. So there is one way to make a sheet from markers.
The conversion is then a restore of that sheet onto the bare text, with the weakest strength, and the removal of the old pins. Its base must have all the edits of older formats: one that came later would have words with no look.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Which paragraphs get IDs? | Only the import's, by their numbers. Any other keeps its properties without one, until an edit needs to name it. | IDs by position: an edit that was planned on an older version would name another paragraph than the conversion's. |
| What of an edit on an older version, which names a note that had gone before the conversion? | The edit carries the contents and definitions that it names. | Writing only what the present version lacks: two copies of one edit could then differ. Converting everything that the import ever had: deleted items have no pins left to say what they were. |
| Pending tracked changes? | Each is converted at once, and kept in a register under its suggestion's ID. | Converting it when it is accepted: its pins name definitions by the old numbers, which the conversion removes. |
| References? | Each goes on as it would have. One that the old rules would bring up to date is recorded with its present words and paragraph. One that they took for a person's gets a record that nothing matches, and so is listed. | Recording all as they are now would let an export overwrite what someone typed. |

Some facts were never stored. A table of contents is taken to be right at the conversion. A note has only its words and its references, and no formatting.

## Who logs it, and when

A site logs it when an edit or a decision first needs it, and holds that back until it has merged one. So every version with a new edit has a conversion.

| option | verdict |
| --- | --- |
| Only the deciding site | No. Three sites with waiting edits would pass the role around, each for a job of seconds. |
| Any site, under a random ID | No. Three conversions would each add 14,000 pins that no edit removes. |
| **Any site, under an ID made from the version** | Chosen. Sites that convert one version log copies of one edit. It is in the history's log and not in its list, and its time is charged to no client. |
| At the upgrade, or at the first read | No. A start loads no text, and a site that is cut off must still answer reads. |

Every client that read the document before its first edit has the converted version as its base. Reading that through the old code would cost each of them 0.8 s in the 3 MB contract.
So a conversion records its base and its result in a register, and an edit on that base is planned on the result, which has the same sheet. Only a still older base takes the slow way, in a job.

The conversion leaves three pins for each tracked insertion that format 8 accepted, since only those say which words get the mark `[Word]`. A key in their look lost: words typed beside them would inherit it.

## Checks

The new view, headings, styles and stream of markers were compared with the old for 12 real files, two stored imports of earlier builds, a generated contract, a typed text and a file made to have the rare things.
Each was tried as imported and after 100 seeded histories of about 50 edits at three sites. None differed. The same texts took two conversions, an edit planned on the old version, later edits and a third conversion.
The repository keeps five texts of each file that it has, with their old views, so the tests outlive the code that wrote them.

| found | change |
| --- | --- |
| The text's end answers to the IDs of all its concurrent writes. A late conversion gave it back the ID that an edit had moved to another line. | A conversion's write counts there only if there is no other. |
| Accepting a tracked change of a field's code changed its markers, and not the code that readers see. | The code is read again from the markers. |

## Figures

For the generated contract of 3 million characters, on eight cores of a busy machine. Pins and sheets were timed in turns, and these are the ranges of three runs' medians, in ms.

| | pins | sheet |
| --- | --- | --- |
| a view of 500 paragraphs | 14-16 | 23-29 |
| a label near the end | 6.2-6.5 | 10-11 |
| planning a `format` | 11-14 | 0.06-0.07 |
| planning a `paragraph` | 12-13 | 8-10 |
| the same, for every paragraph | 23-29 | 260-350 |
| planning `update_references` | 95-147 | 73-115 |

The list To check takes 180 to 280 ms, reading an old version 0.6 to 1.1 s, and the conversion 0.9 to 2.0 s. That edit has 124,000 paints, 40,000 writes and 14,000 pins, in 6.7 MB of values. The text then weighs 22.7 MB, and weighed 14.3.

**A view is slower than it was.** It first took 58 ms. Looking up each paragraph's registers only if any have been set, and each bookmark's place only if it is named, halved that. Sizing the index of pins beforehand then took the ratio to pins from 1.8 to between 1.6 and 1.7, after the table was taken.
What is left is mostly misses of the cache: 20,000 contents are read to find the notes and the bookmarks, and 14,000 pins to place them, where the old format gave those a kind of pin of their own.
Two cures have not been tried: such a kind here too, or keeping the labels and the notes between the views of one version.

## Tracing what differs from 0.2

69 documents with random histories were written by 0.2, and given the same decisions on both builds. Their views before any decision, and their texts after all, were the same.

| differed | cause | |
| --- | --- | --- |
| 2 structures | Accepting a file's own change counted as rewording its paragraph, so a reference there stopped following its clause. | fixed |
| 2 structures | A clause's bookmark stays with its clause, where 0.2 left it on a heading that was inserted before that. | kept |
| 5 reverted texts | The old words came back ahead of what a colleague had typed just before their replacement. | fixed |
| 1 reverted text | One empty line fewer. The author had replaced a line end with a line end, and a colleague then pressed Enter there, which counted as putting it back. Words that their replacement still has were never missed, so nobody puts those back. | fixed |
| 1 export's words | A suggested last line end was the file's last, which Word cannot decide. | fixed |
| 4 exports' words | A change across cells is a comment, and a split within one is tracked. An insertion follows a replacement. A note goes with its deleted words. | kept |

As pandoc reads them, a third of the exports still differ, since suggested words now have the looks, links and paragraphs of their plan, and a deleted field's code is deleted too.
With every change rejected, all 69 have the words and looks of the clean export. With every change accepted, 33 of the 38 without rivals have those that accepting here gives, and 0.2 had 31.
In the other five, suggested words had another look or paragraph style: see [accepted-look-1](../bugs/0.3/accepted-look-1.md).
The histories were written again from their seeds after the last of these fixes. All 69 reverted texts were then as in 0.2, and 37 of 38 exports were as here. The other differs in the letter of a cross-reference.
That one is right: a suggestion moved the clause that it names, from (c) to (b), and a file has the agreed number. The search for others found [references-out-1](../bugs/0.3/references-out-1.md).

### The exports, element by element

Both builds exported the same stores, and every part was compared. A body was compared with all its changes rejected, and again accepted: its words, looks, links, fields, bookmarks, objects, tables and comments.

With no edits, 20 files gave the same parts byte for byte, whether converted or imported afresh. The one exception is a clean export of a fresh import, which no longer has an empty run where hidden words were.
The 69 documents with random histories differed as follows.

| documents | difference | |
| --- | --- | --- |
| 21 | A field whose words had been deleted in 0.2 went out empty, in the clean export too. Word would fill it with a page's or a note's number again. 0.2 left it out. | fixed: the conversion records that it was emptied |
| 69 | Internal comments are marked or left out, as are the notes and addresses of deleted text. | promised |
| 1 | A suggestion that would join cells is a comment. 0.2's tracked change had old numbers in its references. | kept |
| 25 | Once accepted, suggested words have the look of their plan. So do their paragraphs in 8, and their links and fields in 16. | kept |
| 7 | Once accepted, a field or a note goes with its deleted words, or keeps its place within rewritten ones. | kept |
| 1 | An insertion follows the replacement that it touches. | kept |
| not counted | Equal runs are joined, and bookmarks that Word does not show tie the changes of one suggestion. | harmless |

With the changes rejected, only the first three rows remain.

## A second attempt at speed

Notes and bookmarks are now found by name, an export reads the registers and looks once, and parts are unpacked and packed on other goroutines.
None of the three got back to 0.2's time. What is left is spread thin, and is mostly misses of the cache on looks and contents. An import lays the whole document out, only to hash its paragraphs.

## A third attempt

An export now keeps the words once, each piece knows its kind, and a paragraph's properties are written once for each look. An import reads each run's properties once.
The builds were timed in turns, three times, on three cores of a busy machine. The changes were not timed one by one, since the noise was greater than any of them.

| | 0.2 | before | after |
| --- | --- | --- | --- |
| import, s | 1.27, 1.21, 1.23 | 1.92, 2.00, 2.00 | 1.61, 1.93, 1.18 |
| it allocates, MB | 809 | 837 | 748 |
| export, s | 0.60, 0.58, 0.71 | 1.03, 1.04, 0.91 | 1.00, 0.96, 0.95 |
| it allocates, MB | 234 | 330 | 253 |

So both are still slower than 0.2, and an export gained only memory. Its profile is flat: the markers take 15%, the fields 14%, the weave 14%, the search for unused parts 10%, and cutting and writing the lines 10% each.
Laying the document out is 58% of the main goroutine's work, and the packing waits for all of it. Writing each paragraph as soon as it is laid out has not been tried.
