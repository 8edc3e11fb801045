# One failure detector, and one rule for proposing a view change

Status: stands.

**The problem.** In 0.1 the protocol lived on `Replica`, one object of 114 fields and 219 methods, and 17 predicates each meant "this site is slow" in its own way.
Each had been added for a seed that failed the liveness check ([how](staying-fresh.md)). Nobody could say what the rule was, and some scenarios depended on the order in which sites gave way to each other.

## First the packages, with no change of behaviour

The protocol became six packages ([which](protocol-in-full.md#where-the-code-is)), in 8f8b19f and cdc5322. The largest struct among them is a message, `peers.Progress`, with 20 fields.
The simulator draws all its delays from one random stream, so one message more or less changes the rest of a run. After each commit we compared the traces of 225 runs with those of its parent, and they were identical.

One design was given up. Each part was to return a list of effects. But a promise must flush the sender first, and start speculative entries afterwards, and a list hid that order.
So the replica asks (`ShouldPromise`, `Propose`) and then acts (`Promise`), and the order is five lines in `viewchange.go`.

## Then the rule

The detector has three grades. One function, `welcome`, says whom a view change should wait for, and it answers three questions that each had their own predicates: whom to invite, what to refuse, and when to give up.

`make vigil` fails once in thousands of seeds, and takes over ten minutes, so it cannot guide a search. We used a harsher copy: a third of the edits, conflicts in every seed, and a count of the runs whose longest pause passed 2 s.
A run fails at a pause of 2.8 s, or at 950 ms of staleness.

| on seeds 1 to 3,000 | over 1.6 s | over 2 s | fail |
| --- | --- | --- | --- |
| the old rule | 110 | 15 | 0 |
| **first draft**: after any failure, back off in steps of 300 ms | 87 | 13 | 0 |
| without excluding a silent site | 91 | 16 | 0 |
| without giving up early on a site that is no longer welcome | 182 | 23 | 2 |
| without waiting for a member that is about to install | 82 | 11 | 0 |
| without the rule that an outsider does not break up a pair | 91 | 15 | 0 |
| agree on whom to exclude when refusing, as the old rule did | 88 | 14 | 0 |
| forget an exclusion that was refused | 87 | 12 | 0 |
| steps of 150 ms | 58 | 11 | 0 |
| steps of 600 ms | 210 | 38 | 3 |
| back off only after a refusal | 58 | 9 | 0 |
| back off only from the second failure | 56 | 7 | 0 |
| **second draft**: that, with the slow disk in the detector, and no wait for an install | 70 | 15 | 1 |
| with steps of 150 ms | 68 | 15 | 3 |
| **third draft**: a late answer does not set the round trip; the third site's word counts for a site that is Down here; no rule about pairs | 63 | 13 | 1 |
| exclude only after a whole timeout (t) | 69 | 12 | 2 |
| forget an exclusion that was refused (k) | 64 | 10 | 1 |
| a window that does not grow | 64 | 12 | 3 |

| on seeds 1 to 8,000 | over 1.6 s | over 2 s | over 2.4 s | fail |
| --- | --- | --- | --- | --- |
| the old rule | 276 | 38 | 4 | 1 |
| third draft with t and k, and a new timeout once all have promised | 168 | 20 | 0 | 3 |
| and back off only after a refusal | 175 | 25 | 2 | 2 |
| **and steps of 150 ms** | 158 | 21 | 1 | 2 |
| the same without t | 159 | 21 | 2 | 1 |

The counts of failures are too small to rank these, so we chose on the pauses, and then read the failures. Two more conditions came from that and from the scenarios: a site does not propose while an invitee is in a later view,
nor on the last state of a site that is Down. The drafts were switches in a scratch copy, and are not in the history.

**The gate**, run once on each build: `make vigil` with 30,000 seeds, and its 7,500 with a handoff.

| | of 30,000 | of 7,500 |
| --- | --- | --- |
| 834a5a7 | 7 (five pauses, two stale) | 0 |
| the new rule, before documents were applied apart | **0** | 0 |
| the new rule, with documents apart, as it landed | **1** (seed 15313 is stale by 959 ms) | not run |

In seed 15313 a slow site crashes in the middle of a view change that an ID conflict began. The other two wait out their timeout for its promise, since only it can say which copy it voted for,
and then need two more round trips of 240 ms to install and open a view of their own. The check allows 950 ms of the promised second.

After 834a5a7 the simulator also began to run the node's loop, so a seed is not the same run in each row.

## What we learnt

- **Wrong guess: duels would need a long backoff.** Sites that want the same members make the same proposal, so most need none, and a longer one only lengthened the pause.
- **The old detector flapped after a slow spell.** Answers to old probes trickled in among the new, and each set the round trip to over a second. Two healthy sites then disagreed about the third, and refused each other four times running.
- **Exclusion hardly matters to the check**, whose faults all show in the probes. It stays for a site that answers probes and does not promise, as one does while it installs a snapshot.
- **One exception stays.** During an ID conflict every member gets a whole timeout, since leaving one out may keep both contents. The first draft dropped a member that was Up but had not caught up, and scenario `heir-is-late` caught it keeping both.
- **What is left** is mostly a site that restarts, and proposes, while the other two are in the middle of their own view change.

## Scenarios

`late-prepare`, `draft-copy-and-rival` and `bug-lost-ballot` needed A to propose before B, which the order by rank had given them. They now say so, with `patient=B`. `seat-without-install` now holds back the state that would let the new B propose again.
In `bug-reseated-witness`, `clash-during-move-votes-only` and `return-amid-clashes`, the same answers come in another order.

`bug-lost-ballot` still passed without that, but no longer set up its case. Only running 108 mutants under the new rule, and comparing with the old, showed it.
