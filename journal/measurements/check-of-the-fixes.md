# The check of the fixes

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent check of the merged fixes against the promises of f9f5be0, on real processes, while the last fixes were still coming in. [The result](#the-result-by-promise) is at the end.
It made 34 runs with 531 faults. `verify` had 1,357,387 edits acknowledged, and the black-box checker recorded 420,957 requests and faults. **No run lost or doubled an edit, overspent, or gave a wrong text.**

It found five bugs. The fixes had brought in three: [check-3](../bugs/0.2/check-3.md), [check-4](../bugs/0.2/check-4.md) and [check-5](../bugs/0.2/check-5.md). [check-1](../bugs/0.2/check-1.md) and [check-2](../bugs/0.2/check-2.md) are older, and were staged from earlier runs.
check-2 and check-4 are fixed. So, from 54448cc on, are promises-3 and promises-6.

## Every run

The cores were shared with other work, the eight less than the three. LIGHT is `--rate 200 --size 200000 --watchers 3 --duration 120s`. `verify` kept the pool near its limit, as it does by default. A commit with * was rebased after the run.

| commit | command | seed | cores | faults | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 736f86c | `blackbox -loads import,mix -backup=false` | 7 | 3 | 13 | 17,127 records | promises-3 |
| 736f86c | `verify calls --duration 60s` | 149587 | 8 | 18 | 8,097 calls | held |
| 736f86c | `blackbox -duration 90s` | 71803 | 3 | 22 | 61,051 records | promises-3, promises-6 |
| 736f86c | `verify reviews --agents 150 --duration 60s` | 127509 | 8 | 17 | 8,794 rewrites | held |
| 736f86c | `verify --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 631898 | 8 | 8 | 174,816 edits | 4,524 late, beside two other clusters |
| 736f86c | `blackbox -nodes 2 -duration 100s` | 538777 | 8 | 24 | 53,275 records | promises-3, promises-6 |
| 736f86c | `blackbox -duration 60s -faults corrupt,kill,isolate` | 279813 | 3 | 14 | 36,196 records | promises-3, **check-3** |
| 736f86c | `verify calls --nodes 2 --duration 60s` | 247106 | 8 | 16 | 8,121 calls | held |
| 72a1326* | `blackbox -duration 60s -nodes 2 -faults corrupt,kill,isolate,wipe,drain,pause` | 80233 | 3 | 12 | 30,681 records | promises-3, promises-6 |
| d7f23a6 | `verify LIGHT --faults extended,hung-disk,short-disk --clashes 2 --tools` | 403896 | 3 | 24 | 19,206 edits | 2 `staleness`, a mistake of the checker; 1 late |
| 72a1326* | `verify --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 727490 | 8 | 9 | 123,034 edits | **check-4**; 1 `after`, a mistake of the judge |
| d7f23a6 | `blackbox -duration 90s -clocks=false -loads mix,import,revert,restore,policy` | 570575 | 3 | 24 | 36,489 records | held |
| d7f23a6 | `verify LIGHT --faults two-clocks,clock,holds,kill-all,old-disk,empty-disk,amnesia,isolate,drain,handover,dead-and-crash --nodes 2 --docs 20 --pool-period 3s` | 239350 | 3 | 8 | 20,277 edits | 1 late |
| d7f23a6 | `blackbox -duration 75s -nodes 2 -loads budget,calls,erase,policy,zips,fill` | 10501 | 3 | 19 | 16,732 records | promises-3, promises-6 |
| d7f23a6 | `verify --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 727490 | 8 | 7 | 146,160 edits | **check-4** |
| e0b7a0c* | `verify --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 727490 | 8 | 9 | 146,123 edits | 3 answers took up to 5.7 s, just after a pause |
| 6730b73 | `verify LIGHT --faults hung-disk,short-disk,corrupt,full-disk,failing-disk,old-disk,kill,stop-all,outage-and-crash --secure` | 697971 | 3 | 11 | 19,326 edits | 1 late |
| 6730b73 | `blackbox -duration 60s -paste -faults corrupt,wipe,kill,old-disk,pause,cut` | 974408 | 3 | 16 | 28,670 records | promises-3 |
| 6730b73 | `verify reviews --nodes 2 --agents 40 --duration 45s` | 669293 | 3 | 11 | 3,765 rewrites | held |
| 6730b73 | `verify calls --agents 48 --duration 45s` | 561435 | 3 | 11 | 4,353 calls | held |
| 6730b73 | `verify --faults extended,hung-disk,short-disk --secure --tools --range-watchers 4 --duration 240s` | 519943 | 8 | 35 | 359,405 edits | **check-5** |
| 6730b73 | `blackbox -duration 75s -nodes 2` | 807418 | 3 | 18 | 44,237 records | held |
| 6730b73 | `verify LIGHT --faults extended,hung-disk,short-disk --clashes 2 --tools` | 723302 | 3 | 17 | 20,998 edits | 1,539 late (below) |
| 6730b73 | `blackbox -duration 60s -paste -faults corrupt,wipe,kill,old-disk,pause,cut` | 681625 | 3 | 15 | 29,960 records | promises-3; `restored-unasked` (below) |
| 6730b73 | `verify LIGHT --faults hung-disk,short-disk,corrupt,full-disk,failing-disk,old-disk,kill,stop-all,outage-and-crash --secure` | 734615 | 3 | 14 | 19,335 edits | held |
| 54448cc | `verify LIGHT --faults hung-disk,short-disk,corrupt,full-disk,failing-disk,old-disk,kill,stop-all,outage-and-crash --secure` | 697971 | 8 | 12 | 20,653 edits | held |
| 54448cc | `verify LIGHT --faults extended,hung-disk,short-disk --clashes 2 --tools` | 403896 | 8 | 25 | 18,232 edits | held |
| 54448cc | `verify LIGHT --faults two-clocks,clock,holds,kill-all,old-disk,empty-disk,amnesia,isolate,drain,handover,dead-and-crash --nodes 2 --docs 20 --pool-period 3s` | 239350 | 8 | 10 | 20,923 edits | held |
| 54448cc | `verify --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 631898 | 8 | 12 | 171,255 edits | held |
| 54448cc | `blackbox -duration 60s -nodes 2 -loads mix,erase,revert -backup=false` | 171971 | 3 | 15 | 15,951 records | 1 `wrong-time`, a mistake of the checker |
| 54448cc | `blackbox -duration 75s` | 854424 | 3 | 18 | 50,588 records | held |
| c164b09 | `verify calls --agents 48 --nodes 2 --duration 45s` | 308870 | 3 | 14 | 2,819 calls | held |
| c164b09 | `verify calls --nodes 2 --duration 60s` | 30949 | 8 | 18 | 13,860 calls | held |
| c164b09 | `verify --faults extended,hung-disk,short-disk --secure --tools --pool-period 3s --rate 1000 --duration 90s` | 740119 | 8 | 15 | 77,644 edits | held |

Three more were stopped from outside when their cores were needed, and have no verdict: `verify` with seeds 926289 (736f86c) and 411667 (d7f23a6), and `verify reviews` with seed 610294 (736f86c).

## What was not a bug

- **Late on crowded cores.** Seeds 403896, 239350 and 697971 held when they were repeated on eight cores, at a later commit. So did seed 631898, with no other cluster beside it. The three late answers of seed 727490 were not traced.
- **Seed 723302.** A site was retired, and a second was lost 1.5 s after the first one's links healed, before it had rejoined. Writes then wait, as documented, but the judge counts a site as back after a second. It was not repeated on quiet cores.
- **`restored-unasked`.** An accept and a reject raced while the backup was being taken. The reject won, and the restored cluster accepted. Both were sent after the backup began, so it promises nothing about them. The rule was left as it is.

## Changes to the checkers

- A named version now says whether it is stale, with its bound in the headers. `verify` took the missing field for a bound of 0, and now reads the headers.
- The judge dated a watcher's text by its last change, so a catch-up that changed nothing seemed to lack an edit that was sent meanwhile and deleted only what had gone. It now dates the text when the version arrives. The same record then has nothing wrong.
- An edit may be dated by the clock of another node of its site, which hosts the shard. `wrong-time` allowed only that of the node that was asked. It still convicts the records that show promises-3 (seed 80233 was judged again).
- From 6730b73 on, five of the black-box checker's notes are broken rules: two imports mixed, a name given twice, a share unknown at a cut-off site, and an erased document shown or found there without a mark.

## Not run

`blackbox -flood`, `-zip` and `-doctor`, `verify --pasters`, three nodes a site, and any round of over four minutes.

## After the last fix

The same checkers ran again on f1f94fe, with new seeds, beside the long tests. Seed 519943, which had shown check-5, was run unchanged on that commit too: 38 faults, 376,516 edits, and every promise held.

| command | seed | faults | load | verdict |
| --- | --- | --- | --- | --- |
| `verify --faults extended,two-clocks,holds,rot --secure --tools --range-watchers 4 --pool-period 3s --duration 120s` | 266719 | 27 | 186,362 edits | held |
| `verify --faults extended,drain,handover,hung-disk,short-disk --nodes 2 --docs 12 --secure --tools --batches --duration 150s` | 384642 | 17 | 256,098 edits | held |
| `blackbox -duration 90s` | 125296 | 18 | 64,797 records | held; one late answer, not traced |
| `blackbox -nodes 2 -duration 100s` | 488000 | 26 | 66,190 records | held |
| `verify reviews --duration 60s` | 81416 | 21 | 21,584 rewrites | held |
| `verify calls --nodes 2 --duration 60s` | 469280 | 12 | 16,630 calls | held |
| `verify --faults amnesia,kill,empty-disk,old-disk,corrupt,pause,hung-disk,short-disk --duration 120s` | 19499 | 10 | 197,264 edits | held |
| `blackbox -duration 60s -faults corrupt,kill,isolate,wipe` | 476995 | 15 | 40,312 records | `restored-unasked` |
| `blackbox -nodes 2 -duration 75s -clocks=false -paste` | 635562 | 18 | 46,694 records | held |
| `verify reviews --nodes 2 --duration 60s` | 510127 | 10 | 41,677 rewrites | held |
| `verify calls --duration 60s` | 39408 | 16 | 8,378 calls | held |

`restored-unasked` is as above: an accept and a reject raced while the last copy was taken. The accept got 409, and the restored cluster has it applied. That is close to [promises-5](../bugs/0.2/promises-5.md), so the README now lists it.

## The second check

After the changes to the commit rule, the order of history, holds, revocations, salvage and refills, the same checkers made 29 runs with 428 faults. `verify` had 1,223,122 edits acknowledged, and the black-box checker made 285,134 records.
**No run lost or doubled an edit, overspent, or gave a wrong answer.** It found two late answers, [check-6](../bugs/0.2/check-6.md) and [check-7](../bugs/0.2/check-7.md), and both are fixed.

The whole machine was overloaded for most of the time. Two clusters shared the three cores, so time limits cannot be judged there. A seed appears twice only at a later commit.

| commit | command | seed | cores | faults | load | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| d1a87d5 | `blackbox -duration 60s` | 811935 | 3 | 13 | 37,338 records | **check-6** |
| d1a87d5 | `verify LIGHT --duration 70s --faults extended,hung-disk,short-disk,rot,reset-return,two-clocks,holds --clashes 4 --tools --secure --batches` | 492060 | 3 | 12 | 12,656 edits | held |
| d1a87d5 | `verify --faults extended,two-clocks,holds,rot,reset-return,hung-disk,short-disk --secure --tools --batches --range-watchers 4 --clashes 3 --pool-period 3s --duration 100s` | 190614 | 8 | 16 | 165,861 edits | 1 late start (below) |
| d1a87d5 | `verify reviews --agents 30 --duration 45s` | 122898 | 3 | 11 | 1,866 rewrites | held |
| d1a87d5 | `verify calls --agents 40 --duration 45s --nodes 2` | 687760 | 3 | 8 | 2,317 calls | held |
| d1a87d5 | `blackbox -nodes 2 -duration 60s -faults corrupt,kill,isolate,wipe,drain,pause,old-disk` | 663134 | 3 | 16 | 27,947 records | held |
| d1a87d5 | `verify LIGHT --duration 70s --faults two-clocks,holds,rot,drain,handover,amnesia,isolate,kill,old-disk --nodes 2 --docs 12 --clashes 4 --pool-period 3s` | 565219 | 3 | 7 | 12,098 edits | 1 late |
| d1a87d5 | `verify --faults extended,drain,handover,hung-disk,short-disk,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 505391 | 8 | 9 | 168,941 edits | 992 late (below) |
| d1a87d5 | `blackbox -duration 60s -paste -faults corrupt,wipe,kill,old-disk,pause,cut` | 531702 | 3 | 15 | 35,432 records | held |
| 9f0a15a | `blackbox -duration 60s` | 811935 | 3 | 13 | 40,322 records | held |
| 9f0a15a | `verify LIGHT --duration 90s --faults kill,kill-all,pause,one-way,flap,isolate,amnesia,old-disk,empty-disk,corrupt,slow-link --clashes 10` | 768109 | 3 | 24 | 12,121 edits | held |
| 9f0a15a | `verify reviews --nodes 2 --agents 30 --duration 45s` | 669889 | 3 | 12 | 1,995 rewrites | held |
| 9f0a15a | `verify calls --agents 64 --duration 60s` | 455894 | 3 | 15 | 10,079 calls | held |
| 9f0a15a | `blackbox -nodes 2 -duration 75s -loads mix,budget,calls,erase,policy,revert,restore` | 112279 | 3 | 24 | 36,740 records | held |
| 9f0a15a | `verify LIGHT --duration 90s --faults two-clocks,holds,clock,kill-all,old-disk,isolate --secure --pool-period 3s --clashes 4` | 179687 | 3 | 13 | 13,086 edits | 1 late |
| 9f0a15a | `blackbox -duration 75s -faults corrupt,kill,kill-all,isolate,wipe,one-way` | 540827 | 3 | 18 | 43,045 records | held |
| 9f0a15a | `verify LIGHT --duration 90s --faults rot,kill,isolate,reset-return --docs 12` | 31169 | 3 | 20 | 14,748 edits | held |
| 55612bc | `verify --faults extended,two-clocks,holds,rot,reset-return,hung-disk,short-disk --secure --tools --batches --range-watchers 4 --clashes 3 --pool-period 3s --duration 100s` | 31406 | 8 | 18 | 148,255 edits | held |
| 55612bc | `verify --faults extended,drain,handover,hung-disk,short-disk,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 173768 | 8 | 17 | 168,508 edits | 1,734 late: **stalls-new-1** |
| 55612bc | `blackbox -nodes 2 -duration 60s -paste -clocks=false` | 780891 | 3 | 18 | 33,168 records | held |
| 55612bc | `verify LIGHT --nodes 3 --docs 20 --faults usual,drain,handover --clashes 6 --duration 70s` | 348139 | 3 | 14 | 11,940 edits | 4 late |
| 55612bc | `verify --faults extended,drain,handover,hung-disk,short-disk,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 505391 | 8 | 13 | 165,730 edits | held |
| 55612bc | `verify reviews --agents 60 --duration 60s --faults kill-all,stop-all,kill,old-disk,amnesia,one-way,flap` | 899179 | 3 | 15 | 3,895 rewrites | held |
| 55612bc | `verify LIGHT --pasters 1 --secure --mixed-connections --faults extended --duration 60s` | 602524 | 3 | 15 | 10,523 edits | held |
| 1ca5678 | `blackbox -duration 60s` | 704399 | 3 | 12 | 31,142 records | held |
| 1ca5678 | `verify --faults extended,drain,handover,hung-disk,short-disk,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 173768 | 8 | 17 | 161,621 edits | **check-7** |
| 1ca5678 | `verify reviews --duration 45s` | 513223 | 8 | 14 | 15,117 rewrites | held |
| 1ca5678 | `verify calls --nodes 2 --duration 45s` | 896920 | 8 | 12 | 5,243 calls | held |
| 9df80e2 | `verify --faults extended,drain,handover,hung-disk,short-disk,reset-return --nodes 2 --docs 12 --secure --tools --batches --duration 100s` | 173768 | 8 | 17 | 157,034 edits | held |

- **Seed 173768 at 55612bc.** Two sites restarted together at Peak. For 8 s after they were ready, both refused most edits of the 3 MB text, and were up to 3 s stale. No profile was taken. It fits [stalls-new-1](../bugs/0.2/stalls-new-1.md), and the stall was gone after that fix (ba70e38).
- **Seed 190614.** After a stop of all sites, the checker saw them ready at 3.28 s. Their logs say 1.77 s. The machine hiccuped just then, and a test was running on the same cores.
- **Seed 505391 at d1a87d5.** Answers were late from the first seconds, before any fault, and the checker noted 18 hiccups of the machine. No other cause was looked for.
- **Late on three cores.** Two starts took 3.6 and 3.7 s, and four reads were just over a second stale. They were not traced.
- **Documented limits that the runs met.** A site that was cut off served reads by the walls and shares that it had. Twice the audit log lacked an import that had got no answer.

Not run: `blackbox -flood`, `-zip` and `-doctor`, and any round long enough for versions to expire.

## The testers

Three testers then had an hour each with ddd6c95: one the core, one the clients and connectors, and one the operator's tools. Others had half an hour each with a group of fixes. All worked on real processes, with checkers of their own.

The first made 31 runs with about 470 faults, and checked its records against the 139 promises: 98 held, 9 were broken, and 32 were not reached. No run lost or doubled an edit, or overspent the pool.
Two of the nine are the walls and shares that a cut-off site cannot know of, and one is [known-38](../bugs/0.2/known-38.md). It narrowed several rules of its own checker that asked for more than the contract.

| part | what was found |
| --- | --- |
| the core | [history-new-4](../bugs/0.2/history-new-4.md), [-5](../bugs/0.2/history-new-5.md), [stalls-new-2](../bugs/0.2/stalls-new-2.md), [documents-new-3](../bugs/0.2/documents-new-3.md), [spend-new-5](../bugs/0.2/spend-new-5.md), [-6](../bugs/0.2/spend-new-6.md), [check-8](../bugs/0.2/check-8.md) |
| clients and connectors | [clients-new-3](../bugs/0.2/clients-new-3.md) to [-6](../bugs/0.2/clients-new-6.md), [word-new-4](../bugs/0.2/word-new-4.md) to [-10](../bugs/0.2/word-new-10.md) |
| the operator's tools | [upgrade-new-2](../bugs/0.2/upgrade-new-2.md), [-3](../bugs/0.2/upgrade-new-3.md), [history-new-6](../bugs/0.2/history-new-6.md), [audit-new-1](../bugs/0.2/audit-new-1.md), [override-new-1](../bugs/0.2/override-new-1.md), [backup-cut-off](../bugs/0.2/backup-cut-off.md) |
| the fixes | [bounds-7](../bugs/0.2/bounds-7.md) to -9, [documents-new-4](../bugs/0.2/documents-new-4.md), [-5](../bugs/0.2/documents-new-5.md), [override-new-2](../bugs/0.2/override-new-2.md), [security-new-6](../bugs/0.2/security-new-6.md), [word-new-16](../bugs/0.2/word-new-16.md) to -22, and faults of the fixes themselves, which are in each one's file |

Most needed no fault at all. The earlier checks had missed them because they make faults, and ask few different things.

### After the last fix

The first tester's whole check ran again on 73c163b, with seeds 930101 to 930115: `verify`, `verify reviews`, `verify calls` and the black-box checker, each with single nodes and with groups, and the tester's own. Every promise that they check held.
The run that restores a zip (seed 930102) was stopped by the script's limit, and held when it was run again alone. It noted 14 answers that came late, those printed being 503s after 5.3 to 5.8 s. They were [traced later](../bugs/0.2/slow-open.md).

## The third check

Three new testers had up to an hour each with d370568, and nine more took the fixes in groups. The machine's load average was 60 to 140, so their times say little.

The tester of the core ran 546 faults over about 980,000 edits, and checked its records against the 139 promises: 124 held, some only in part, 13 were broken, and 2 were not reached. None of its runs lost or doubled an edit, or overspent the pool.
Two of the 13 are the walls and shares that a cut-off site cannot know of, and two are [known-5](../bugs/0.2/known-5.md) and [known-18](../bugs/0.2/known-18.md).

| part | what was found |
| --- | --- |
| the core | [early-loser-1](../bugs/0.2/early-loser-1.md), [reply-order-1](../bugs/0.2/reply-order-1.md), [revert-rival-1](../bugs/0.2/revert-rival-1.md), [stalls-new-3](../bugs/0.2/stalls-new-3.md), [catch-up-own-1](../bugs/0.2/catch-up-own-1.md), [renamed-1](../bugs/0.2/renamed-1.md), [limit-low-1](../bugs/0.2/limit-low-1.md), [slow-refill](../bugs/0.2/slow-refill.md) |
| clients and connectors | [security-new-7](../bugs/0.2/security-new-7.md), [spend-new-8](../bugs/0.2/spend-new-8.md), [wordings-1](../bugs/0.2/wordings-1.md), [undo-table-1](../bugs/0.2/undo-table-1.md), [undo-format-1](../bugs/0.2/undo-format-1.md), [waiting-format-1](../bugs/0.2/waiting-format-1.md), [waiting-table-1](../bugs/0.2/waiting-table-1.md), [unasked-note-1](../bugs/0.2/unasked-note-1.md), [restore-preview-1](../bugs/0.2/restore-preview-1.md), [title-order-1](../bugs/0.2/title-order-1.md), [stale-paste-1](../bugs/0.2/stale-paste-1.md) |
| the operator's tools | [lost-edit-1](../bugs/0.2/lost-edit-1.md), **which lost acknowledged edits**; [audit-new-2](../bugs/0.2/audit-new-2.md), [disks-4](../bugs/0.2/disks-4.md), [upgrade-new-4](../bugs/0.2/upgrade-new-4.md), [-5](../bugs/0.2/upgrade-new-5.md) |
| the fixes | [word-new-30](../bugs/0.2/word-new-30.md) to -35, [limit-low-2](../bugs/0.2/limit-low-2.md), [security-new-8](../bugs/0.2/security-new-8.md), [word-new-37](../bugs/0.2/word-new-37.md), [accept-order-1](../bugs/0.2/accept-order-1.md), [-2](../bugs/0.2/accept-order-2.md), [audit-new-4](../bugs/0.2/audit-new-4.md), [narrow-return-1](../bugs/0.2/narrow-return-1.md), and faults of the fixes themselves, which are in their files |

### Other runs

- **The simulator**, on d370568, with `make sim`'s counts from seed 310,000,001. It was stopped after 100 minutes on spare cores. Node groups, their restores and overrides, reused IDs and near misses had finished; the rest had not, and how far they came is not known.
  One seed found [debt-twice-1](../bugs/0.2/debt-twice-1.md). One of reviews, 310002238, took 33 s to converge where 30 are allowed, while it copied IDs in fetches of 200 bytes ([backfill-1](../bugs/0.2/backfill-1.md)).
- **Malformed messages and records.** All 24 fuzzers of `core` and `node` ran for 45 s each, though two of them made only a few thousand tries or fewer. None crashed.
  `FuzzAccount` found a made-up book that changes in a round trip, by what looks like a take on the first day of 1970. It is [now refused](../bugs/0.2/made-up-book-1.md).
- **`make disks`**: 5,000 simulated seeds passed. `verify` (seed 167285387) had nothing wrong and 6 late statuses, of up to 1.7 s, on four crowded cores. So the target failed, and its third step did not run. On idle cores one silence was left: [silent-watch-1](../bugs/0.2/silent-watch-1.md).

### Changes to the checkers

`verify` now allows a stream 1.25 s of silence, not 3, and under any fault but its own node's. It finds a stall wherever that begins, times a start beside faults that trouble no site, and excuses two contents under an ID only if a site was lost. A tester read that as no weaker.
It still binds a site by promise 6 only if at most one other site or link has had trouble, and skips time limits on separate machines.
The packages that only compute, and the whole simulator, run under the race detector again. The text's heaviest tests and three of the bench do not.
The random check in Firefox had never silenced its network. It does now, and so meets a wiped node's 403s, which it excuses as it does other failed requests.

### After the last fix of the third check

The core's tester's whole check ran again on 538b300, with seeds from 940301: 37 runs, eight at a time on three cores each, beside part of `make test`. 35 held, and none lost or doubled an edit, or overspent the pool.
One shows what is left of [renamed-1](../bugs/0.2/renamed-1.md). In the other, four of ten attacks held a bystander up for 560 to 855 ms, where 500 are allowed; memory stayed within its budget.

## The fourth check

Three new testers had up to an hour each with 1863579, and eight more took the fixes in groups. The machine's load average was 50 to 250.

The tester of the core ran 921 faults over more than 850,000 edits, and checked its records against the 139 promises: 121 held, 16 were broken, and 2 were not reached (P12.5 and P14.3).
Its own finds broke nine, known issues four, and time limits on crowded cores three. It did not stage the other known issues. No acknowledged edit was lost or doubled, and no ledger passed the limit that the cluster showed.
New among its faults were real power cuts, full and frozen file systems, cuts between single nodes, replaced processes that live on, and a clock anywhere from 1969 to 2255. One node whose disk was completely full stopped with a panic of Pebble's, and recovered at its next start.

| part | what was found |
| --- | --- |
| the core | [late-attempt-1](../bugs/0.2/late-attempt-1.md), [title-order-2](../bugs/0.2/title-order-2.md), [lost-hold-1](../bugs/0.2/lost-hold-1.md), [history-starved-1](../bugs/0.2/history-starved-1.md) |
| clients and connectors | [table-values-1](../bugs/0.2/table-values-1.md), [revert-move-1](../bugs/0.2/revert-move-1.md), [undo-note-2](../bugs/0.2/undo-note-2.md), [undo-reference-1](../bugs/0.2/undo-reference-1.md), [undo-table-2](../bugs/0.2/undo-table-2.md), [word-new-38](../bugs/0.2/word-new-38.md), [-39](../bugs/0.2/word-new-39.md), [restore-preview-2](../bugs/0.2/restore-preview-2.md), [comment-export-1](../bugs/0.2/comment-export-1.md) |
| the operator's tools | [late-share-1](../bugs/0.2/late-share-1.md), [late-lift-1](../bugs/0.2/late-lift-1.md), [upgrade-new-6](../bugs/0.2/upgrade-new-6.md), [backup-erased-1](../bugs/0.2/backup-erased-1.md), [export-busy-1](../bugs/0.2/export-busy-1.md), [audit-hold-limit](../bugs/0.2/audit-hold-limit.md) |
| the fixes | faults of the fixes themselves, which are in their files |

`make mutants` was stopped on spare cores after 39 of its 235 mutants. The scenarios or the seeds noticed 38, and the other fails a test of its own package.

One lead was not traced. `verify --faults reset-return,one-way,flap,empty-disk,pause --seed 9510003 --duration 70s --secure` twice found a watch silent for too long, once for 1.26 s on quiet cores. Nothing was wrong. One run on 1863579 held.

### After the last fix

The core's tester's whole check ran again on f76652e, with seeds from 950101: 57 runs, twelve at a time on two to four cores each. 52 held, and none of the 57 reported a lost or doubled edit, or an overspent pool. The other five:

| run | what it showed | traced on quiet cores |
| --- | --- | --- |
| two reproductions | [renamed-1](../bugs/0.2/renamed-1.md)'s conflict with oneself, and [lost-hold-1](../bugs/0.2/lost-hold-1.md) | The first is open, and the second was fixed later. |
| `verify` at Peak, seed 950144 | A start of 3.2 s and five silent streams, beside 15 hiccups of the machine | With no hiccups, the same seed held. |
| ten attacks | Five held a bystander up for 0.6 to 1.5 s | Four took at most 264 ms. The fifth is [walls-flood-1](../bugs/0.2/walls-flood-1.md). |
| expiry, seed 950113 | A history was still being indexed after 150 s | It took 100 s, and 98 s on 1863579: [known-31](../bugs/0.2/known-31.md), after 285,000 empty edits at one place. |

## The fifth check

Three new testers had up to an hour each with 9933ab6, and six more took the fixes in groups. The machine's load average was 40 to 120, and its host withheld up to a third of its time, so timings are weak evidence.

The tester of the core ran about 420 faults, and checked its records against the 139 promises: 113 held, 25 were broken, and one was not reached (P12.5).
It staged more of the known issues than the last one had, and those account for most of the 25. With one bad disk at a time no acknowledged edit was lost or doubled, and the pool was never overspent.

| part | what was found |
| --- | --- |
| the core | [late-forward-1](../bugs/0.2/late-forward-1.md), [spend-late-1](../bugs/0.2/spend-late-1.md) |
| clients and connectors | [reword-note-1](../bugs/0.2/reword-note-1.md), [references-sum-1](../bugs/0.2/references-sum-1.md), [references-lost-1](../bugs/0.2/references-lost-1.md), [references-1](../bugs/0.2/references-1.md), [-2](../bugs/0.2/references-2.md), [-4](../bugs/0.2/references-4.md), [hidden-moved-1](../bugs/0.2/hidden-moved-1.md), [styles-1](../bugs/0.2/styles-1.md), [suggested-look-1](../bugs/0.2/suggested-look-1.md), [comment-ids-1](../bugs/0.2/comment-ids-1.md), [section-label-1](../bugs/0.2/section-label-1.md), [paste-spaces-1](../bugs/0.2/paste-spaces-1.md) |
| the operator's tools | [dots-1](../bugs/0.2/dots-1.md), [stale-lists-1](../bugs/0.2/stale-lists-1.md), [audit-silent-1](../bugs/0.2/audit-silent-1.md), [audit-crowded-1](../bugs/0.2/audit-crowded-1.md), [zip-names-1](../bugs/0.2/zip-names-1.md), [late-revocation-1](../bugs/0.2/late-revocation-1.md) |
| the fixes | faults of the fixes themselves, which are in their files. The fixes of word-new-35 and word-new-44 did more harm than good, and were undone |

Nearly every fix in the structure of Word files brought a regression that only a tester found. Those in the core and the operator's tools brought one between them.

These leads were not traced:

- A forwarded `override` may be carried out late, as in late-forward-1. By reading, it can then give up only the site that its operator named, and a `drain` is never forwarded.
- After an override, a different revert under an ID that had been given up was once called a duplicate, and the true retry then got 409.
- 35 of 400 random histories of structure differed after an export and an import. Eighteen followed `insert_row`, and the one that was read lay within a vertical merge.
- An undo lost an object in one of 1,800 random runs of the editor, though each undo was saved alone.
- While the link within a site is cut, its list of documents mostly answers 503.
- A node that is restarted on its disk from before a restore may spread the shares and lifts of the time that was given up.

### After the fifth check's fixes

The core's tester's whole check ran again on 38186c0, with seeds from 960101: 57 runs, twelve at a time. Only a narrowing of [hidden-moved-2](../bugs/0.2/hidden-moved-2.md) came later.
52 held, and none of the 57 reported a lost or doubled edit, or an overspent pool. The other five were not run again:

| run | what it showed |
| --- | --- |
| a reproduction | [renamed-1](../bugs/0.2/renamed-1.md), which is open |
| attacks | Five held a bystander up for 0.55 to 0.75 s, on crowded cores. One is [walls-flood-1](../bugs/0.2/walls-flood-1.md). |
| expiry | A history was still being indexed, as in [known-31](../bugs/0.2/known-31.md). |
| full and failing disks, seed 960143 | In one of 43 documents, the history of a range lacked a deletion that the checker placed within it. The deletion lay amid words that a concurrent edit rewrote, so either answer can be defended. |
| far clocks, seed 960133 | In one of 55 documents, the text at a time was a later one than the checker expected. That came from a slow clock's verdict, an entry that the checker leaves out. |

## The sixth check

Three new testers had up to an hour each with 6e04c55, and eight more took the fixes in groups. The machine's load average was 30 to 200, so timings are weak evidence.

The tester of the core ran 743 faults, and checked its records against the 139 promises: 88 held, 17 were broken in its runs, 16 are broken by known issues that it did not show, and 18 were not reached.
With one bad disk at a time none of 153,937 acknowledged edits was lost or doubled, and the pool was never overspent.

| part | what was found |
| --- | --- |
| the core | [revert-dropped-1](../bugs/0.2/revert-dropped-1.md), [crash-loop-1](../bugs/0.2/crash-loop-1.md), [slow-budget-1](../bugs/0.2/slow-budget-1.md), [range-history-1](../bugs/0.2/range-history-1.md) |
| clients and connectors | [silent-provider-1](../bugs/0.2/silent-provider-1.md), [watch-hung-1](../bugs/0.2/watch-hung-1.md), [silent-client-1](../bugs/0.2/silent-client-1.md), [accepted-row-1](../bugs/0.2/accepted-row-1.md), [hidden-copied-1](../bugs/0.2/hidden-copied-1.md), [hidden-kinds-1](../bugs/0.2/hidden-kinds-1.md), [lone-return-1](../bugs/0.2/lone-return-1.md), [empty-flags-1](../bugs/0.2/empty-flags-1.md), [import-twice-1](../bugs/0.2/import-twice-1.md), [suggest-fork-1](../bugs/0.2/suggest-fork-1.md) |
| the operator's tools | [override-silent-1](../bugs/0.2/override-silent-1.md), [audit-release-1](../bugs/0.2/audit-release-1.md) |
| the fixes | [budget-rival-1](../bugs/0.2/budget-rival-1.md), [hidden-prefix-1](../bugs/0.2/hidden-prefix-1.md), and faults of the fixes themselves, which are in their files. The fixes of revert-look-1, slow-budget-1 and suggest-fork-1, the first of undo-reference-4 and one of hidden-typed-1 did harm and were undone |

Three finds changed no code:

- The erasure of a named version got its 204 two seconds after a racing legal hold got 200. The version was gone before that 200, and no node can order two answers on their way to clients. The API's guide now says what happens.
- An agent can give an edit the ID of one of its model calls, and the ledger then has two rows with that ID. They differ in `call`, and the sums are right. The guide now says so.
- A title that got 503 at a stalled site can outrank a later one that got 200. The guide promises only to replace acknowledged titles and earlier attempts at those. It is the mistake of budget-rival-1, and was left.

These leads were not traced:

- A disk that takes about 0.9 s for each sync, at the deciding site, held up `if_unchanged` and budgets for 11 to 16 s in two runs.
- One request got 503 when the relay around a cut link within a site was replaced, in two of four runs.
- A node of a group in a crash loop may keep its neighbours from taking its shards.
- A node whose descriptors were used up once ended, and its log was not kept.
- About half of one tester's random reverts in Word files had the right text, with a note or a cell misplaced or lost. They were not each matched to a known issue. Nor were 222 of another's 816 random undos, whose structure differed.
- A suggested word can be exported in a neighbouring row that is pending as both inserted and deleted.
- In the simulator, `TestHandoffCostsNoAvailability` with seed 235 is stale for 961 ms where it allows 950, with and without this check's fixes.

### After the sixth check's fixes

The core's tester's check ran again on a72359a, with seeds from 970101: 25 runs, nine at a time, with about 390 faults. Only the undoing of a fix in the editor came later. 24 held, and none reported a lost or doubled edit, an overspent pool or a missed time limit of `verify`.
The other is the reproduction of [slow-budget-1](../bugs/0.2/slow-budget-1.md), which is open.

## The result, by promise

This is from [the sixth check](#the-sixth-check). *Held* means only that those runs found nothing. The last column has what was still open some way into the work on 0.3.

| promises | in the runs | still broken |
| --- | --- | --- |
| Durable | no edit was lost with one bad disk at a time | Two bad disks at once (known-22) |
| Convergent | the texts agreed, though late in one run on crowded cores | The 3 s after a wipe or a long outage (stalls-4) |
| Causal and honest | held | |
| The pool and IDs | the pool held. A budget was **broken** by an earlier one that had failed, since fixed | override-new-1 |
| Available | **broken** beside a site in a crash loop, and for budgets beside a slow site, both since fixed | Refills (known-32) |
| Suggestions, conflicts and comments | **broken** only as was known | known-42 |
| History, restore, revert and named versions | **broken** by reverts that left out or doubled words, and by gaps in a range's history; since fixed | known-31 |
| Agents' tools, MCP and model calls | **broken** by calls that were charged though a silent connection had swallowed them, since fixed | |
| Word files and structure | **broken** by exports that showed hidden words, since narrowed, or lost an agreed row, since fixed | |
| Erasing and legal holds | **broken** only as was known | Erased text in stores that were set aside (known-40) |
| Security | **broken** by an administrator's act that was not audited, since fixed | A cut-off site serves its old text by the walls and revocations that it had; known-38 |
| Contained | 8 of the 39 attacks ran, on very crowded cores. No node passed its memory, but six held others up for over 500 ms. The worst has since been fixed | flood-1 |
| Backups and upgrades | held. An override after a restore to fewer nodes did nothing, since fixed | |
| Clients, the command line and the editor | **broken** by watches that hung in both clients, and by commands that took an empty flag for none, and by undo, all since fixed | |
