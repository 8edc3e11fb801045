# disks-9: two contents under one ID were both kept after two reboots

## How it showed
The documents gave it as a limit. A tester showed it (K22). A and B each log another content as the links fail. A and the third site, C, reboot. Both are then applied, and the ID is charged once.

## Cause
Only C can have voted for either, and a site that has restarted without a seal does not trust its disk. A may have counted C's vote and acknowledged its copy. Or C may have shown B's copy on its own vote.

## Fix
No rule of the view change alone could choose: the model had two histories that left the same promises and disks, and had shown different contents. So the commit rule changed. It was modelled first.

The law: **a copy that is shown out of its turn is backed on two disks.** A site syncs a row with its votes and its count before it acts on them. At most one disk is bad, so a view change of all three keeps the copy that any disk backs, and otherwise the first by the stamps.
No two rivals can both be backed: an arbiter backs only what it holds before it sees a conflict, and the others back only what the arbiter has voted for.

`model/precedence` holds with all three sites restarting and any one on an empty or copied disk: 14 million states. Each of the four new weakenings breaks it.

A view records whether all three members back. The rule is used only for such a view, and only if all three promises come from builds that know it. So mixed builds install the same view, and no format is needed.

| rejected | why |
| --- | --- |
| Trust C's disk unless it is known to be old | With an old one, an edit that was acknowledged vanishes. |
| Commit only the copy that comes first by its stamps | Whenever a site falls silent, the others acknowledge nothing until they have dropped it. |
| Save the count as the log record's commit point | After a downgrade, 0.3 would take a late vote that was never cast for a commit. |

## What is left
Both are still kept if an override leaves out a site while another has restarted, which the contract allows, and while any site runs 0.3.
A node that is downgraded amid such a race may count without backing for a moment. If it then reboots into this build before any view change, and the arbiter returns on a bad disk, the wrong copy could be kept.

## Cost
One more small row in each write that holds another site's entries. An acknowledgement waits for a second sync if the voter has not yet had the mark that passes the entry: always while a member is silent, and otherwise when the mark is a moment late.
The wait ends sooner if that word, or the third vote, comes first. A view of two pays nothing.
Counted under Peak's mix, an edit takes 1.18 syncs for 1.05, and 518 synced bytes for 486.

## Tests
`TestOneContentUnderAnIDOutlivesTwoReboots`, the scenarios `conflict-across-restarts` and `counted-out-of-turn`, and in the model `TestOneContentIsKeptThoughAnAuthorAndTheArbiterRestart`.
The simulator's random runs and `verify` no longer excuse two contents.
