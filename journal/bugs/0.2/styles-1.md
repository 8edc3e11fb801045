# styles-1: a built-in style restyled a whole file from a non-English Word

Found by a tester of the clients and connectors.

## How it showed
The file had `Standard`, named "Normal", and `berschrift1`, named "heading 1". Once one paragraph was given `Normal` or `Heading1`, the export had two styles of that name.
In LibreOffice every untouched paragraph changed its look, or the clauses their numbers.

## Cause
Built-in styles were matched by ID alone, and ours was always written as the default.

## Fix
A paragraph that is given a built-in style has the file's own of that name, if there is one, and only that one is listed. This is worked out when the paragraph is read, so it holds for earlier edits too.
An export never changes a file's default style, and bases the styles that it adds on that.

## Test
`TestABuiltInStyleIsTheFilesOwnOfThatName`, in `docx`.

## Cost
Such a paragraph's `style` reads back as the file's ID. A heading that is pasted into such a document looks like body text until it is saved.
