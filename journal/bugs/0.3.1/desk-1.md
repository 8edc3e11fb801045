# desk-1: a note, a link or a comment landed elsewhere

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
A colleague moved or replaced the sentence while its dialog was open. The note went to the next clause, a link's address was typed into the text, and a comment had no words.

## Cause
The dialogs read the selection only at Save, when it had collapsed.

## Fix
A dialog follows the characters that it was opened at. If any is deleted, Save does nothing and says so. A comment waits once all its words have gone. The draft stays.
A tester found that a reload let such a comment through (aims-7), which is mended.

## Cost
The person has to choose the place again.

## Tests
`web/browser/aimed.test.ts`.
