# The bugs of 0.5

Independent checks, all made by models, found these in 51d006aa, which is 0.4, or in its fixes. Each file says how far its bug is fixed, and related bugs share a file.
The [known issues](../../../docs/known-issues/README.md) list what is open. [The checks of 0.5](../../measurements/checks-of-0.5.md) has the steps for the open finds named OPS, TCORE, TC, RACES and F. The others are [at the end](#open-finds-of-the-earlier-checks).

## Forks, and shards that waited

- [stuck-2](stuck-2.md): A hung or full disk kept its shards beside a silent site.
- [stuck-4](stuck-4.md): An override that was called free lost edits.
- [stuck-5](stuck-5.md): A site that an override left out took the cluster back.
- [stuck-6](stuck-6.md): A dead machine's shards waited for good after a reboot elsewhere.
- [stuck-7](stuck-7.md): One version came to mean two texts.
- [stuck-8](stuck-8.md): A disk from a history that was given up stopped every shard.
- [stuck-9](stuck-9.md): A claim that nobody had heard displaced working hosts.
- [no-leaps](no-leaps.md): A machine that an earlier build left could enter a history that had forgotten it.
- [design-3](design-3.md): An error passed for "no ID was given up".
- [design-4](design-4.md): A failed save of the table was not tried again.
- [slow-boot-1](slow-boot-1.md): A slow boot beside an old disk lost acknowledged edits.

## Backups and restores

- [backup-age](backup-age.md): The age read 2 s in a store that had been emptied.
- [backup-expiry](backup-expiry.md): A full store expired its backups, and a shorter `keep` expired nothing.
- [backup-holes](backup-holes.md): A large Word file, or a silent connection, made a hole in the backups.
- [backup-late-writes](backup-late-writes.md): A late write, or a gateway's 404, made nodes destroy their backups.
- [backup-refusals](backup-refusals.md): Backups refused, or gave up, after ordinary events.
- [backup-stale-copy](backup-stale-copy.md): A restore took a cut-off node's stale copy, or copies from both sides of an override.
- [backup-undone-erasure](backup-undone-erasure.md): A restore erased a document that had been brought back.
- [mixed-backups](mixed-backups.md): Mixed copies opened a restricted matter.
- [restore-waits-for-a-removed-node](restore-waits-for-a-removed-node.md): A restored cluster waited for a node that had been removed.
- [zip-refusals](zip-refusals.md): A refused restore left its administrator on teams, and large named versions broke a zip off.
- [zip-two-matters](zip-two-matters.md): A document that was in two matters came back from a zip in one.
- [zip-without-ledgers](zip-without-ledgers.md): A zip that the role `backup` took had empty ledgers.
- [zip-filing](zip-filing.md): A zip's restore showed a refiled document's name outside its matter.
- [backup-given-up-rights](backup-given-up-rights.md): Rights that an override gave up came back in a restore.
- [backup-needless-question](backup-needless-question.md): A restore asked about a document that did not exist yet.
- [backup-old-bases](backup-old-bases.md): The age read current though a base of release 0.4 had lost rows.

## Rights, caps, bills, search and clients

- [matter-put](matter-put.md): Renaming a restricted matter opened it.
- [ignored-field](ignored-field.md): A misspelt field of a wall or a matter was ignored.
- [proxy-dots-2](proxy-dots-2.md): An ID with a step of dots led a proxy to another path.
- [clients-1](clients-1.md): Behind one address for all sites, clients missed their own edits.
- [clients-2](clients-2.md): A change that was given up undid a later one.
- [clients-3](clients-3.md): A small hold carried any cost past the cap of a document's new matter.
- [clients-5](clients-5.md): Python could not remove a cap.
- [clients-6](clients-6.md): Go's pooled edits lost the name of the cap.
- [clients-7](clients-7.md): A price that was set "at once" did not hold yet.
- [clients-8](clients-8.md): Go's `Price` made cached tokens free.
- [clients-9](clients-9.md): Go's empty list of providers allowed them all.
- [FIRM-2](FIRM-2.md): One person had several names.
- [FIRM-3](FIRM-3.md): Sums and names passed a wall, and totals lost rows.
- [FIRM-5](FIRM-5.md): Search missed words that a reader sees.
- [FIRM-7](FIRM-7.md): A search showed words with no record of the document.
- [FIRM-11](FIRM-11.md): A counter-proposal gave no `decision` event.
- [FIRM-12](FIRM-12.md): A retry was audited as a new change.
- [CORE-5](CORE-5.md): A final bill changed.
- [TCORE-4](TCORE-4.md): A revoked administrator's changes took effect after the heal.
- [outside-4](outside-4.md): A call was billed at a rate that was not its own.
- [TCORE-3](TCORE-3.md): A share appeared after a restriction had shut its maker out.
- [given-way](given-way.md): A change undid an answered removal or restriction.
- [hidden-name-by-cursor](hidden-name-by-cursor.md): A refusal spelt out a hidden document's name.
- [screens-12](screens-12.md): A cap missed an agent in another case.
- [team-in-two-spellings](team-in-two-spellings.md): A stored team could not be changed.

## What is signed

- [mixed-figures](mixed-figures.md): Two changes of one figure gave a third (DEAL-1).
- [moves-and-conflicts](moves-and-conflicts.md): A clause was signed twice, not at all, or with mixed words (DEAL-2, 3, 4, 6, 7).
- [their-moves](their-moves.md): Half of their move was accepted (DEAL-8, 9, 13, counsel-10, screens-20, 21).
- [false-agreement](false-agreement.md): "0 new changes" was taken for agreement (DEAL-5, screens-22).
- [small-finds-of-a-deal](small-finds-of-a-deal.md): Four smaller finds of a deal (DEAL-10, 12, 17, TC-7).
- [TC-1](TC-1.md): Removing a row shredded its table.
- [TC-2](TC-2.md): A merged cell joined the wrong span.
- [TC-3](TC-3.md): Typed references were followed only if they spelled the label.
- [TC-4](TC-4.md): A clause ended at its first item.
- [TC-5](TC-5.md): A rewrite's new words were struck out or raised.
- [TC-7](TC-7.md): A rewrite changed another clause.
- [TC-8](TC-8.md): Python's rewrite could not be repeated.
- [TC-9](TC-9.md): Their swap of columns crossed our new row.
- [TC-10](TC-10.md): A restore's preview showed no notes.
- [TC-11](TC-11.md): A note stayed behind when its sentence moved.
- [DEAL-14](DEAL-14.md): A moved clause took its section's end along.
- [DEAL-16](DEAL-16.md): Plain reads gave a reference's old number.
- [control-tag](control-tag.md): A control's tag went out from our own draft.
- [last-row-1](last-row-1.md): A row that was written behind a table became paragraphs.
- [late-row-1](late-row-1.md): A row that was added under their pending swap of columns kept the old order.
- [old-conflict](old-conflict.md): An old version was signed or restored with its rival wordings run together.
- [raised-1](raised-1.md): A power was signed as a plain figure.
- [retyped-moves](retyped-moves.md): A revert garbled a clause that had been moved as plain words.
- [unseated-line](unseated-line.md): A line that nobody touched went to another row.

## Raced formatting, and the cost of a real contract

- [shared-credential](shared-credential.md): Peak collapsed when all its writers had one credential.
- [LIMITS-1-to-3](LIMITS-1-to-3.md): The check of raced formatting stopped a real contract.
- [DESIGN-2](DESIGN-2.md): A panic in the check of raced formatting ended all its races as clean.
- [raced-look](raced-look.md): Raced formatting that was lost and not listed.
- [all-pins-for-one-object](all-pins-for-one-object.md): A rewrite beside a note read all the document's pins.
- [raced-style](raced-style.md): A paragraph's new property was lost to a raced cut and a plain paste.
- [reformat-refusals](reformat-refusals.md): Formatting the whole contract got others refused, and numbering it was never answered.
- [busy-restore](busy-restore.md): A large restore or revert got 503 for minutes on a busy node.

## At the limits

- [busy-takeover-1](busy-takeover-1.md): A lost machine overloads its neighbours.
- [handshakes-at-a-takeover](handshakes-at-a-takeover.md): Edits waited for handshakes when a machine was lost.
- [dear-refusals](dear-refusals.md): Refusing an overload took a quarter of a node.
- [OUTAGE-1](OUTAGE-1.md): A site that kept running waited for the whole image.
- [OUTAGE-2](OUTAGE-2.md): A wandering delay slowed copies to 0.15 MB/s.
- [endless-replay](endless-replay.md): One read of history held up to 190 MB for a quarter of an hour.
- [DESIGN-1](DESIGN-1.md): One unreadable chunk ended the process.
- [paused-shards](paused-shards.md): A shard unloaded other shards' texts in the middle of their steps.
- [newcomer-closed](newcomer-closed.md): A busy node closed a connection whose request it had read.

## The page

- [screens-1-to-7](screens-1-to-7.md): What was cancelled happened later, and what waited was not shown.
- [screens-8-9](screens-8-9.md): A key or a choice did what nobody meant.
- [screens-10-to-19](screens-10-to-19.md): Settings that undid a colleague's, and lists that were old or short.
- [screens-14](screens-14.md): A table that came back was taken for plain text.
- [first-composition](first-composition.md): A composition that began in a page's first moments was not saved until it ended.

## Open finds of the earlier checks

These come from the checks of 51d006aa, and were not run again unless they have a test. Causes and fixes are from reading. Go paths are under `internal/`.

| known issue | steps | cause, and a possible fix |
| --- | --- | --- |
| `STUCK-5` | It has a marked test. Retire b. Cut a off, bring b back, and override a while it runs. Edit at b and c. Stop b, start c on an empty disk, and mend a's links. | No node that is heard has [the record of the override](stuck-5.md), so it looks like the ordinary loss of a voter. |
| `drill-real` | Leave `[backup]` in a drill's cluster file while the original is down, and erase a document there. | `awaitOriginal` in `node/backup/drill.go`. A restored or copied disk could ship nothing until a command says that it is the real one. |
| `CORE-2` | Give b's disk 1.0 to 1.2 s a write. Raise an agent's cap, and have it edit at a and c. | A changed cap needs a complete round (`core/pool/granter.go`), and each view change begins a new one. Keep the slow site out meanwhile, and keep the figures of unchanged shards. |
| `CORE-4` | Kill and start a's node every 1.5 s, while a capped agent edits at b and c. | The granter is the first member of shard 0's view, so each return takes the role back. Leave the role where it is. |
| `SPECS-5` | Open seven documents in Chromium behind `deploy/nginx.conf`. | With HTTP/2 on, eight tabs opened and saved within a second. |
| `SPECS-6` | Behind it, restart both nodes of a site within 10 s. | nginx's defaults for `max_fails` and `fail_timeout`. |
| `SPECS-7` | Behind it, search, and read `access.log`. | The words are in the query. A search in a body would mend it for all balancers. |
| `SPECS-8` | It has a marked test. | `server.metrics` answers a refused credential with the public part. Give 401, and add a rule for the absent metric. |
| `SPECS-10` | Spend 120,000 tokens every two minutes, of a pool of 1,200,000. | The rule takes `deriv` over a minute, and must hold at two looks a minute apart. |
| `SPECS-11` | Have the receiver's HTTP/2 connection stop answering, while new ones work. | `NewSender` in `webhook` sends no pings. Set `SendPingTimeout`. |
| `clients-4` | Send SIGTERM to all nodes during a model call of 3 s. | The usage is only in memory (`front/gateway`). Save it, and have `sweep` report it. |
| `FIRM-8` | Take a cursor with `matter=`. Edit a document of that matter, and refile it. | `filterOf` in `ops/follow/filter.go` goes by the matter at the time of reading. |
| `typed-first` | In the page's model of retyping, 16 of 156 such races. | `web/src/sync/margin.ts`. Widen the conflict, or say `cut`. |
| `symbol-letter` | It has a marked test. | `writing/symbols.go` in `formats/docx`. Record symbols by position. |

**Leads that have no known issue,** since nobody has shown them on this build.

- A sound judge can miss two slow sites whose gaps coincide (`core/health`).
- A stall just after a burst refused 41% of the edits, and one document may stall beyond its ceiling (`node/admission`).
- One plain contract at 2,000 edits a second, with reviewers and a site's return, once took nodes of 256 MB to 386 MB.
- A blank node gives a final 409 where 503 is due (`node/policy/offer.go`). A damaged chunk gives one 500 for the list of conflicts.
- Five of 3,100 drawn chains with a disk that an override had left out lost an answer or stopped a site. Their seeds were not kept.
- Whoever can write to the backups' store can forge a run, since pieces are not signed.
- Two authors who add "not" on the two sides of one space get "is not not", with no conflict.
