# export-busy-1: a busy contract could not be exported to Word

Found by a tester of the operator's tools. f9f5be0 had it too.

## How it showed
With `--memory 512MB`, the 3 MB contract's export got 413 at every site from 200,000 edits on, also after a restart.

## Cause
The export was priced at six times the document's weight, most of which is deleted words and old versions that it never reads.

## Fix
It is priced by the version's own characters and pins, if that is less.

## Test
`TestOldVersionsDoNotMakeABusyContractTooLargeToExport` (long).

## Cost
One more pass over the version's pins.
