# Tracked changes in notes and headers

Status: stands.

## The problem
An import only counted them. So "Client waives all claims.", inserted into a footnote, was shown to nobody, and a clean export rejected it.

## Options
None was timed: they differ in what they get right.

| option | verdict |
| --- | --- |
| An acceptance patches the note's slice | No. The slice is one register, so two acceptances in one note would be rivals, and each would move the other's offsets. |
| Each note is a text of its own, with pins | Not yet. That is what editing a note needs, and far more than deciding a file's changes does. |
| **The slice has all the file's words, each with the suggestions that insert and delete it. An acceptance sets one register** | Chosen. Decisions commute, reverts and restores need nothing new, and a copy of a note follows its original. |

An export decides the tracked elements in the part's own XML, by their indexes, so the formatting that we never read is kept. It does that first, and the rest of the export takes the result for the file's own part.
The body is the model in the test: the same random changes, decided alike, must leave the same words in a note and a header, here and in each export.

## One suggestion in several changes
"TWELVE (12)" to "TWENTY-FOUR (24)" came back as two suggestions once Word had renumbered its IDs. Joining by author and date would guess, since Word keeps only minutes. One wide change would spoil the redline.
So an empty hidden bookmark precedes each change. That came back as one suggestion through LibreOffice. Word was not tried.

## Checking what is shown
The symbol tables had been written from memory. They were compared with `dingbat-to-unicode` 1.0.2, and Symbol also with Tcl's `symbol.enc`. Of 293 entries, two arrows were swapped and two arrow shafts were given as boxes.
The other differences are weights or variants of one shape, where we keep the common character.

Some 50 paragraphs, one for each element, were compared with LibreOffice's text, and again after it had saved them. These differed in silence:

| found | now |
| --- | --- |
| A bound control whose store has other words | listed |
| Spaces at the ends of text that lacks `xml:space` | kept, and listed |
| A field's code outside any field | listed |
| The result of a `SET` field was in the text | hidden |
| `&#150;` was read as HTML's dash | read as XML's character |
