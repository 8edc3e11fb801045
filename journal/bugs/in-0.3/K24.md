# K24: a site that is cut off after another answered for it serves no read

**Open.** Known from the project's own documents and journal.

## How it shows
A plain read gets 503, where promise 6 has a stale answer.

## Cause
A mark keeps only the moment of the other site's answer, and not its version. So a host that hears no other site cannot tell that its copy is no step back.

## Fix
No fix was tried. Marks would need versions, in their message and in the model `passing`.

## Test
`TestBugASiteThatIsCutOffAfterAnotherAnsweredForItServesNoRead` is marked as expected to fail.
On real processes, nobody edits the document, so the host has the very text that was given. Lists are not shown.
