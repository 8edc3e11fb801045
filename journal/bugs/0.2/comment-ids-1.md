# comment-ids-1: a new comment took another's paragraph ID

Found by a tester of the clients and connectors.

## How it showed
An export's comments were numbered afresh from 0, as another program may do. After that file was imported and given one more comment, the next export cut a reply from its thread, or showed a resolved thread as open.

## Cause
A comment's `paraId` was made from its number, without a look at those in the file.

## Fix
The export passes over the IDs that the file's comments have. It costs nothing.

## Test
`TestANewCommentLeavesThoseOfAnEarlierExportAlone`, in `docx`.
