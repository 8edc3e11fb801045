# screens-9: a turn split brackets

**Found by** a tester who negotiated in the page, on three real nodes.

**How it showed.** "thirty (30)" to "fifteen (15)" went out as "thirty (30" to "fifteen (15". A counter-proposal to their answer then doubled the bracket.

**Cause.** A comparison keeps every sign that both wordings share.

**Fix.** A change that has one bracket of a pair takes the other too, if only signs lie between (`collate/words.go`).

**Options that lost.** "one percent (1%)" to "two percent (2%)" is still two changes. Joining changes across a word would need a guess at what belongs together.

**Cost.** None.

**Test.** `TestATurnKeepsBracketsTogether`. Two older tests had the split bracket in their expected lists, and now have the whole one.
