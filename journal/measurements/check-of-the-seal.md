# The check of the seal

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check of [the seal](../decisions/seal.md), [known-22](../bugs/0.2/known-22.md) and [grading by work](../decisions/half-alive.md), on real processes on one crowded machine, beside the build of 7c3e0590.

## What is promised

| promise | how it was judged |
| --- | --- |
| 1, durable | Each acknowledged edit's word is in the final text. |
| 2, convergent | The final texts are identical. The 3 s were timed as the wait for an acknowledged edit of each document. |
| 3 and 5, causal and honest | One version is one text. No word that was read vanishes. A read has all that was acknowledged before its bound of staleness, or before it was sent if it is fresh. Dependencies between edits were not judged. |
| 4, never overspent | An edit is applied once, and a refused one never. Each site's ledger is exactly the paid words in the text, and adds up to `spent`, within the limit. |
| 6, available | Two sites acknowledge, and a node is ready in 3 s. |
| running a node | The same command line does after a crash, on an old copy and on an empty disk. |
| the seal | A current disk needs one other site. Any other disk, and a copied or missing seal, needs both. |
| grading | Half alive is no worse than dead. |

Eight writers retried at any node, and three readers read, on four small documents with a pool of 4,000 tokens. The load was light: 50 to 750 acknowledged edits a run. The longer runs emptied the pool.

## Safety

No edit was lost and nothing was overspent, before the fixes or after. One site was cut off while the other two took edits. One of those then started on a bad disk, beside only the site that had missed them.
Ten mixes were tried of: copies taken running, frozen or stopped; by `cp`, `cp -a`, hard links or a rename; put in the same folder, over it or in another; an empty disk; and a seal kept, copied back or deleted. A replaced process lived on in two more.

All waited for the third site, but one. A copy by hard links shares the store's log, so it really is current. If it lacks a large value's file, the node waits though the seal says that it is current.

## Fixed

| find | cause | fix |
| --- | --- | --- |
| After six cuts of 2 s and a heal, one kill at another site stopped a document until that site returned. | A return can use up the time between two cuts, so arrears were never cleared, and the site was retired. It showed once on real processes, with no log; the simulator gave this cause. | Only the arrears since its last return count. Counting a return from a restart too left a crash loop unretired. |
| A start after a kill found the seal locked, and waited for the site that was away. | The mapping shared the lock. We infer that the kernel freed it after the process had ended. | The file is opened again to map it. |
| A kill during a start lost the seal. Found by reading. | It was blank until the run's first commit was synced. | It fits both runs meanwhile. |
| Seals piled up. Found by reading. | One was removed only when its directory's parent was gone, and never by a build with another form of seal. | At most 64 are kept for missing directories. |
| Three sites on old copies waited, if one had run on another disk since. | Its seal could not tell, so it was no full restore. | A seal knows its earlier lineages. |

With the fixes, two sites beside a missing one went on after 120 kills at random moments, in six runs of six.
Six more runs that cut a site stalled in the check's own proxy, whose blocked threads polled. The same cases passed once it was mended.

`TestHalfAliveSiteThatKeepsReturningIsNotRetired` at first demanded progress in every run, and 2 seeds of 75 failed with the fix. Their site limped on as a member, and `TestHalfAliveSiteIsNoWorseThanDead` demands that such a site be retired.
It now loses a second site only if the first was taken back in the last 15 s. Nobody else has read that change.

## Beside 7c3e0590

| | then | now |
| --- | --- | --- |
| one old copy; a new cluster in used folders, names and ports; a restore into the same folders | goes on | the same, with up to six clusters on the machine |
| two old copies | goes on | waits, as known-22 chose |
| three old copies | goes on, without the later edits | the same, but waits if just one has lost its seal: that cannot be told from two old copies |
| acknowledging after a crash loop, one run | 0.8 s | 1.8 s |
| acknowledging after a narrow link, one run | 0.7 s | 1.0 s |
| ready after each of 16 quick restarts, on links of 120 ms | 0.8 to 1.5 s | 1.1 to 2.3 s |
| the worst of six such restarts, with three clusters on the cores | 1.8 s | 3.6 s |
| acknowledging after each cut of 2 s, with three to six clusters on the cores | 1.5 to 5.5 s | 1.3 to 4.5 s |

## Left open

- A site whose link flaps for 15 s while it stays a member is retired, as a dead one is. If another is lost before it returns, writes wait. They used not to.
- `crash-loop-1`: in 1 seed of 300, the first lives of a crash loop hold up a guarded edit for just over the simulator's 4 s. Two of them propose a view and die before they install it. It has since been [fixed](../bugs/0.2/crash-loop-1.md#the-start-of-a-loop).
- A node whose clock is over a second behind never resumes, as the manual says.

## The checker

`verify --faults sealed-restart` restarts one or both survivors within 3 s of a site's loss, and demands that they are ready in 3 s and acknowledge.
It is drawn only when named: other systems than Linux have no seal, and on crowded cores it reports much as late. Mixed storms still excuse two troubled sites.
Its first version began while the last storm's site was still retired, and so met a listed double fault. It now waits 3 s first.
