# word-new-12: a new paragraph within a link or a content control took it from both halves

## How it showed

A tester of the clients and connectors found it. After Enter in a link's words the editor showed two links, and the export had none.

## Cause

Word's links and controls cannot pass a paragraph's end, so the export dropped any whose two ends were not in one paragraph.

## Fix

Each paragraph gets a copy (`docx/wrappers.go`). The parts of a control lose whatever would show other words, and only the first keeps its ID. A simple field that Word would compute afresh is still written as plain words.

## Tests

`TestBothHalvesOfASplitLinkOrControlKeepIt`, in `docx`.

## Cost

If the `\n` is only suggested, and is rejected in Word, there are two links or controls side by side. An export adds at most 4 MiB of such copies, and drops the rest as before.
