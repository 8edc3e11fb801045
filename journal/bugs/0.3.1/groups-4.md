# groups-4: a handoff left the words of large edits behind

## How it showed
A tester pasted into 16 documents on narrow lines, restarted their host cleanly, and lost site b as the first shards moved. Sites a and c then acknowledged nothing in those shards, and the override that `status` offered lost 6 of 8 acknowledged pastes.

## Cause
A handoff passed the end of the logs, but not the payloads that its entries name. Only b had those. After 1.2 s the successor gave up and became a blank incarnation, and nothing gave the shard back to the disk that had them.

## Fix
- The successor's node fetches the payloads that it lacks from its predecessor's node, before the learner is promoted. A node that is stopping waits for that.
- A successor gives up after 1.2 s only if it hears both other sites, since a new incarnation needs both. Otherwise it tries for 10 s.
- If it does give up, the old copy is kept, and takes the shard back: see [groups-5](groups-5.md).

Putting the handoff off until every site has every payload was the other choice. The old host votes until it stops, so there is always one more paste.

## Cost
A handoff takes as much longer as its payloads need within the site. One new call between nodes. A predecessor of an earlier build refuses it, and that handoff is as before, but for the longer patience.

## Test
`TestAHandoffBringsThePayloadsOfItsEntries`.
