# A finished Word file is read again, and a reply tries its own suggestions

Status: stands.

**The problem.** The laws of a negotiation held by construction for our lines, but nothing looked at the file. Five of 22 marked deals had a silently wrong result, and a clean export drew our words as Greek.

**The design.** A clean export and a turn are read by the importer, like any file. Their *gist* is compared with that of the sheet, and of their last file: each paragraph's words, its notes' words, its pictures, and its place in a table.
A fault is 409 `unsettled`, with the paragraph. A reply accepts all its suggestions on a copy, if we have changed nothing, and a fault is a notice. It is not refused, since their file is not at fault.

| option | result |
| --- | --- |
| Check the writer's own lines | It does so already for tables. It cannot see what goes wrong as XML is written, such as a font. |
| Compare objects by their bytes, as a reply does | Not built: a clean export strips a picture's properties. They count only as being there. |
| Drop references from both sides | It fails if only one side has the field. Either side's reference now matches any words. |
| Build the wanted sides beside the writer | Not built: a sheet and a reading are each for one goroutine, and the writer uses both. |
| **Build them beside the reading of the file** | Chosen. They take less time than that, so they cost none, and the writer's memory is free by then. |

**False alarms, all traced.** The check ran on every turn, reply and clean export of the package's tests, and then on 2,000 new deals, in which it objected four times.

| alarm | cause | mended in |
| --- | --- | --- |
| a blank line before a table (311024, 315742) | A reading keeps such a tracked end whatever is decided. | the check |
| their words were missing behind our move (311024 and five others) | A reading joined them to the moved words before them. | the reader: a real bug |
| their new cell in our new row (501332, 501382) | Their cell's mark hid ours. | the reader: a real bug |
| a hidden last paragraph (327017) | One side counted hidden words. | the check |
| notes twice (8213) | Two plans that lay on each other had one key. | the check |
| an empty text (501554, 501782) | It has no paragraph, and its file has one. | the check |
| a deletion within their pending insertion | It passed for an outdated change. | the played acceptance |
| a note that we had reworded; a mark that cannot be taken over | The law does not hold there. | the check |
| an import of 0.3 with words in several forms | It must be read as that import did. | the check |

**Refusals.** Of 27 real files, each as theirs and as ours over two rounds, it refused none of 108 clean exports and 108 turns, and none of 106 replies had its notice.
Of the 9,989 turns of those 2,000 deals it refused two, and it gave two replies a notice. Those are the four alarms above, and their seeds pass now.

**Cost.** Three nodes on four cores of a crowded machine, on 3 million characters with 2,000 changes each way. Each figure is the range of three runs before and after, in seconds.

| | before | after |
| --- | --- | --- |
| clean export | 1.9 to 2.1 | 2.7 to 3.0 |
| turn | 2.5 to 2.8 | 3.5 to 3.7 |
| reply | 2.8 to 3.2 | 3.4 to 3.6 |

A first version, which built each gist in its turn, took up to 4.1 s for a turn and 4.2 s for a reply. The reading of a turn is counted in its allowance, and that of an export doubles its estimate. All three pass at `--memory 1500MB`.

**What it does not see.** Formatting, headers, the words in a text box, and the numbers that references give. Nor does a reply's check play changes of formatting.
