# The independent checks of 0.5

Models made these checks, on real nodes in separate processes. Three took 51d006aa, which is 0.4. The others took the fixes of 0.5 as they came.
Each find had a control without its trigger, which passed, unless it says otherwise. **Causes are from reading.** The cores were crowded, so answers were judged and times were not. Word itself was never tried: files were read as XML.
The scripts are not kept, so each open find has its steps here. "Signed" means that a clean export gave 200, unforced, with nothing to check. Go paths are under `internal/`.
[The index of bugs](../bugs/0.5/README.md) has the fixes, and the open finds of the checks before these.

## The core, on 0.4

It recorded every request under faults, with security on and people with real names, and judged the record. No acknowledged edit was lost, no text was wrong, and the pool was never overspent.

| find | what showed | cause | state |
| --- | --- | --- | --- |
| TCORE-4 | A revoked administrator's unanswered price, cap and team took effect at the heal. 3 of 3. | Values that a cutoff had made void were still counted. | [fixed](../bugs/0.5/TCORE-4.md) |
| TCORE-3 | A share appeared after a restriction had shut its maker out. 3 of 3. | `record.bar` in `node/policy/cutoff.go` takes no setting for a bar, though a restriction ends a scope's right. | open |
| TCORE-1 | After a change of real name, a revert's retry listed no suggestions, and a title's got 409. 13 other kinds of request were right. | `Set.asEdit` in `core/service/set.go` hashes the whole signature into a title's key. | the title is open |
| TCORE-2 | `suggestions?author=ann` was empty if Ann had a real name. | It compared the whole signature. | [fixed](../bugs/0.5/FIRM-2.md) |
| TCORE-5 | A credential that may only suggest names versions and creates documents. | `toCreate` in `front/api/rights.go` lacks `ChangesText`. If that is meant, the manual is wrong. | open |
| TCORE-6 | The farther sites get 503 after 4 s while three keep changing one budget. 3 of 3. | Probably: only the last nomination for decider is kept (`core/service/outcome.go`), and a change with no `If-Match` starts again when it is overtaken. | open |

**To repeat the open ones.**

- **TCORE-3.** Mal has the scope `acme.*`. She shares a document with Eve as all links fail, so that only site c hears, and she gets 503. Heal a and b, and restrict the matter. Heal c: the share is listed. Lift the restriction, and Eve reads. A wall voids the same share. The fix may be a cutoff for a matter's change, or to tie a share to the matter's version.
- **TCORE-1.** Set a title with an idempotency key. Repeat it with a credential of the same login and another real name. `ops/docs/renamed.go` does for edits what a title needs.
- **TCORE-5.** With a `--suggest-only` credential, name a version `signed`. An editor then gets 409 `name_taken`.
- **TCORE-6.** Change one document's budget from all three sites without a pause. At three changes a second it needed a rolling restart too. Titles of different documents in one shard did it in 1 of 3 runs.

**What held.** Nine runs on 3, 6 and 9 nodes had 245 faults: kills, reboots, power cuts, pauses, drains, cuts, thin lines, and wiped, old, slow, hung and full disks. One had a numbered contract of 350 KB and 28,000 edits. The new judges were not tried against planted faults.

| promise | judged |
| --- | --- |
| 1, 9 | 15,424 acknowledged edits and suggestions were kept. 30,313 edits of numbered contracts were each in the history once. |
| 2, 3, 5 | All nodes converged in every run. 57,342 comparisons of one version's text, and 688 of its structure and To check. 30,612 reads, and 2,440 fresh ones. |
| 4, 10, 19 | 16,042 IDs were charged once or never. 751 model calls, and 1,178 charges' matters. |
| 8 | 91 races were listed. 56 lists of conflicts were alike at two nodes. |
| 11, 15 | Two runs on 6 nodes of 256 MB, with one agent offering up to 70,000 edits a second or pastes of 200 KB. No light writer was refused, and the agent was revoked in 0.6 s. Acknowledged edits fell to 1,200 a second after 25 s, probably by `flood-1`. A node reached 263 MB. |
| 12 | 15,961 looks for a note, 220 restores, 243 reverts (three were TCORE-1), and 607 documents with raced notes and links. |
| 13 | 2,064 exports had nothing internal, and 1,376 clean files read as the text. A lagging site's exports and turns were fresh. |
| 14 | 637 changes with tags. 71 confirmed settings outlasted their maker. |
| 16 | Upgrades from 0.3.1 refused none of 9,259 requests. Five rolling restarts refused only TCORE-6's, of 23,407. Neither had other faults. |
| 17 | 216 losses of a right, in 9 ways, with 18,407 reads and 20,138 later writes. All were right but for TCORE-5. |
| 18 | 496 days of a cap, and 840 edits against the cap then in force. |
| 20 | 7,575 events were due. 12,548 gaps in watches were each under 2.2 s. |

