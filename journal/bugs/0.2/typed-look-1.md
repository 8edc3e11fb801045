# typed-look-1: words that were typed at the edge of a format can change their look later

## How it showed
A tester noticed that a new line can cost typed words their bold. A random check of plain edits then found two ways, with no concurrency. Plain words can gain the format in the same ways.

- Delete a bold word's first letter, type there, and press Enter after the new words.
- Type at the end of a bold word, and delete the character after the new words.

## Cause
A change of format is at its own pin while the character after it lives, and otherwise at its fallback, but not before its own pin's paragraph (`structure/anchor.go`).
Words that are typed there lie between the two pins. A deletion of that character, or an LF between the pins, makes the change of format jump over them.

## Still open
One fix was built: `Complete` left a stand-in where the anchor was, for each patch that deletes such a character or writes such an LF.
In 10,000 runs of seven random edits, a character that stayed changed its look in 98 before, and in 1 with it. That one deleted an LF between the two pins. The package's other tests passed.

It was not kept. It reads up to 4,096 characters on either side of such a patch, which `EffortOf` does not count, and it misses pins that lie further apart.
It also changes the pins of plain edits in every document with structure, and the checks of Word files and of large edits were not run on it.

## Tests
`TestWordsTypedAtTheEdgeOfAFormatKeepTheirLook`, which is expected to fail.
