# section-label-1: a section break that stood alone was counted as a clause

Found by a tester of the clients and connectors.

## How it showed
An empty numbered paragraph that held only a section's end got a label, which LibreOffice does not give it. Later labels were one too high, and the export wrote those into references. Word was not tried.

## Cause and fix
Labels knew nothing of sections. An import now names such paragraphs, and they are not counted while they are empty.

## Test
`TestASectionBreakThatStandsAloneIsNoClause`, in `docx`.

## Cost
Earlier imports still count them. The editor may show old labels after the first word is typed in one, until it next reads them.
