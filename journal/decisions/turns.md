# Turns of a negotiation

Status: stands.

## The problem

In a trial, three rounds with the other side made three unrelated documents. Their untracked change from "professional and workmanlike" to "commercially reasonable", and a footnote that they had planted, reached the final copy unflagged.
Our own accepted changes went out unmarked, as if we had hidden them.

## Where the differences come from

| option | |
| --- | --- |
| Follow the log: ours are the edits since their file came | The history expires, and versions stop being usable after a week. A rejection is no edit at all, yet must show as a change of ours. Not built |
| Trust their tracked changes | That is the fault that the trial found |
| Import their file as a sheet, and use `Plan.Restore` | That compares IDs and definitions. LibreOffice gives every list, note and comment another ID, and every run other XML, so all would differ. It also takes the whole import, where reading takes about 0.5 s. Not built |
| **Compare what a reader sees** | Chosen. A *draft* has words, paragraph ends, and one character for each object. It is made from a file's tokens, or from the lines that an export is about to write |

**Sending** weaves their pending changes into the agreed text, as any export does. It compares what accepting those would leave with their wording, and marks each difference as ours. Both laws then hold by construction.

**Receiving** reads the sent file and the returned one with the same reader, so whatever an export does to a text cancels out. Three scripts are composed: the changes of the sent file that they decided their way, what else differs untracked, and their tracked changes.
A plain comparison cut one rejected replacement into pieces, which is why the first is apart. A second comparison, with the present text, moves each hunk there or outdates it. The results are ordinary tracked-change suggestions, so accepting needed nothing new.

Their formatting is not copied as XML, which would need their namespaces, styles and lists. A translator learns which of ours stands for which of theirs from the words that both have, and then sets the properties that still differ.

## Where it is kept

A turn or a reply is a *step*: one register of the document, written by the edit that also adds the suggestions and comments. So it is whole or absent, and is refilled, backed up and erased as the text is.
The edit's ID is the step's number. Of two steps that follow the same one, the rule of one content under an ID applies one, and the other is worked out again. Only the deciding site logs a step, as for an import, so that holds even if a site is lost during the race.
Naming the edit after the client's ID would have let two sites take one file under two IDs, and double every suggestion.

The files are hidden documents, named by their hashes. As registers they would have stayed in the memory of a busy document for ever, at up to 32 MiB each.

## What failed

- **Replacing a row that had gained a cell.** Every program reads that, but it rejected all their pending changes in the table. Cells now come and go by themselves.
- **Keeping a moved insertion of theirs as theirs, struck out by us.** Rejecting ours brought it back in both places. It is left out of its new place.
- **Pairing lists by their definitions.** LibreOffice made four lists of one that restarts. Lists are now the same if they give the same labels.
- **Taking every difference for theirs.** Files that LibreOffice 7.4 had only opened and saved gave 22, 12, 7, 1 and 1 suggestions in five of the real files: a table style written into each run, today's date, a table of contents without its look, and filler cells.
  With those passed over, two are left in all, and both are real losses of a paragraph's style or alignment.
- **Leaving a pending change alone whenever their file still had it.** If we had deleted its neighbour, it could never be accepted. It is now recorded again under its ID.

## Switches and guesses

`force` is off for a turn because rival wordings would run together. It is off for a reply because a wrong file would close all their pending changes.
A file without any mark at first needed a fifth of its phrases from the sent one. That guess refused a true reply which had rewritten a short text, so it is gone.

## Figures

A generated contract of 3 million characters, with so many changes by each side, on three nodes that shared eight cores with no other load. One run each, in seconds, by the client's clock.

| changes | send | its file, at another site | receive | send again, with theirs pending |
| --- | --- | --- | --- | --- |
| 2,000 | 2.8 | 0.4 | 2.6 | 2.1 |
| 20,000 | 3.0 | 0.6 | 5.6 | 2.9 |

The reply with 20,000 got 503 after 4.8 s, and its retry found it done. That is why the work outlasts its request. No node passed 480 MB. The effect on edits at Peak was not measured.
`go test ./internal/formats/docx -run none -bench Turns` times the comparison alone.