**Leads.** By reading, a document that is filed in two matters counts only against the first one's cap (`RefiledIn`), and copies that race across a refiling may change a charge's matter. One clean stop took 15 s to hand over its shards, after other faults.
Not tried: promise 7, wrong clocks, overrides, `catch-up`, and imports and replies under faults. No run is known to have served an early text.

## Clients and connectors, on 0.4

It worked on real contracts through MCP, the command and the Python client, with security on. Each find showed in 2 of 2 runs, and only TC-8 needs a fault.

| find | what was signed or answered | cause | state |
| --- | --- | --- | --- |
| TC-1 | Removing a row by quoting its neighbours shredded the table, in 23 of 61 drawn deletions. | The comparison of lines and words knew nothing of rows. | [fixed](../bugs/0.5/TC-1.md), but for `last-row-1` |
| TC-2 | A row's price went under the other party's merged cell. | A merge's orphaned continuation joined the cell above. | [fixed](../bugs/0.5/TC-2.md) |
| TC-3 | A wrong typed reference was not listed, for 10 of 10 unusual labels. | A citation had to spell the label. | [fixed](../bugs/0.5/TC-3.md), but for `old-citations-1` |
| TC-4 | A clause stopped before its items, and a move tore it. | Headings were ranked only by their level in a list. | [fixed](../bugs/0.5/TC-4.md) |
| TC-5 | Agents do not see struck or raised words, and a rewrite spread those looks. | `clause` has no looks. | [half fixed](../bugs/0.5/TC-5.md): `raised-1` |
| TC-6 | `reject --all-by ann` did nothing, and exited with 0. | As TCORE-2. | [fixed](../bugs/0.5/FIRM-2.md) |
| TC-7 | After a swap of two clauses, `rewrite` changed the other one. | `current` was whatever lay at the old place. | [fixed](../bugs/0.5/TC-7.md) |
| TC-8 | A repeated `rewrite` raised a figure twice. | It took no `id`. | [fixed](../bugs/0.5/TC-8.md) |
| TC-9 | Our new row kept its order when they swapped two columns. | Their change is one suggestion for each row that was sent. | [fixed](../bugs/0.5/TC-9.md), but for `late-row-1` |
| TC-10 | A restore removed a note that its preview had not shown. | The preview had only the body. | [fixed](../bugs/0.5/TC-10.md) |
| TC-11 | A swap of two sentences that end alike left a note on the wrong one. | The note stayed with the common words. | [fixed](../bugs/0.5/TC-11.md) |

`raised-1`, `last-row-1` and `late-row-1` have marked tests. For `old-citations-1`, import with 0.4 a file whose label is "2)" and whose text says "clause 2". Upgrade, and add a clause above.

**What held.**

- Two runs of 100 s, over TLS, had 24 faults. 457 applied rewrites were each there once. 903 streamed model calls in three dialects were each charged once, exactly. 344 comments that were retried across sites were each there once. All 306 new documents reached `forward` and Python's `follow`. Three earlier runs died in the checker, unjudged.
- 120 replies with untracked changes of rows or columns, 120 restores and 40 reverts gave the right table. None of 200 rewrites of lists was signed wrong.
- In 58 drawn runs of MCP's tools on 7 real files, reverts and restores gave back the document.
- 14 kinds of untracked change in a reply were listed. Nothing hidden or internal was in 48 turns and clean exports.
- 21 ways to outdate a typed reference with ordinary labels were listed. Comments came back undoubled in 7 of 8 ways of saving.

**Leads,** each seen once.

- A reply whose comments have new IDs, no `paraId` and shifted dates doubles our comments, on no words.
- A suggested deletion of the last line end leaves an empty paragraph when the default export's changes are rejected.
- Moving a "Schedule {SEQ}" heading leaves Schedule 2 before Schedule 1, signed.
- Not run: `accept --all-by` and `revert` with an unknown name probably do nothing, and exit with 0.
- Not tried: the TypeScript client, MCP on standard input, LibreOffice and nested tables.

