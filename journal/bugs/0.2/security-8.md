# security-8: one call of the tool `review` took over 1.5 GB

Found by an independent check of f9f5be0.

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

## Found by an independent check
One call held. The attack `tools`, with 120 calls at each node and their answers unread, reached 328 MB on three cores, but nothing bounded how many pages were being fetched, or how many answers were kept.
A credential now has two calls of `review` and `history` at a time, and a tool's answer counts as unread once the library's copies are gone. With that the attack peaked at 447 MB of 512 on eight cores.
