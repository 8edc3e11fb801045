# security-8: one call of the tool `review` took over 1.5 GB

## How it showed
A document had eight suggestions that each kept 4 MB of old words.

## Cause
The tool gathered 21 items of each list whatever their size, and the MCP library copies an answer several times.

## Fix
Each item is cut to 8,000 characters and 20 parts as it arrives, and a list ends once its items have had 1 MB of words. `history` gathers in the same way.

## Tests
`TestToolReviewOfLargeSuggestionsStaysWithinTheBudget`, `TestToolReviewSaysWhatItHasCut`. The reproduction peaked at 143 MB.

## Cost
An agent reads longer words through the API. A page is still fetched whole before it is cut, and many such calls at once were not tried.
