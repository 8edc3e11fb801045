# known-43: plain edits gave words and paragraphs the wrong look

This includes the part of known-18 in which a plain edit spread bold.

## How it showed

- A bold word was replaced, and then the words after it. Those became bold.
- Several paragraphs were replaced with several, or one after the other. All got the first one's properties, and a table's row became one cell.
- A cell's last `\n` was deleted, and its words joined the next cell. **This is still so.**

## Cause

The text puts new words directly after the character before them, and so ahead of every pin whose character has been deleted there. Afterwards nothing tells two replacements from one.

## Fix

The site that admits an edit can tell, from its base, and adds pins (`structure.Complete`).
A replacement that begins at a change of format leaves a stand-in for it. Each new `\n` gets the mark of the paragraph whose place it takes, unless it would inherit that anyway.
Edits that were logged without these pins read as before.

## Tests

`TestAPlainEditDoesNotSpreadFormatting` (conformance) and `TestRewrittenParagraphsKeepTheirOwnProperties` (docx) are the reproductions, unchanged.
`structure/plain_test.go` has the cases, and holds random replacements against a model. `TestBugDeletingTheEndOfACellMovesItsWordsToTheNext` is expected to fail.

## Cost

Pin kind 28 is now the stand-in, and what it held in format 9 is in kind 24. A stand-in takes about 200 bytes, and there is at most about one for each change of format.
In a generated Word contract of 3 million characters, on a busy machine, finding the pins took 56 µs for a random edit, 0.2 s for one that rewrites it all, and 0.9 s for one of 50,000 patches. A document without structure pays nothing.

## Tried and failed

**A cell's end.** The edit must be applied, its text then has one line where there were two, and the contract ends each paragraph of a cell with `\n`. So that line is one paragraph, which can lie in only one cell.
An export could cut it again at the dead mark, but would then no longer read as the agreed text, nor as the reviewer saw it. No words are lost, and a revert brings the cell back.

**Labels** in other scripts would be a further feature of Word's. In the three cases where they differ from LibreOffice's, they follow the file's own properties, which it ignores.
