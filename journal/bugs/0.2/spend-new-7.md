# spend-new-7: an MCP `reserve` that was repeated as its error advised held twice

## How it showed
A lead from a tester, who read the tool. When the outcome was unknown, the error said to make the very same call again. That call drew a new ID.
Nothing was charged twice, but the first hold kept its tokens, and one of its credential's holds, until it lapsed.

## Fix
The error gives the ID's random part, and the tool takes it back as `repeats`. Without security the hold is now in the name of the tools' edits, so `agent_limit` refuses the reservation and not the work that follows.

An ID made from the call's content, as `rewrite` has, would not do: two pieces of work often ask for the same tokens in one document, and the second would be told of a hold that the first then spends.

## Tests
`TestAnMCPReservationWhoseOutcomeIsUnknownIsRepeatedUnderItsID`.

## Cost
One more field. An agent that gets no answer at all has no `repeats`, so its first hold still waits to lapse. The tool does not claim to be idempotent.
