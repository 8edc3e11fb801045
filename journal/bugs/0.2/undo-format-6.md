# undo-format-6: concurrent formats with `if` format words that nobody named

## How it showed
Found by a tester of the fix of [undo-format-4](undo-format-4.md). Two sites each formatted 500 different words with `if`, from one base. Up to 468 of 500 lines were then wrong.

## Cause
A stamp also names its layer. One with a condition had only 16 random bits, so two edits chose the same, and their boundaries were paired with each other.

## Fix
It has the 32 bits of its edit's hash, as other stamps do. So that it still loses to concurrent changes, every edit leaves 16 counts free above the stamps that it has seen.

## Tests
`TestConcurrentFormatsWithConditionsKeepToTheirOwnWords`.

## Cost
Stamps grow faster, and take a byte more sooner. After 16 or more undos and redos of one property, the last can win over a change that none of them saw.
