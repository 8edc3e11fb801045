# An independent check of the page, changes in notes, and operations

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

The checker had written none of the code, and used real processes, Chromium and LibreOffice. Firefox and Word were not tried.

## What was fixed

| found | now |
| --- | --- |
| A suggested clause was labelled "new". | The list of suggestions has `labels`, counted in one pass for a page. Later clauses keep their agreed numbers, so the next one can have the same label. To count on as Word does, each view would have to plan every suggestion above it. |
| Typing over words that one had retyped in another tab listed nothing. | The deletion that goes ahead says `retypes`, and counts as a replacement. |
| A key before a reloaded page's catch-up had answered began a rival suggestion. | The two are joined when the answer comes. Holding the keys back would have lost them if the page closed. |
| A text file that was too large left its first 21 MB as the document, and the error did not say so. | It says so. |

For the two tabs we first changed only the page: the deletion wrote her first letter too, and her next edit deleted that copy. It needed nothing new in the log.
But the history would have had a letter that went in twice, and a deletion that nobody chose, which promise 7 forbids. We dropped it for one bit among an edit's optional parts.
The browser's test then passed once, and failed in three of the next four runs: her words had seen both sides, and a tie gave them to the other tab's. They now go to the side that has only deleted so far.

## What held

**The page.** Beside two agents, with variations of the earlier trial's 19 cases: undoing table commands and typing, a deletion of everything and its undo, a clause with a note moved after a colleague had typed in it,
a retyped reference, a reply typed while its comment was answered, reworded and resolved, a card through undo and redo, Replace all in three cases of letters, and three files dropped at once.
If the page is reloaded between a cut and its paste, a reference to that clause breaks, and is listed. A range that is wider than the table becomes a table within the cell.

**Changes in notes, headers and footers.** 24 files had 614 suggestions of ten shapes, among them rows, moves, links, fields and a deletion within an insertion. Each was accepted, rejected or left, at a random site, and half the files then lost a clause with two notes.
Every word was marked, as were a reason and an internal comment. Default and clean exports had exactly the expected marks in their bytes, also after the firm's copy had been imported again.
LibreOffice opened eight exports, and kept all their marks but one, the source of a pending move. That mark is in our file; we did not find out why LibreOffice drops it.

**Operations,** on a secure cluster whose store 0.2 had written.

| | |
| --- | --- |
| Spend | Four agents edited, retried and called a stand-in model, before the upgrade and then while a site was wiped. At each site the sums equalled the ledger after the upgrade, the wipe and a restore. In the end both parts equalled the clients' own record: 9,916 declared and 13,668 measured, in 603 charges. The two earlier readings lacked the latest calls, which are charged up to a minute late. |
| A restore of the whole cluster | From three copies, and from two and an empty disk. A credential that had been revoked after the backup, and an agent's, tried seven routes from before the start and through a restart. All 633 answers were 503. `reopen --yes` opened every site. |
| Retention | Three unequal `--history` flags gave the longest at every node, after a minute. Six bad values got 400, an editor 403, and an old `If-Match` 412. Expiry itself was not tried. |
| Unequal `--memory` | `status` warned. The node with 2 GiB refused what the one with 300 MB could not load, and all three served what it took. |
| `waiting` | A wall and a revocation named the paused site, and held there once it ran again. |
| Watchers | 5,000 over TLS, on a node with the default budget, all got 200 and then an edit. |

## Left as it is

- A plain suggestion of a heading and its body, put before a heading, makes both numbered headings. Plain words cannot say which is which; a slice or `add_paragraphs` does.
- A budget of 20,000 tokens refuses a prompt of 20,000 characters, since the hold counts bytes. The error says so.
- A section number that was typed as plain words is no reference, so it goes out of date without a warning.

## Changed tests

Those of the page, the history, sheets, the gateway and Word are as strict as before, or stricter, but for these.

| test | verdict |
| --- | --- |
| Paragraphs sent before the page hears of a table | Right, or listed. It names the item, and checks the cells once that is placed. |
| `TestABusyNodeIndexesLessThanAJobOnlyForAQuery…` | Its job grew from 100 edits to 121, since a busy node now indexes whole jobs. That is the design, and the flood's test now allows three jobs for six. |
| The history's `reader` | It waits 100 rounds for three. Looser; only the tests of `jobsToAnswer` bound a wait now. |
| Three checks that the second text is freed | That text is gone. A replay's has the same checks. |
| `TestAMovedClauseKeepsAllThatItHas` | It no longer reads the note's stored words, and still checks those that are shown. |
| `bodyFile` in `docx` | Its notes have lost their tracked insertion, so fewer tests meet one by the way. |
| A suggestion of over 2,000 patches | From an open bug to a stated bound, which is tested on both sides. |
| `TestALongLedgerIsStillAddedUpWhole`, and its late twin | Gone with the reading of ledgers. The sums are held to the rows in `dedup` and in `conformance`. |
