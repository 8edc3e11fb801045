# rescue-1: a retry across two builds destroyed a document

Found by a tester of the operator's tools. Our own fixes caused it.

## How it showed
During an upgrade, one `add_reference` or `update_references` was sent to a site of each build. The merge then failed at every site for good, or one version had two texts.

## Cause
Each site logs its own plan under one key, and the merge takes such copies to have equal patches. It allows for other looks and pins, but our fixes had changed some patches.

## Fix
Of all the builds in one view, only the first by name works out the patches of a structure edit, a restore or a counter-proposal. The other hosts pass those to it, and have it dropped if it is silent. The replica checks again, as it logs the edit, that no earlier build has come back.
The rule goes by the build's name, so it also holds for later releases. Other keys for the new plans would have given 409 to a retry at an old site.

## Cost
During an upgrade those requests take one more round trip at upgraded sites, and still have the old build's bugs. They get 503 while the old site is a member but cannot serve the document.

## Tests
`TestOnlyOneBuildOfAViewWorksOutAnEditsPatches`.

## rivals-4
A tester found that the fix made an upgraded node answer 503 when the node of 0.3 that it had passed a request to stopped. It now sends the request again.
If the first copy was applied and its answer lost, the second says `duplicate`, and that was still refused. So the node first asks its own replica whether it knows the ID. That is what `duplicate` means, and the answer goes by it.
It costs one turn of the loop, only during an upgrade. The same test has a build that loses its answers.
