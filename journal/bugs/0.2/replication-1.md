# replication-1: a disk from before a restore served another text, and wrecked the shard at both good sites

Found by an independent check of f9f5be0.

## How it showed
A cluster was restored to Monday, and went on. One node then started on its copy of Tuesday. It served another text as fresh, and an edit there was committed that neither good site could apply.

## Cause
Whether a view had given up a disk's entries was judged by counting them. Once the new history was longer in each log, the old entries passed for the new.

## Fix
Rule 13. A view lists where its history left each earlier timeline, and a replica that has committed anything beyond the fork never enters it. Its node stops, and says to keep the disk.

The same mistake was next door. If Tuesday had seen an override or a fast clock, its disk had the *higher* ballot, and fenced or stopped both good sites. They now ignore it, and no replica stops on one other site's word.

In node groups, that disk also had Tuesday's table of shards, whose claims outbid Monday's. It moved shards at both good sites at once to nodes that did not have them, and they waited for an override.
After the sites have restarted together, each host now raises its claims to the time of that restart. That rests on wall clocks, for progress only.

## Tests
`TestADiskFromAGivenUpHistoryServesNoOtherText` and `TestADiskFromAGivenUpHistoryDoesNotHarmTheGoodSites` (the reproductions); `TestADiskFromAGivenUpHistoryMovesNoShard`; the scenarios `timeline-given-up-*`; `TestOldDisksUnderFaults`, which draws such a disk in every seed;
and the model `internal/check/model/timelines`, with five weakenings. The model's check is of one log.

## Cost
A view grows by about 40 bytes at each restart of two sites, up to 256 times. The node on that disk needs an operator, who moves it aside: it may hold the only copy of Tuesday's edits.
If the good sites restart while a disk with a higher ballot is running, all wait until it is taken away. A disk that parted before the oldest fork on record, or before format 9, is still judged by its counts.

## Independent check
The reproductions are unchanged, and pass. 50 simulated runs of node groups put one node on an old disk and an old table after two or three sites had restarted together: none needed an operator. Their clocks were right.
The node on a given-up disk still stops, which falls short of the contract's "no operator step is needed".