## What an independent check found

It played 330 negotiations of three rounds on real processes, with a reader and a writer of Word files of its own. Over half ran while one site was killed, paused or wiped. Another 240 were on a small text with a table.

- A paragraph and a table that came together were taken for the last paragraphs of a cell, which moved their last words into another (`isLastOfCell`).
- An insertion of theirs that touched a deletion was outdated by accepting that, if we had edited behind both. A reply now records such a group again, under its IDs.
- If a comparison took a note for moved, their undecided words in it went out as ours. They now go out as rejected, as in a moved clause.
- Words could be made unreadable unnoticed, by shading, a theme's colour or their width, and in a note or a header by any formatting. Those are now listed. Files that LibreOffice had only saved gave no such notice.
  Deciding what is too pale or too small to read would have been a guess, so any change counts.
- A text need not end with a line break, but a file must. That implied end was written untracked, so an empty last paragraph came or went in 15 negotiations. It is now tracked with the change that brings or takes it (`trackLastEnd`).
  Always writing it into the text would have been simpler, but every change to a last word would then have quoted a line break.
- A file's default colour reached words only through its styles, so white went unflagged in a file without a default style. Drafts now read the defaults themselves.
- A pending paragraph names the cell that it was suggested for, so it cut in two a cell that we had merged since. It now goes out in the merged one, and a reply records it there. One that has come to end a cell is tracked by the end before it.

## What a second independent check found

It used the page and the API with security on, and had LibreOffice edit the real files at random through three rounds.

- **A change within a text box or an equation gave no suggestion.** Objects are compared by their pictures and words, but the words were read from a holder that the reader passes over, so all had none.
- **The firm's own copy was taken as a reply,** and its reasons went out with the next turn. A file with internal comments is now refused. With only one turn, the page also took any unmarked file without asking, and another deal's comments would have gone out.
  Refusing unmarked files in the API would refuse a true reply that was pasted into a new file, so only the page asks.
- **A file whose names had been removed** gave two suggestions for each change of ours: an untracked rejection, and the same change by "Author". Two hunks that touch and undo each other are now none.
- A file that binds Word's namespace to another prefix seemed to have lost its headers. Accepting a note that Word had tracked left the space behind its mark as a deletion of ours.
- LibreOffice gave each cross-reference that we had made the look of its field's first run, which had none, and that came back as their untracked change. Those runs now have the look of the field's words.


## A text that is mostly a table

Five rounds of random edits on a table of four cells broke a law in 14 of 240 negotiations. Edits there often join cells, and leave the text ending in one.

- A change took its rank among objects from its own range alone, and the one that it touched then pushed it behind a note. And ranks rise along the text only within one file, so words between two new notes landed behind both.
- The deletion of a row of empty cells was moved on by one end, as is right for a paragraph, and left a cell behind.
- The last paragraph has no line break, so no change could take it away, or out of its cell. A change now says that it does (`DropsLastEnd`). Inferring that from the new words covered only paragraphs that were added behind the table.
- A change in a note stayed pending though they had deleted the note.
- A row's new cells went out behind the rows that they replaced.

## What is passed over, and what is refused

A difference gives no notice only if saving a file makes it. That is always so of a date field that shows a day since the turn, a page's number, languages, marks of spelling, and the empty cells and section breaks that LibreOffice adds or drops.
If their file names another editor than the sent one, it is also so of unused tab stops, cells' margins, a table style's partial borders, hyphenation, fonts for other scripts, the settings for layout, and a shape's lesser properties.

A file without the document's mark is refused if it is the firm's copy or has unsent matter of ours, has another document's mark, has a date of creation or an ID that the sent file lacks and differs in more than tracked changes, or has comments and none of the sent paragraphs.
Any other is taken. Its new comments are in doubt unless it has most of the sent paragraphs, a comment of this negotiation, or a dated change of ours, since another deal's comments must not go out in our next turn.
