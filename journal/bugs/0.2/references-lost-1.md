# references-lost-1: a replacement that quoted a sentence removed its references and links

## How it showed

A tester of the clients and connectors found it. A patch replaced a sentence by the same with one word changed. Its cross-reference became plain text, so after a renumbering the export named the wrong clause. Its link went too.

## Cause

Only a patch with a `\n` was searched for the words of a link or a field ([word-new-23](word-new-23.md)). After any other, both ends lay behind the new words.

## Fix

A patch within one paragraph is searched too (`followQuoted` in `structure/quoted.go`). The link, control or field is copied to its words if they are there, with the same four characters on one side.
[references-sum-1](references-sum-1.md) still decides whether a reference may be overwritten.

The first attempt treated such a patch as a split is treated. It kept more links, but would also count a whole paragraph's patch as a possible move, and follow words that match by chance. It was dropped as unsafe.

## Tests

`TestAReferenceOutlivesAPatchThatQuotesItsSentence`, in `docx`.
Of 400 random histories of four such patches, 382 left a reference or a link without just its own words, and now 24 do. With two concurrent patches at each step it was 397, and is 40. None doubled a field or lost a note.

## Cost

Such a patch reads the document's stand-ins and cuts, as a split does, and uses one of an item's 127 copies. Each makes later edits slower: [quoted-slow-1](quoted-slow-1.md).
A field whose neighbours on both sides change, or that holds a note or a bookmark, is left with no words as before ([references-5](references-5.md#still-open)). A patch that replaces just a field's words puts all its own inside the field.
The sentence's bold is still lost: words that replace others look like the first that they replace. The modes `if_unchanged` and `suggest` change only what differs, and keep it.
