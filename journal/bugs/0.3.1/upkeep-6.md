# upkeep-6: after a restore under slow clocks, one old disk stops shards at every site

A tester restored node groups with every clock an hour slow, and then started one node on its disk from before. Half the shards moved at all three sites at once, and waited.

## Cause
Claims to shards outbid those of the time that a restore gave up only by the wall clock. The old disk's table won.

## Fix
A host that is working with another site outbids a claim that a renewal has raised above its own. Its own claim is renewed for the present timeline, so a higher renewal is from one that was given up.
A node that wakes after an override hears no site in its view, and so does not.

A move adds one to a claim, and a renewal counts milliseconds, so 1,000 tells them apart. That is a threshold. A field that names the renewal would be exact, but 0.3 drops it as it passes a table on, and the digest cannot have it.

It does not undo [the witnesses](ledger-4.md). A rival's claim descends from the host's own, by moves. To be outbid, it would need a thousand of those, or a renewal or a defence of its own, within the 1.8 s for which the partner's last answer counts. Each needs a view of its own with that partner, which must first have missed the host for 2 s.
That is an argument. The model has no renewals.

## Cost
Other nodes may follow the old table for a round trip.

## Test
`TestAWorkingHostOutbidsTheTablesOfATimeThatWasGivenUpButNoFailover`, for the rule alone. The tester's script passes.
