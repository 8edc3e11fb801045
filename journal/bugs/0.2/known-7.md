# known-7: one editor filled a shard for good

Found by an independent check of f9f5be0.

## How it showed
27,082 empty documents in one shard left no room there for anyone's new document or named version. Revoking and erasing did not help.

## Cause
Nothing bounded one credential's documents, and an erased document still counted.

## Fix
For each document that a credential has created through a replica, it must leave eight places, up to a quarter of them all. Erasing takes a document and its named versions off the count. A tombstone counts as a quarter,
since a snapshot lists it.

## Tests
`TestOneEditorCannotFillAShard` is the reproduction. `TestOneCredentialLeavesAQuarterOfAShardsPlaces`, `TestErasingGivesBackThePlacesOfADocumentAndItsVersions`.

## Cost
One credential can create only three quarters of a shard's documents. A checkpoint has a new field, and a forwarded creation names its creator.
Documents that were erased in format 8 still count, as may one that is erased just before a crash.

## Independent check
Under `--insecure`, one client made 6,400 documents in one shard, and none was refused.