## The operator's tools, on 0.4

It tried zips, restores, holds, erasure, retention and the audit log, with security on and links of 40 ms. No acknowledged edit was lost.

| find | what showed | cause | state |
| --- | --- | --- | --- |
| OPS-1 | A healed site gave 0 of 3,002 audit records, as not stale, for 1 to 2.3 s. 3 of 3. | `awaitAudit` in `front/api/audit.go` asks `AwaitCaughtUp`, which stays true after the start, and `MayLack`, but not `Current`. `CopyDisk` and the list of credentials wait in the same way. | open |
| OPS-2 | A collector missed 4, 3 and 3 of 120 revocations, with no fault. | The cursor is a record's time (`node/audit/read.go`), and a record that is on the link lands behind it. A fast clock should widen that. | open |
| OPS-3 | The text at a time within the retention got 410. 2 of 2. | `Reader.VersionAt` in `core/history/query.go` finds no entry that early. | open |
| OPS-4 | A refused restore left its administrator on restricted teams. | It returned without undoing that. | [fixed](../bugs/0.5/zip-refusals.md) |
| OPS-5 | 12 of 12 zips of large named versions failed at 256 MB. | Each text stayed in a cache that counted against the backup. | [fixed](../bugs/0.5/zip-refusals.md) |
| OPS-6 | A zip's restore got 413, and left 1.53 of 2.94 million characters. 3 of 3. | `stepsByAuthor` sends steps of 2 MB with very many patches, which weigh too much for `core/service/admit.go`. | open: `zip-many-patches` |
| OPS-7 | Erased words were in a neighbour's old copy after 305 s. 2 of 2. | `retireOldCopy` in `node/reconciler/slot.go` purges only after `keepOldCopyFor`, counted from the process's start. | open |

**To repeat the open ones.**

- **OPS-1.** Cut c off. At a, make 3,000 searches, a revocation and a hold. Heal, and ask c for `/v1/admin/audit?fresh=true` every 20 ms. It showed once with only 8 records.
- **OPS-2** has a marked test. On real nodes, read with `after` each second at a, where somebody keeps searching, and revoke names at b. Make the cursor of the streams' heads, or give lines only up to a time that every node has been heard past.
- **OPS-3** has a marked test. On real nodes, use `--history 30s`, make 16,000 edits, restart, and wait until the history is empty. Note the time, edit, and ask `history/text?time=`. Any time after the last expired edit should give the origin.
- **OPS-6.** At 256 MB, have 20 agents make 150,000 inserts in a contract of 3 MB. Zip it, and restore it into a like cluster. At 512 MB, 250,000 restored. Take smaller steps after a 413.
- **OPS-7.** Site a has two nodes. Kill a2, and erase ten documents. Cut site a off, and start a2. Restart it cleanly after 160 s, and search its store at 305 s. With no restart the words go within 230 s. It should purge at once.

**What held.**

- 683 races of a hold with an erasure, under 31 faults: no erasure followed a hold, and all were audited.
- 73 zips under 29 faults each had every earlier document, version, charge, matter and filing. 22 odd documents came back with their authors and rights.
- 76 documents under 12 faults kept 2,285 old texts, and no erased word. With real expiry, 73,000 edits and refills, held histories were whole and 2,900 old texts were right.
- 6 of 6 full restores in node groups. 4 of 4 kinds of old copy were clean within 230 s.
- Adding, draining, renaming and revoking nodes, and a new authority: 3,159 edits were each applied and charged once.
- Going back to 0.3.1 by a backup, and up again. Zips and disk copies at every node of a group that was half upgraded.

**Leads.**

- Seen once, before names were unified: `matter acme --reader Ann` succeeded and left `ann` an editor.
- Seen once: a cut-off site says that it "holds a full copy" while it lacks acknowledged edits.
- By reading: `restore` refiles a document, which ends its shares, before it finds that the document has other text and leaves it alone.
- By reading: `reopen` does not list retention, caps, budgets, the limit or sign-outs. A restore undoes a longer retention, and history then expires.
- By reading: `init --revoke` from a copy of `firm` that is older than the last `--renew` does not end the stolen certificate.
- By reading: an administrator's `release` is not audited, `set_budget` has no values, and `restore` does not name the author.
- Not tried: single sign-on, expiring certificates, wrong clocks, and upgrades from 0.2.

