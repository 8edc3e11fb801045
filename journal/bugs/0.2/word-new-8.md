# word-new-8: tracked insertions at a paragraph's start took each other's formatting

## How it showed

A tester of the clients and connectors found it. Of two imported insertions that touched at a paragraph's start, the second was accepted first. The first then had the second's format. If that was hidden, the clean export left out words that had been agreed.

## Cause

Each insertion's format is a layer, and a later one's is higher. At a paragraph's start a layer takes in whatever is inserted there, as typing needs.

## Fix

An acceptance moves the first boundary of a later insertion's layer behind its own words, and gives that layer no stand-in (`structure/insertion.go`). The second was found by the new test, where a deletion lay between the two.

## Tests

`TestInsertionsAtAParagraphsStartKeepTheirFormatsInAnyOrder`, in `docx`.

## Cost

None. Changes that an earlier build accepted stay as they are.
