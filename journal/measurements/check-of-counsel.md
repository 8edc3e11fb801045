# The check of turns, replies and the self-check

Status: a record of one build.

An independent check of 384331afd, through the HTTP API and the command, on three real nodes, beside 0.3.1. LibreOffice 7.4, python-docx and pandoc played the other side. Word was not tried.
[What broke, and the fixes](../bugs/0.4/decided-with-their-mark.md). What is left is [counsel-10](../../docs/known-issues/counsel-10.md).

| tried | result |
| --- | --- |
| 27 scripts of earlier finds | All pass. |
| 20 real files, as theirs and as ours: edit, send, save in LibreOffice, receive, accept, export, send | No refusal by the self-check, and the same items to check as 0.3.1. Fewer needless suggestions in 12 of the 40 deals, and more in none. LibreOffice could not save 4. |
| 60 random deals of three rounds, unforced, with 875 comparisons | No refusal or notice by the self-check. One fault, which 0.3.1 has too: a note's mark within a note. |
| 12 such deals through LibreOffice | Two differ in blank paragraphs, and it could not save two. The same four on 0.3.1. |
| 53 small files with controls, fields, objects and odd notes | Needless items for bound controls, and the lost words of text boxes and equations. |
| 194 documents that 0.3.1 imported, after an upgrade | 193 go round with no refusal. The other is our draft with an embedded file, which is meant to ask. |
| The same, imported by 0.2 | The self-check refused 8, of which 4 were of real files, and needless. |
| Notes out of order, with endnotes, references, a comment and tracked notes; a reply to a turn of 0.3.1 | Numbered in order, and each change reached its note. Our tracked note lost its words. |
| 24 drafts with marked words in headers, forms, controls and the glossary, in five files each | No wording leaked, and no shown header was lost. A control's title goes out, as documented. Its tag and a form's macro name go out in a turn. |
| Words beside eight kinds of symbol, in five ways | All in a true font. |
| Counters to each of three deleted rows; eight moves; a clause at a table's start; our own files as replies | As promised, but for what counsel-10 lists. |

## Three million characters

Seconds, for 0.3.1 and then this build, on three cores of a crowded machine. One run of each.

| document | `--memory` | clean export | turn | reply |
| --- | --- | --- | --- | --- |
| Word, 12,000 clauses | 450 MiB | 0.2, 0.5 | 0.4, 0.6 | 0.4, 0.9 |
| Word, 25,000 clauses | 800 MiB | 0.8, 1.5 | 1.2, 2.3 | 1.6, 1.7 |
| Word, 60,000 clauses | default | 0.9, 1.8 | 1.4, 2.0 | 1.4, 1.5 |
| plain, 12,000 lines | 256 MiB | 0.1, 0.3 | 0.2, 0.3 | 413 on both |
| plain, 150,000 lines | default | 1.0, 2.5 | 0.7, 1.9 | 3.0, 3.3 |

With 400 MiB neither build imports the first. No budget that we tried was enough for 0.3.1 and too small for this build. The host's peak memory was 5 to 21% higher.
