# rota-1: a wall gets 503 during an upgrade

Status: fixed.

A wall or a revocation is confirmed in two steps. First two sites save it. Then `finishShuttingOut` asks every host whether anything that it logged under the old right is still under way (`Lapsed`), and waits for the deciding site to answer the requests that are (`Decisions`). Promise 16 says that a node which is not restarting refuses nothing during an upgrade. The second step broke that in two ways.

## A neighbour lacks the call

[The first account](../0.3.1/rota-1.md): `Decisions` went to this site's host of the shard, and one of 0.3.0 does not know the call.

The upgrade from 0.3.1 cannot show this, since that release has the call. So `TestAWallIsConfirmedInAGroupWhoseOtherNodeLacksTheCalls` builds this source with the two calls under other numbers, and gives that to one node of a group. With 32 documents under guarded edits, the first of its 20 walls got 503 before the fix.

The proposed fix was to ask the host that reported the shard, always. We ask this site's host first, and the reporter only if the call is unknown. The usual way follows a shard that is being handed over, and a call to one named node does not, so the proposal would have traded this 503 for one in every rolling restart. That is reasoned, and was not run.

## A host stops between the two steps

The first full run of the upgrade from the real 0.3.1 found this, at its third restart. The single node of a site saved a wall, and stopped. The first step drops the sites that have *not* saved the record, so this one was not dropped. The second asked it once, got no answer, and gave up within a tenth of a second, with almost all of the request's time left.

Now the second step asks again every 100 ms until the request's deadline, and each time has the nodes drop whatever has gone silent. The host is then dropped, or comes back, or its shards have moved. A later answer proves as much as an earlier one, since nothing is logged under the old right after the first step.

`TestAWallIsConfirmedThoughAnotherNodeStopsHalfwayThroughIt` keeps eight walls under way on links of 40 ms, and stops a node. It failed 3 of 3 times without the fix, and passed 3 of 3 with it.

The fault is in the node that takes the request, so a node that still runs 0.3.1 has it, and no later build can help. The upgrade test excuses that one answer, from such a node only, and logs it. The wall is enforced, and the retry is confirmed.
