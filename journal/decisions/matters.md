# Matters are settings in the policy list

Status: stands.

**The problem.** In a trial as a large firm, a side letter that was opened in the page landed outside its client's wall, and nothing could move it. A matter was only a habit of naming.

**The law.** A document's matter is what precedes the first dot of its filed name: its own, or `{matter}.{name}` once it is refiled. So no credential changes, and a new document is in its matter from its first moment, with no second request that could fail.

Restrictions and filings are in the policy list, because only its gate brings a rule to a node before the text that follows it. A setting is admitted by an approver, as a share is, and confirmed as a wall is.

## Racing changes

The list has no order, and a matter changes. So a change names those that it saw, and replaces them. If several stand, the strictest applies. We modelled that first (`identity/latest`, 20,000 walks), and each rule has a planted flaw that the model catches:

| design | what goes wrong |
| --- | --- |
| The change with the longer history wins | Two quick changes at one site silently drop a restriction that raced with them. |
| A change replaces records | A late copy of an earlier request is another record, and binds again. |
| A change replaces requests, by a tag that all copies share | This was the design that we started from. Copies of two requests can replace each other, and **no value is left**: the restriction is gone. |
| Tags, and only those of a lesser depth (chosen) | The deepest change always stands. |

A change whose maker was shut out before it was confirmed is void, by the cutoffs that shares have. It replaces nothing, and can only narrow.

**A 412 must mean that nothing was done.** Two changes of one version are each added by the other's site. Each origin then sees its rival first, and would refuse a change that already binds. So once it has asked its approvers, an origin refuses only after each has answered a later comparison without the record.

## Rights

- In a restricted matter the team is a ceiling too. Otherwise a partner with the scope `*`, who is on the team to read, could edit.
- A replica checks again just before it logs, and must now tell an edit from a suggestion. The caller carries whether it was let in as a suggester. That travels as a group that no rule can name, since the encoding is closed.
- A place on a team gives no right to share. If it did, every change of a team would need a cutoff of the leavers' unconfirmed shares.
- A share names the filing that it was made under, so a refiling ends it with no record of its own, even if the two race.
- A restriction is no wall for what concerns every document, or nobody could take a backup. The ledger and spend filter rows instead, and a page of spend never ends at a hidden document, since its cursor would name that.
- Restoring a zip sets its matters first, with the restorer on each restricted team until the end. Setting them last would leave the text open meanwhile.
- In a dispute between restores, settings are held back and given up as shares are. Keeping them as void ones would be safer for a restriction, but a drill's would then narrow the real cluster.

## 100,000 matters

A setting's bytes stay on the disk. The list keeps its checksum, and `access` keeps its terms: a hash and a role for each member, the providers and the client. Titles are read when they are shown.

Teams of eight, from 30,000 people, at the farthest site on standard links. Three nodes shared three cores of a crowded machine (`TestANodeStartsWithAFirmsMatters`, three starts each).

| | live heap, MB | resident after 2 s, MB | ready, s | ready on a blank disk, s |
| --- | --- | --- | --- | --- |
| one matter | | 87-91 | 1.06-1.11 | 1.10-1.11 |
| as JSON records, like walls (a sketch, alone in its process) | 223 more | | 3.5 more | |
| protobuf; members by number, in a map; IDs in a B-tree; each peer sends random pages | 35.6 more | 168-187 | 3.65-4.24 | 6.9-7.6 |
| own codec, read in place; members by hash; IDs sorted only for a list; each peer sends its part | 28.4 more | 159-164 | 1.65-1.89 | 3.4-4.1 |
| the same; a page is taken 2,000 at a time, and a peer moves to the next part only when it has no more of its own (chosen) | 28.5 more | 162-170 | 1.61-1.93 | 2.7-3.0 |

We guessed that protobuf would do. It made 50 allocations a record, and looking up eight members in a map missed the cache about as often: 2.8 s to open the list, against 0.77 s now.

**The aim was under 50 MB more, and 3 s.** That design's heap met it, and its resident memory did not. We had believed that the store's cache could not be read past. But its room can be reserved, as Pebble does for memtables, and it then keeps nothing. So a start now reads the settings that way, and returns its garbage once the list is complete. A fetched page is always taken 2,000 at a time.

Three alternate runs of each build on three shared cores, in resident MB:

| | before | now |
| --- | --- | --- |
| one matter, 2 s after it is ready | 72, 73, 77 | 82, 96, 93 |
| 100,000, likewise | 148, 151, 156 | 112, 115, 116 |
| one matter, after 20 s | 73, 69, 73 | 82, 87, 83 |
| 100,000, likewise | 136, 136, 141 | 115, 116, 116 |
| ready, s | 1.68, 1.72, 1.94 | 1.78, 1.92, 1.85 |
| 100,000 fetched onto a blank disk, after 2 s | 207, 303, 255 | 166, 174, 146 |
| its peak | 397, 357, 349 | 404, 373, 377 |
| ready, s | 3.66, 3.52, 3.38 | 3.12, 2.96, 3.25 |

So a start needs 19 to 33 MB more, and at most 47 against the earlier build's smaller base. We did not find why the base differs; the builds differ in other changes too. Returning the garbage alone gave 157 to 166, so nearly all the gain is the cache's. **A blank node still misses both aims** on those cores, by up to 34 MB and 0.25 s. It has just written 25 MB through the store's memtables.

A replaced change stays on the disk, and is read at every start: some 8 µs, and 40 bytes kept. So at about three changes of every matter the start would pass 3 s. We have not measured that. The way past is to forget the values of replaced changes, and keep their tags.

Two lists that differ are mended by 2,048 buckets, whose checksums are sent only when the latest steps do not explain the difference. A node that lacks one setting is sent about fifty. One act stands for all of a maker's settings in the index of cutoffs.

On the same three cores, 48 administrators' requests at a time made 1,689 matters in 16 s, while the third site was killed and came back. None was refused, and every node listed them all. One writer's edits beside that took 88 ms at the median and 143 at most, on a floor of 80 (one run).

The flags `--restricted` and `import --matters` are off by default, since most matters are open and most imports are of one matter.
