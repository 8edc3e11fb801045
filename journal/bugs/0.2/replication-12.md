# replication-12: a zip that `backup` had made could not be restored

Found by an independent check of f9f5be0.

Also operator-4 and operator-5.

## How it showed
A Word author with a tab in the name got 400. A large document with a named version got 413, and was left cut short. Either ended the whole restore.

## Cause
The restore passed on names that the API refuses. It wrote each named version into the live document, deleted it and wrote the text again, which doubled the weight. It stopped at the first error.

## Fix
The command mends such names. A named version is sent as a text of its own, to `PUT /v1/admin/restore/{doc}/versions/{name}/text`, so the document is written once. A document or a version that fails is named at the end, and the rest are restored.

## Tests
The reproductions: `TestAZipWithAWordAuthorIsRestored`, `TestAWordAuthorsAcceptedWordsAreRestored`, `TestAZipOfALargeDocumentWithANamedVersionIsRestored`, `TestALargeDocumentEditedSinceItsNamedVersionIsRestored`.
New: `TestAZipRestoreGoesOnPastADocumentWithOtherText`, `TestAnyAuthorsNameIsMadeAcceptable`.

## Cost
That route replaces the one that named a version as another author. Only an administrator can now restore named versions; an editor's restore brings the texts, and says which versions it left out.
A restored named version's `version` is a digest of its text, and no version of the document. It is read and compared by its name.

## Independent check
The reproductions are unchanged, and the code was read. No way was found in which the restore deletes a character, or stops at one document.
