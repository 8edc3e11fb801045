# import-doubt-1: `import` of a Word file said only `exists` of a document that it had made

## How it showed
An independent check of the clients saw it in the code. If the import's answer was lost, the command tried again, and printed the 409 as if somebody else had the name.

## Cause
The Go client marks such a refusal as `Uncertain`, and the command did not look.

## Fix
Whenever the outcome is unknown, the command says that the file may have been imported, and where to look. It still fails, since another's import may have won.

## Test
`TestAWordImportWhoseAnswerIsLostSaysThatItMayHaveWorked`.

## Cost
None.
