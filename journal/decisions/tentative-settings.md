# A change of a setting is tentative until it is confirmed

Matters, filings, caps and prices are records in the policy list, which has no order. Changes that did not see each other all stand, and the stricter holds. A request that was given up could leave a record at one approver, and that passed for a race with a later change.

**The law.** Once a change is answered, no request binds that had ended before it began, with one exception below. A change that was answered binds until one is made in view of it.

**The rule.** A request makes two records with the same tag and depth. An approver adds the first, which is tentative. Once that is confirmed, the origin adds the second, confirms that, and answers. A tentative record gives way to any that is deeper, or as deep and not tentative. So for a request that was given up:

- if it has only a first record, a later change is at least as deep, and is final, so it wins;
- if it has a second, its first was confirmed, so a later change saw its tag, and replaces both.

No read shows a record that has given way, so it is in no ETag, and no change replaces it. If its second record comes after all, that has raced with whatever was made meanwhile, and the stricter holds. A late copy of its request gets 412, if it names a version.

| option | why not |
| --- | --- |
| One decider, as for budgets | The rights are enforced from the policy list, at nodes that host no shard of theirs. The list would still be needed, and a change would be in two places with a crash between them. It would also stop while shard 0 cannot write. |
| The origin saves its proposal, and a later change collects those | The origin may be down or wiped, or be a node that the later change's quorum lacks. |
| Announce the tag first, and let every later change replace what is announced | It replaces a change that is still under way, which then gets 200 and does not bind. |
| The next change replaces a record that has given way | We built that first. It [undid answered removals](../bugs/0.5/given-way.md), with no fault. |
| It does, and the slower request notices and fails | The later change's first record may be stranded, so only its second could replace. Both requests would then need a mark and a further check, and each could end in a 503 that no retry resolves. Reasoned, and not built. |
| The latest by the clock wins | A race could then lift a restriction. |

**What is left.** A request that the network held back can still race with a later one, if both are under way at once and the node cannot tell that its client has gone. That is listed as a conflict. So is a request that had given way in a race, and whose site was cut off with its second record: it binds at the heal, beside any change that was made meanwhile. That is `stranded-race`.

**Cost.** One more round trip, and two records for each change. While a site's disk is slow, each of the two may wait 1.5 s for it.
