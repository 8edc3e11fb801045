# zip-names-1: `restore` left out a document or a version whose name in the zip was damaged, and succeeded

Found by a tester of the operator's tools.

## How it showed
One bit was flipped in the directory of a zip that was not encrypted. With `dncs/lease` the lease was missing, with `docs/ldase` it had the wrong name, and a named version could go the same way.

## Cause
`restore` went by the directory, which has no checksum.

## Fix
It takes the documents from the manifest, and also expects each version that `authors/DOC` lists. Those files have checksums. A file that is missing, or that belongs to no document, is named in an error, and the rest is restored.

## Tests
`TestRestoreNoticesADamagedNameInAZip`.

## Cost
Whoever adds a document to a zip by hand, or takes one out, must change the manifest too. A zip of 0.1 does not list its named versions, so those cannot be checked.