## The new check of raced formatting, at b928dfcf

It staged and drew races of a formatting with a rewrite, and compared each with 0.4. "Silent" means that the formatting is gone, and the text is signed. The mends have had no check of their own.

| find | what showed | cause | state |
| --- | --- | --- | --- |
| RACES-1, new | One edit that swaps bold words with others was silent, 36 of 36. | A replacement strictly inside a paint counted as harmless. | mended in 27d98cd2 |
| RACES-2, new | An agent's cut and paste on an old base was silent, 9 of 9, and in 44 of 2,500 drawn races. | `Reformatted.Answers` was true for any single patch of an agent's. | mended in 27d98cd2, but within a formatting of many pages |
| RACES-3 | A centred line's words, cut without the line end, were silent. | `ReformattedUnder` looked only at deleted characters. | mended in 27d98cd2 |
| RACES-4, new | A cut, a wide formatting and then the paste are silent beside 150 other deletions, and listed beside 50. | `withoutPastCuts` in `core/structure/race` drops a cut that has not been pasted yet. 0.4 gave 151 items. | open |
| RACES-5 | Centring a numbered clause is silent beside its cut and paste. | Only a line's first ID is a mark. Later properties are registers, which make no race. | open: `raced-style` |
| RACES-6, new | A clean export at the formatting's own version passed for good. | Its item came only in a later edit. | mended in f920be52 |
| RACES-7 | One request listed 1,271 needless items. | `mostCompared` bounds one check, and a race cannot be continued in the next. | eased in 27d98cd2: the bound is six times as large, and lines beyond it are still listed uncompared |

RACES-4 and 5 have marked tests. For **RACES-7**, take 3,000 lines of 1 KB, and insert a line before each in separate edits. Then justify the whole text on the first base. There is no figure for 0.4.

**What held.**

- A store that 0.4 had left refusing edits recovered. To check answered after 48 s, and after 68 and 93 s in rolling upgrades, with as many items at each site (577 to 643).
- 900 drawn races on the new build and 700 on a mixed cluster, with kills and pauses but no cuts, showed no other loss and no crash.
- The real contract at 600 edits a second, with a whole font, a kill and a cut, kept its rate and listed 44 items. The benchmark's last audit was not awaited.
- 7,000 items through a kill, restores, a line of 1.5 MB, 6,000 patches, and a returning site.

**The changed tests.** `unseen_styles_test.go` had become looser, and was put back with RACES-6. `format_negotiation_test.go` is looser, since it ignores `open` and `partial`. In `labtest/extending.go`, "too early" is now an unreadable byte and not an early field. `unseen_looks_test.go` no longer exercises copies that differ. The others were as strict or stricter.

**Leads.** On starved cores, formatting the whole contract on an old base under Peak got 503 for 20 s. To check waited about 5 s after a rewrite of 1.7 MB, and after 300 backspaces in a line of 1.5 MB. At a returning site a clean export got 409 with an empty list, probably for conflicts. Not tried: turns and reverts that wait, and security.

## Forks and waits, at b928dfcf

It tried the new rules with power cuts, slow boots and old disks. Site a has the nodes a and d, site b has b and e, and site c has c and f.

| find | what showed | cause | state |
| --- | --- | --- | --- |
| F-1, new | 32 acknowledged edits left the text, with no operator. 2 of 2. | A neighbour took a slow machine's shards, on the word of a site that was behind and of an old disk. | [fixed](../bugs/0.5/slow-boot-1.md) |
| F-2 | `status` called an override free, and it lost 64 edits. 2 of 2. | `CostOfOverride` counted an unproven disk, which may be old. | mended in dcb304d4 |
| F-3 | After an override, a reboot of all with one slow machine made 32 shards wait for good. 2 of 2. | `awaitedFor` counted the left-out disk as whole. | mended in dcb304d4 |
| F-4, new | All shards waited after a second branch, if one site had met the first while on 0.4. Once in each of two ways. | 0.4 dropped `IsBranch`, so that site's trunk differed for good. | mended; its script was not run again |
| F-5, new | An ordinary power cut left a `given-up-*` folder and errors. 3 of 3. | `discard` goes by the trunk alone. | gone with F-1 |
| F-6, new | A branch resets every follower, and the guide did not say so. | | documented |
| F-7 | 32 shards waited with every node running. 2 of 2. | Not traced. Site a has not kept running, and b may be unable to outvote f's higher era without it. | open: `old-disk-waits` |

