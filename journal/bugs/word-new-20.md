# word-new-20: a deleted clause that is put back has lost its bookmark (open)

## How it showed

An independent check of the fix of [word-new-4](word-new-4.md) found it. A clause was deleted with the `\n` before it, and then typed again or reverted. References to it name nothing, and go out as they read. Before that fix they followed it again, but while it was deleted they named the wrong clause, which was worse.

## Cause

The deletion cuts the bookmark for good. Its end is still exported.

## What was tried

Nothing yet. The pin that cuts it would need the clause's fingerprint, so that an edit which writes those words there could remove it.

## Tests

`TestBugAClauseThatIsPutBackHasLostItsBookmark`, in `docx`.
