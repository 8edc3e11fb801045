# The editor on ProseMirror

Status: stands.

## The problem

Contracts have tables, and CodeMirror has none. But ProseMirror draws its whole document, and the design's study measured seconds for each key in 3 MB. It must also not weaken promise 7:
ProseMirror works out what was typed by comparing the page with its document, and its undo follows positions through steps.

## What we chose

**The flat text is the editor's state, and ProseMirror only draws some of it.** The text, the selection, undo and decorations are ours, in flat positions (`web/src/view`). ProseMirror's document is made
afresh from the lines near the screen, with a *gap* node for each stretch between. A position is converted by counting along that document.

| option | verdict |
| --- | --- |
| The whole document, in sections with `content-visibility` | The study measured a p99 of 69 to 107 ms with tables and labels. All 3 MB of structure would have to be fetched first, and every edit become a step |
| One window of paragraphs | The study's fastest, but the browser's selection cannot reach outside it, so Select All, Shift-click and typing after scrolling away would each need code |
| **Gaps, with the first and last lines and both ends of the selection always drawn** | Chosen. The browser's selection is always the true one |

Only the last was built.

**Deletions never come from a comparison.** Keys and `beforeinput` are turned into flat changes from the selection. The browser is left to insert at a cursor, so that it checks spelling, and the change is still taken from the event.
Only an input method's text is read back from the page, and only within its paragraph. Control characters are drawn as stand-ins, because the browser would hand a CR back as an LF.

**Undo is a list of pieces**, each with the step that added or removed it. Undoing hides and shows those pieces, so it cannot take anyone else's character. `prosemirror-history` could not be used, since most of the text is not in the document.
The random test of 0.1, in an alphabet of one letter, was kept. It found the one fault in the first draft, an index in joining pieces.

**Structure is fetched for 12,000 characters around what is drawn**, at the version shown, and follows the text by the cluster's rules until the next answer. It is only drawn, so a wrong guess costs a flicker.
Formatting is shown at once, and sent when typing is saved, since unsaved text has no offsets.

## Speed

`make bench-editor`, [as before](editor-speed.md): keystroke to paint in Peak's hottest clause, as median / p99 in ms. Every run was on a shared and overloaded 32-core machine; the rows of a pair ran at the same time.

| | load average | plain | authors shown | as its site is killed | open, median |
| --- | --- | --- | --- | --- | --- |
| CodeMirror | 38 | 23 / 66 | 20 / 60 | 19 / 45 | 589 |
| ProseMirror, whole paragraphs (bacbdbe) | 38 | 41 / 125 | 70 / 295 | 43 / 132 | 565 |
| CodeMirror | 83 | 24 / 83 | 27 / 77 | 24 / 72 | 522 |
| ProseMirror, a long paragraph in part (cdade4c) | 86 | 19 / 52 | 20 / 46 | 17 / 40 | 501 |
| with structure, a plain text | 42 | 16 / 38 | 16 / 36 | 18 / 55 | 488 |
| a Word contract, the hot clause in a table's cell | 50 | 29 / 69 | 28 / 78 | 33 / 95 | 499 |

Those are of 400 keys. The final form, with 600 keys (the last two rows are a pair):

| | load average | plain | authors shown | as its site is killed | open, median |
| --- | --- | --- | --- | --- | --- |
| a plain text | 139 | 16 / 39 | 19 / 57 | 16 / 43 | 606 |
| the playground's Word contract (`WORD=1`) | 169 | 19 / 49 | 26 / 99 | 21 / 52 | 624 |
| a plain text | 72 | 18 / 43 | 15 / 39 | 15 / 35 | 693 |
| the Word contract | 69 | 19 / 52 | 19 / 54 | 20 / 55 | 731 |

At 5f69487, in three pairs on the same machine when it was less busy at first. The load average is that at a run's start and end, and includes both runs.

| | load average | plain | authors shown | suggesting | as its site is killed | open: median, worst |
| --- | --- | --- | --- | --- | --- | --- |
| a plain text | 41, 23 | 15 / 32 | 14 / 35 | 22 / 39 | 14 / 31 | 429, 503 |
| the Word contract | 41, 23 | 17 / 32 | 20 / 45 | 29 / **57** | 19 / 44 | 448, 482 |
| a plain text with 5,000 suggestions | 23, 54 | 16 / 34 | 14 / 36 | 18 / 36 | 14 / 36 | 503, 555 |
| the Word contract | 23, 54 | 18 / 36 | 20 / **56** | 29 / **66** | 18 / 49 | 522, 552 |
| a plain text with 5,000 suggestions | 54, 114 | 13 / 28 | 15 / 37 | 26 / **66** | 16 / 43 | 561, 630 |
| a plain text | 54, 114 | 13 / 27 | 15 / 44 | 26 / **64** | 16 / 37 | 535, 640 |

**The target of 1 s to open is met. That of 50 ms was met in all six for ordinary typing, also as the site is killed. In a Word contract it was missed in suggest mode both times, and once with authors shown.**
A plain text missed it only in suggest mode, on the overloaded machine. We did not measure a table's cell again, and still have no run from a quiet machine.

Printing the 3 MB Word contract takes 2.8 s to fetch and draw, and Chromium then takes 72 s to make its 1,236 pages.

The first version was twice as slow as CodeMirror, with 11 ms for each layout. We suspected ProseMirror's style sheet, spelling, kerning and our own marks, and switched each off in turn: none mattered.
Printing the paragraph's length did. Within a minute the hottest clause has 70,000 characters, not the 10,000 that the study assumed, and CodeMirror had been leaving most of such a line out. Now a gap may also lie inside a paragraph.

In the cell the profile is flat, and 13,000 characters were drawn, since rows are drawn whole. Taking in others' changes after every second key, and not after each, changed nothing there (96 against 93 ms), and was not kept.

## What looking and clicking found

- **A dragged selection lost its start** whenever the drawn lines changed. ProseMirror finds the start again by comparing documents, or by screen coordinates. In one trial a drag over 10,000 pixels began at the wrong clause, and Backspace deleted that. The start is now kept as a flat position.
- **Two table commands in quick succession were concurrent**, because the second's base lacked the first, and the new row missed the new column. A request now waits for the one before to come back.
- **Firefox did not carry our own type of data through the clipboard**, so a moved clause came back with its number as text. The page now remembers what it last copied.
- **A footnote goes for good with its paragraph**, since the API cannot write one. The editor asks first. An operation that inserts a note would let cut and undo keep it.
- In the merge, joined paragraphs take the properties of the LF that is left, which is the second's. A lawyer expects the first's, so the editor sets them afterwards.

Playwright 1.66 sends Firefox 153 a command that it lacks, so the tests use 1.64.