**To repeat the open ones.**

- **F-7.** Save a disk at each site, override a site, and restore all from those copies. Stop site a for 19 s. Start f on its disk from before the restore, and 5 s later start site a.

**What held.** Three runs with power cuts, slow boots, retirements, a wiped disk and mixed builds had 5,281 edits and 1,587 versions, with no loss, reused version or 410. A fourth stalled with flapping links, while five clusters shared four cores; its last episode passed 3 of 3 on quieter ones. STUCK-5's case held with one site on 0.4, and so did a full restore with one node 22 s late.
Peak at 300 edits a second, with three faults, failed only by 103 unanswered requests. With no fault, on the same shared cores, it left 37, and a read of a clause took 38 s at the median.

**The changed tests.** Two scenarios of seals had become looser, and were put back. `override_cost_test.go` passed an empty `Latest`, and so never tested the record of forks. The others were as strict.

**Leads,** none tried: restores from continuous backups; a cap's hold across a branch, where `cap_revived.go` may give 429; and an era that the record raised, which with a failed view change may pass for an override (`finishesOverride`).

## Deals, at b02a0b01 with the fixes of tables

| find | what showed | cause |
| --- | --- | --- |
| TD-1 | A presses Enter earlier in the paragraph and makes 1,500,000 into 2,500,000, while B makes it 1,750,000. 2,750,000 was signed. | `clash.Note` logged by the paragraph's ID in each base, and the split gave the figure another. |
| TD-2 | We change the day of 15/03/2027, and their reply its month. 31/06/2027 was signed. So with 2027-02-31 and "2 750 000". | `figure.separators` lacked the slash, the hyphen, the colon and the plain space. |
| TD-3, new | They add an `altChunk` or a chart, or merge cells. `next-turn` and the clean export then said that both sides have one text. | `agreementOf` counted only what can be tracked. |
| TD-4 | One author, in two tabs at one site, deletes "not" and moves its clause on the older base. "not" was signed. | `stored/own_races.go` looked only for typed words. |

All four were mended afterwards, and the mends have had no check of their own.

**What held.** 350 drawn deals against the four laws, serial work on all 12 real files, 16 rewrites of tables in two ways, the other races with a move, and two runs beside Peak at 200 edits a second.

**Leads.** Under load, confirming gave 422 for 34 `lost` references, and 200 for the other 219 items. A second line in a cell, by `replace` or `rewrite`, lists two `in_row` items.

## Backups, at b02a0b01

Each find showed in 2 of 2 runs. The known issues list those that are still open.

1. **Rights that an override gave up came back with a restore,** as in 0.4. Cut c off. At a and b, share a document, lift a wall and add someone to a restricted matter. Destroy both, and override at c with a new b. Before a is replaced, lose all and restore. All three people read, and `reopen` does not warn. `Own` has no eras, so `keepToOneHistory` kept a's policy.
2. **The age was current while no site restored.** Ship with 0.4, upgrade cleanly, and run `finish-upgrade 14`. Delete one shard's pieces of rows in all three runs. A clean restart goes on with 0.4's bases, whose `Pieces` and `Last` are 0, so `findPieces` wanted nothing.
3. **A needless question,** new. Make and erase a document after `--at`, and follow that with a `disk restore` from before it. The restore refuses, and asks about that document. `Plan.erase` did not look whether the copy has it.

**What held.** Going up, down and up again, with four restores to a time, brought no erased document back. At 200 edits a second, 0.9 s were missing, and all 5,036 charges were there. Mixed copies widened no right. Expiry went on with a site gone. Six restores after power cuts lacked nothing before the printed time; one was 11.5 s short and said so, probably by `backup-holes-1`.

**The changed tests.** `law_test.go` no longer demands that a missing last end is named. Three assertions went from `Age` to `lag`, and so no longer bind the exported age. The others were as strict, or follow the new rule.

**Leads.** By reading, with `--at` between an erasure and the override that undid it, only the site that lacked the erasure asks, and `keep` there probably loses to the others' tombstones. Not tried: buckets, clocks, drills, and overrides that were made under 0.4.

## Rights and caps, at 06ce41be

