# The status and the cluster page said what was not so

Status: fixed.

Found by an independent check of 0.3.1.

| what was said | cause | now |
| --- | --- | --- |
| A site has no full copy, for as long as another site is away | A node had returned, so shards were *planned* to move to it, and that counted as moving. No move begins while another site is away. | A shard counts as moving only while both its other hosts answer. |
| "A restarted replica cannot vouch for its disk", with nothing restarted | One error stood for both ways in which two sites are no quorum. | If both have recovered, the cause is the pledge, and `ErrRetired` says so. |
| The page says "Saving edits" at two sites that wait for the third | It went by `ready`, which stays true, and by the links. | `/v1/cluster` has `waiting_shards` and `awaited`, from the same status that the command prints. The page lists the status's own sentences too. |
| A relayed link is healthy, at 0 ms | The page ignored `relayed`. | It is drawn as relayed. |
| A link is down if the browser cannot reach one end | No answer counted as the answer "down". | A link is drawn by the ends that answer. |

For the first we weighed going by the other sites' being members of the view, or sound, which is what the mover waits for.
But `backfilled` is what an upgrade waits on, one site after another. A site becomes a member and a full copy within milliseconds, so all three could have said true just before the moves began.
From down to a full copy takes far longer than asking three sites.

## Tests
`TestASiteKeepsItsFullCopyThoughItsShardsCannotMoveBackWhileAnotherIsAway`, `TestStatusBlamesARetirementAndNoRestartIfNothingHasRestarted`, and `web/browser/cluster-page.test.ts`.
