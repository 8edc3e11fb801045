# documents-6: the export overwrote a cross-reference that a person had corrected

Found by an independent check of f9f5be0.

## How it showed

"Section 3.2" was changed to "Section 6.1", and the export said 3.2 or 3.3.

## Cause

A typed number stayed inside the field, and could not be told from a stale one.

## Fix

A reference is brought up to date only while its words are those of the import ([documents-5](documents-5.md)), or those that `update_references` wrote, which records their fingerprints in a pin. Otherwise it goes out as plain text.

## Tests

`TestAnExportKeepsACrossReferenceThatSomeoneCorrected` (conformance).

## Cost

A reference that someone has retyped, or whose tracked change was accepted, no longer follows its clause.

## Independent check

The reproduction passes unchanged, and its replacement is as strict. For a document that a build of format 8 imported, see [word-new-1](word-new-1.md).
