# The editor states its result

Status: stands.

## The problem

The editor sent bare words, and formatting afterwards in a request of its own. The server worked out from the words what had become of paragraphs and notes, and the page predicted that.
Keys that were saved together made one patch, which the server read otherwise than each key alone. So the sync core kept back single characters, wrote spaces that nobody saw, and asked before some deletions.
Eleven open bugs were left, each about steps that met in one request. Undo did not take back table commands, and a cut lost its notes.

## Options

None but the last was built, so they have no figures.

| option | verdict |
| --- | --- |
| One request for each step | An hour offline would be thousands of edits, each waiting for the one before. |
| Undo by `copy` from an earlier version | A version may expire after two minutes, and words that were never saved have none. |
| Slices in ordinary patches, fitted by the server, with `undo` on the request | A paste and an undo can share a request, and the server hands marks on by the merged patch. It would again matter which keys are saved together. |
| Table commands on the server, with their echo taken into the history | A catch-up hides the echo, and undo would need the slices from before it. |
| **The page holds the sheet, and states the whole result** | Chosen. It costs a second copy of the rules for Enter, paste and tables, in TypeScript. |

## What we chose

- The excerpt has one `Character` for each unit near the screen: its look, its mark if it is an LF, and its objects. Neighbours share theirs, so a slice for undo is a slice of that array.
- The planner turns a key into **statements** on characters. They lie on the sync core's pieces, so they move with the text, are in the draft, and go in the request that has the words. That request is `exact`: the server fits nothing.
- Letters that are only typed, or only deleted, still go as a plain edit, since the rule for those gives the same result.
- The page names new paragraphs, cells and copies itself. So it never has to wait for an answer to know what it has made.
- A key that reaches beyond the excerpt is shown at once, and planned later. The answer is of the view as it was, and everything since is replayed on it. Nothing is sent meanwhile.

**The page may be behind its own base.** It hears of words at once, and of structure a little later. So a request removes only the objects that it names, and any other on its deleted characters is listed.
A line that gets another mark says what the page took it for, and the server carries over the ID and the properties that the page had not heard of.

**A property follows the paragraph's ID, and a statement follows a character.** Formatting a paragraph and then pressing Enter in it moves the ID to another LF. So a mark keeps its unanswered settings, and they are said again wherever it goes.

**A run of keys joins paragraphs at most once.** Undo finds the LF to give a mark back to by its ID. With two joins in one step, two hidden LFs could have the same ID after a redo.

## Two copies of the rules

Neither can go. The page must show a key at once and undo it with no connection, and agents need the cluster's. Compiling the Go to WebAssembly would put megabytes before the first screen; we did not try it.
So a test takes random steps by both, in twin documents. Recorded cases would have had to be made again after each change to either side.

Its first 1,600 steps found two faults, both in the cluster's copy. A replacement from a line's start into a table's first cell took that cell out of the table. A copied table of one cell was no table if it was pasted within a line.
These differences are meant, and the test leaves them out:

- The editor spares the ends of cells, pastes cells into cells, and ends the paragraph before a pasted table. A program gets just the characters that it names.
- A clause whose words alone are cut in the editor takes its ID along.
- A program's copy of words that it also deletes is a move.
- A plain patch that joins lines goes by the rule for rewrites, which compares words. The editor's keys are like a patch with a slice.

## Speed

`make bench-editor` under Peak, cut to five opens and 200 keys, in turn with 7c3e0590. They had eight cores, on a host with a load average near 50. These are the medians of two runs, in ms.

| | open, before | open, on sheets | key, before | key, on sheets |
| --- | --- | --- | --- | --- |
| plain | 514, 703 | 710, 621 | 22, 21 | 19, 22 |
| Word | 594, 600 | 807, 753 | 26, 23 | 25, 31 |

Between the two runs, the first screen stopped waiting 50 ms for a pause in typing. With no load, on three cores, nine opens of the Word contract then took 529 before and 536 on sheets.
So under load it may open 150 ms slower, which we have not traced. It makes one more request, for the slice. Its question about structure could also be sent before the page is built, which takes 90 ms.

## What failed

- Undoing a line's formatting and the Enter that had made it, in one request, formatted the joined paragraph. `seen` had the undo in it already, so the server took the difference for a colleague's. The laws found that in a browser, on a fresh seed.
- A triple click selected only a paragraph's words. Cut and pasted before a heading, they joined it, and references to them named that heading.
- Replace all stated its result as a key does, and so removed notes and links that nobody had looked at. It now goes as a plain edit.
- Firefox drops a type of our own from the clipboard. Hidden words used to travel in an attribute of the HTML, where any program could read them. The HTML now says only where the slice is, and the page that pastes fetches it.
- A request that was cut to fit 2 MiB sent nothing at all when its first piece was just too long. A unit test found that.
- Two browser tests that ran at once shared one clipboard, and pasted each other's clauses.

## Limits

An Enter that is concurrent with a colleague's change to that paragraph gives the change to the first part only. If the change made a table, the second part lies outside it.

A suggested clause has the number that accepting it would give it. The clauses after it keep theirs, though Word counts on. To count as Word does, each view would have to plan every suggestion above it, and references would disagree with the labels beside them.