No find needs a fault. 0.4 has none of them, except that leaving `restricted` out always lifted a restriction there. The known issues list those that are still open.

| find | steps, and what showed | cause |
| --- | --- | --- |
| R1 | Race a removal of Eve with a change of the matter's title, and read the matter meanwhile. After the removal's 200, put back what was read, under its ETag. Eve reads again. 4 of 4, and 2 of 4 with fresh reads. | `Changes.Digest` in `identity/latest` has only the tags, so a tentative record that has given way counts like its final one. Caps, prices and filings should be the same. |
| R2 | Race a restriction with two changes of the title. The restriction gets 200, and the matter stays open. 27 of 50. | `checkWidening` did not see a record that had given way, though the request replaces it. |
| R3 | Amid an upgrade, pause `agent:Drafter` at a new node. Both sites of 0.4 still take its edits. | `AgentsCap` and `Caps.Spelling` folded the case with no gate of the format. |
| R4 | After `finish-upgrade`, `Beta` spends under a new cap as if it had spent nothing that day. With 0.4's caps on both `gamma` and `Gamma`, a pause binds only one. A stored team with `ann` and `Ann` takes the lower role, and the command cannot change it. | 0.4 kept those spellings apart. |
| R6 | As a reader of `*`, ask for the spend by document with `model=` and a made-up `after`. Whether that gets 403 spells out a restricted document's name. | `errFiltersHidden` in `ops/tokens/spend.go` depended on the cursor. |

**What held.** Refiled holds were exact under caps and budgets, also with six racing. Six settings could be read and put back. 16 of 0.4's commands worked, but for lifting a restriction. Three administrators made 128 confirmed changes under 13 faults.

**The changed tests** that it called weaker: `one_name_test.go` never checks that somebody else is still refused. `unknown_fields_test.go` does not check that a 400 left the setting alone. The policy's `setAcme` always lifts a restriction, and the model of `latest` makes no tentative record. No test has a void final record. Stored IDs with steps of dots are tested only in the long run. `releases_test.go` exempts `after` for every route.

**Leads,** by reading. With several nodes at a site, two changes in a row that were given up may leave a tentative record deeper than a later final one, so that both bind. A member such as `Ann (external)` now means the login `external`. Not tried: the clients behind one address, restores and revocations.

## The work on speed, and the fixes beside it

Five checks had about 20 minutes each. [A site's return](../bugs/0.5/OUTAGE-1.md), [references and the agents' tools](../bugs/0.5/DEAL-16.md) and [settings](../bugs/0.5/given-way.md) have their finds in their own files.

| open find | steps | cause, by reading |
| --- | --- | --- |
| `overloaded-backups` | `bench overload --rate 8000 --times 5 --documents 40 --batch 5ms --node-env GOMAXPROCS=1`, with backups. A copy of the store lacked 17 s of edits, and 13 before this work. Two cores pass. | The shipper's steps queue behind requests, and admission ignores its backlog. |
| `reverted-plain-moves` | Swap two clauses by one `replace`, or cut and paste one. Have a colleague reword, extend or delete it, and revert the mover. 28 of 400 seeds were wrong, where 186 had been. | `changedLines` misses a last line without its end. |
| `other-raised-words` | Import `w:dstrike`, `w:position` or a character style, and have an agent edit there. | Only a run's own `strike` and `script` are read. |
| `same-ending` | Delete a clause while another edit centres it. | `cutStylesToCheck` matches by either end's fingerprint. |

**What held:** Peak with security and backups; two nodes a site at 12,000 edits/s through a kill; rights under batched overload; 121 MB of texts at 256 MB with faults and erasures; pages of To check against the whole list; 1,269 shares under races, cuts and an upgrade.

**Leads.** At 256 MB, resident memory is 5 to 12 MB higher than before, and twice touched 257. The tests of eviction pass a `mayLeave` that ignores `imaging`. One `verify` at 10,000 edits/s had four late answers, and a larger one gave no verdict in 150 s. A repeat of a long restore that was applied gets one 503 at each site. A thawed node warns that its clock is ahead. A wiped site's watch took 4 to 6 s on crowded cores. After 700,000 edits and a refill of all three sites, on three cores, history still gave 503 after 444 s to a client that asked every 70 s. The build before this work was only watched for 224 s, and did the same. Both say `overloaded`, where the manual says `behind`.
