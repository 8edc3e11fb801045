# K24: a site that was cut off after another answered for it served no read

**Fixed.** Known from the project's own documents.

## Cause
A mark kept only the moment of the other site's answer. A host that hears no other site cannot learn that it has all that was committed by then, and so gave 503.

## Fix
An answer to another site now also says how far its replica had come: its timeline, its entries, and each document's version. Marks keep that. While a node reaches no other site, its host answers if it has applied as much.
A text needs only its document's version, and anything else the shard's entries. This clears no mark, so nothing changes for a site that is in touch. The model `passing` has the rule: 3,049,290 states, and no read goes backwards.

## Cost
One more turn of the loop for each request that is passed on. Release 0.3 ignores the new fields.

## Where 503 remains
Where the copy is older than the answer, as it must. And where the node cannot know: the other site ran 0.3 or answered with an error, a host learned of the answer only on waking from a stall, or two documents that were both passed on share a mark and their shard has moved on.

## Tests
`TestACutOffSiteServesWhatAnotherAnsweredForItUnlessThatIsAStepBack` and `TestAReplicaThatCoversASumOfAnswersHasWhatEachShowed`.
