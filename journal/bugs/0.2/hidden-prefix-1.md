# hidden-prefix-1: a clean export had an edited paragraph's hidden text, if the file's prefix was not w

Found by a tester of [hidden-kinds-1](hidden-kinds-1.md). It is older than that fix.

## How it showed
Some programs write `ns0:` where Word writes `w:`. In such a file, a change to one word of a paragraph let its hidden words into the clean export.
Under a default style that hides, words that were marked as shown stayed behind instead.

## Cause
An edited paragraph has the file's own properties within our `w:rPr` or `w:pPr`. The sieve read those back knowing only the outer prefix, and so saw neither `vanish` nor a style.

## Fix
It reads them with the part's prefix too. The export's other readings of what it has written go by the name without its prefix, or by elements that have only one.

## Test
`TestACleanExportJudgesAnEditedParagraphWhateverTheFilesPrefix`, in `docx`. The tester's script now gives the right text.

## Cost
In such a file, an edited run's properties may be read twice.
