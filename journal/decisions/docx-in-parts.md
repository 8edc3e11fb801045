# formats/docx in parts

Status: stands.

## The problem

`formats/docx` had 18,000 lines in one package, and grew more than any other. Its `receiver` had over 100 methods, and any of them could reach into the importer or the exporter.
Nothing said which way calls should run, and they ran every way: the importer called the exporter, the exporter called the sender, and a reading held a part of the receiver.

## What was chosen

Eight packages under `docx/internal`. Each imports only those above it in this table. "Fields" counts those that were private and had to be exported, of all that the package has. Those exported only for tests are left out.

| package | lines | fields | what it is |
| --- | --- | --- | --- |
| `markup` | 400 | 5 of 13 | Word's XML as text |
| `wordfile` | 1,200 | 76 of 126 | plain records: a file, a line, a piece, a revision, an origin |
| `drafts` | 1,300 | 31 of 76 | the form in which two bodies are compared |
| `reading` | 3,200 | 26 of 240 | importing, and opening a file to compare it |
| `writing` | 6,500 | 21 of 419 | every edition, and the printout |
| `translating` | 800 | 9 of 44 | their words and looks in a sheet's terms |
| `sending` | 1,100 | 0 of 86 | a turn's file, and the check of a finished file |
| `receiving` | 3,700 | 0 of 271 | suggestions and comments from a reply |

`docx` itself keeps its old names, as aliases and functions of one line, and all the tests. So the rest of the program sees about 30 names, and none of those that the parts export to each other.
One call changed: `Reading.CheckAnswers` is now the function `CheckAnswers`, since it needs a `Document`, of which reading knows nothing.

What the compiler now keeps: no other part can touch the state of the importer, the body's reader, the sender or the receiver. Reading cannot call writing, and neither can call sending or receiving.

Three seams were cut by hand, in a commit of their own:

- **An import hashes each paragraph as an export would write it.** The importer is now handed that function. `docx.Import` joins the two.
- **The exporter held the sender, which holds the exporter.** The exporter now knows a turn through `writing.Negotiator`, with nine methods.
- **The survey** of two files was a method of the receiver that reached into two importers. It is a function of two readings.

The rest was done by a throw-away program that moved declarations, and exported and qualified names from their types, so that it could be run again while bugs were still being fixed. It changed no logic.
About 30 methods of shared types that only one later part uses became functions of that part.

## What was tried

Each cut was counted before it was made, from the uses that `go/types` gives.

| cut | what it needed | verdict |
| --- | --- | --- |
| receiving alone, over all the rest | 107 fields, 58 methods and 88 other names of one package of 15,000 lines | That hides nothing: the importer's fields would be as public as a line's. |
| six parts over the XML, by whole files, with no seams | about 250 fields, and over 70 uses that ran backwards | It cannot compile. |
| reading, writing, sending and receiving over the XML | 137 of reading's 455 fields, and 9 of them the importer's | Reading would be the base and a part at once. |
| the same with the seams, over a base of records | the table above | Chosen. |

Our first guess was that only receiving could be taken off cleanly. The count showed that most of the "flood" was the same twenty plain records (a line, a piece, a revision, an atom), which every part passes around.
Once those have packages of their own, the types that do the work need little.

## What is not clean

- **Sending still embeds the exporter,** and uses seven of its fields. The two call each other while one file is written, so that border is the weakest.
- **The translator** exports seven fields, because the sender and the receiver fill and read them.
- **`writing` is still the largest.** The weave and the sieve could each be a package. That was not tried.
- **The tests lie together on top,** since most play whole negotiations on shared rigs. About 35 names, mostly messages and constants, are exported only for them. To measure coverage, pass `-coverpkg ./internal/formats/docx/...`.
- Qualified names have made long lines longer. They were not wrapped.
- Most files kept their names, such as `receiving/reply_words.go`, so that older entries here still lead to them.

## How we know that nothing changed

The list of tests is the same, with and without the tag `long`. It has 471 names. Tests changed only in how they reach the code.
We took 27 real files through two rounds of seeded edits and replies, once as the other side's draft and once as ours, before and after the split.
All 972 results had the same SHA-256: each edition's export and the printout at three points, and each round's turn, its preview and the list of what the reply brought.
