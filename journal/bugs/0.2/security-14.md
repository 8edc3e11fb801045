# security-14: work on a Word file ran on past its deadline and a revocation

Found by an independent check of f9f5be0.

## How it showed

A file of 50 KB had no answer in 10 s, and the node went on after its sender was revoked. A document with 60,000 lists took over 20 s to export, and kept other large reads waiting. It is also known-27.

## Cause

Two loops were quadratic, and the context was looked at only when memory was reserved.

## Fix

Both loops are linear. An import looks at its context before each read of a part and each thing that it keeps, and an export after each paragraph. Both end after 4.5 s. An export may add up to 5,000 lists, since their definitions are built in memory.

## Tests

`TestWorkOnAFileEndsWithItsContext` (docx). `TestASlowImportIsAnsweredAndDoesNotOutliveARevocation`, `TestASlowExportIsAnsweredAndBlocksNoOtherDocumentsReads` (attack).

## Cost

A document that takes longer than 4.5 s to read or to write gets 503 each time, where it had a late answer. Working out the structure is not broken off, and the commit of an import that was read in time has its own few seconds.
