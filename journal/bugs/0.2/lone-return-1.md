# lone-return-1: an export ran together the words around a carriage return

Found by a tester of the clients and connectors.

## How it showed
"a\rb", in the text or in a comment, was exported to Word as "ab".

## Cause
Every CR was dropped, as if it were half of a CR LF.

## Fix
Only a CR that ends its line is dropped. Any other is written as a line break.
A CR also ends its line if a suggestion deletes it and only suggested words follow. A tester found that the first fix left a line break there.

## Tests
`TestALoneCarriageReturnIsExportedAsALineBreak` and `TestASuggestionThatReplacesALineWithItsCarriageReturnLeavesNoLineBreak`, in `docx`.

## Cost
An import of that file has a line break (U+000B) for the CR. A suggestion that inserts words between a CR and its LF leaves a line break in Word even if it is rejected there.
So does one that replaces the CR in a line whose LF is a pending change too. If a replacement's deletion is rejected in Word and its insertion accepted, no line break stands for the CR between them.
