# word-new-1: documents that a build of format 8 imported kept some of its faults

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed

With the pins that a build of format 8 made of a file: changes that touch were accepted in the wrong order ([documents-2](documents-2.md)), an accepted footnote was empty in a clean export ([documents-4](documents-4.md)), and a corrected cross-reference was overwritten ([documents-6](documents-6.md)).

## Cause

Those fixes rest on what an import records, and the old one recorded none of it.

## Fix

- An old change's ID has its place in the file. Accepting one leaves edges with that rank, and an insertion goes back before the words of any later change that lie just ahead of it.
- No reviewer was shown such a note's words, so they may not go out. The clean export is refused with 422, which quotes them and says what to do. That holds for any note whose words are all undecided insertions.
- A reference with no fingerprint is overwritten only if it reads as its clause's label at the import. Otherwise it goes out as the agreed text has it.
- An insertion that follows agreed words is outdated once the character before it is deleted ([documents-3](documents-3.md)).

## Tests

`internal/formats/docx/old_import_test.go`. Two of the three reproductions pass unchanged. That of the note wanted its words in the clean export, and now wants the refusal.
Once, 400 generated files were imported by the build of format 8, and then accepted in random orders by this one. All gave the file's own text.

## Cost

A reference that a build of format 8 had updated no longer follows its clause.
The authors of an old import still have no mark ([known-8](known-8.md)).

## Independent check

The changed tests were read. The note's words were never shown to a reviewer, so the refusal is right.
It also showed that an insertion went after a later one that a build of format 8 had accepted, which gave "51 days" for "15 days". That build left no edges, and the pins keep no trace of where those words begin.

## Edges from the history

Before such an insertion's accept is logged, the history is asked who inserted the words before it. If they are a later change's, an edit of pins alone gives them their edges (`restoreEdges`), and the decision then puts the insertion before them.
If those words have been changed since, the accept gets 409 `outdated`. Sites compute what they did.

Tests: `TestAnInsertionOfAnOldImportGoesBeforeOneThatWasAcceptedBeforeTheUpgrade`, which is the reproduction with that step added, and `TestChangesOfFormat8KeepTheirOrderThoughEarlierAcceptsLeftNoTrace` (conformance), in all six orders on real nodes.
Such an accept reads the history twice, and may log one more edit. Until it is sent, lists and redlines still show the insertion after those words. Once the history has expired, nothing tells any more.
