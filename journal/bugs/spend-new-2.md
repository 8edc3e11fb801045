# spend-new-2: a date that came back could pass a limit that had been lowered meanwhile

Partly fixed.

## How it showed
On the pool's model. Two fast clocks opened a date, and 27 of its 36 tokens were spent. The limit was then lowered to 27. When the date came back, a node that had not heard from shard 0 since before the change charged a 28th.

## Cause
Such a date keeps its old tokens until shard 0 makes the change again ([spend-8](spend-8.md)). Other shards wait for that only if shard 0's report tells them to, and they believed a report of any age.

## Fix
Once the clocks have ever gone back, a node spends nothing on a day until it has a report of that day from shard 0.

## Tests
`TestALoweredLimitBindsWhereItsReportIsLate` (`pool`), which fails without the fix.
The pool's model ends by spending every quota. It now does so without asking, since this wait would have hidden what it looks for.

## Cost
In a cluster whose day has ever gone back, requests for tokens wait at each midnight until a replica of shard 0 has taken a step and been heard.

## Still open
That report may come from a replica that has not yet applied the change. So a date that comes back within that replica's lag of a lowering can pass the new limit, though never the one that it had.
`TestBugADateThatComesBackJustAfterALoweringPassesIt` (`pool`) shows it, and is expected to fail.
Waiting for every member of shard 0 would narrow that, but two sites would then wait at midnight for the third, against promise 6. Still to try: have the replica prove itself fresh before it reports a day.
