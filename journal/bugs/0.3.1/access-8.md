# access-8: a reader of every document lost the ledger by joining an editors' group

## How it showed
Found by a tester of access. Charges, usage and spend got 403.

## Cause
The check for every document looked at the credential's own scope, and not at what it may also read.

## Fix
A right that only reads takes either.

## Cost
None.

## Tests
`TestAnEditorWhoReadsEveryDocumentSeesTheLedger`.
