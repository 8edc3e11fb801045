# Decisions

One file for each design decision: the problem, the options with their figures, and the wrong guesses. Each opens with its status.
A decision stands unless its line says otherwise. *Partly replaced* names the part that has gone, and what took its place.

## The protocol

- [The main job](main-job.md): no leader, because of the wait for an acknowledgement; what prior art says of snapshots and budgets. **Start here.**
- [The protocol in full](protocol-in-full.md): every rule with its special cases and time limits, why the invariants hold, and the glossary.
- [Meetings](meetings.md): the card rides on the probe, and every participant works out the epoch for itself.
  **Partly replaced:** who proposes a view, by [one rule](one-view-change-rule.md); the last pause, by [speculative entries](no-pause.md).
- [No pause](no-pause.md): sites draft and go on witnessing through a meeting, so that no acknowledgement waits for one.
- [One ID, one content](one-id-one-content.md): a replica that moves bequeaths its votes; a clash waits for its arbiter.
- [Handing a shard over](handover.md): the process moves with its shard, so a move never needs both other sites.
- [Staying fresh](staying-fresh.md): staleness waits only for what was acknowledged, so meetings and clashes do not cause it.
  **Partly replaced:** its tests for a slow site, by [three grades](one-view-change-rule.md).
- [One rule for a view change](one-view-change-rule.md): the protocol in six packages, three grades in place of 17 predicates, and 21 variants measured.
- [Branches](branches.md): a version from a history that was given up is refused, and every other survives.
- [Logs and snapshots](logs-and-snapshots.md): push once and fetch what is missing; a snapshot is a checkpoint; the ledger and the IDs are one stream.
  **Partly replaced:** snapshots that held the texts, by [chunks](chunks.md).
- [Documents apart](documents-apart.md): the shard applies an entry without its text, so a slow or a large document delays only itself.
- [Chunks](chunks.md): a snapshot lists chunks and holds none; when a replica may vote before they have come.
- [Partial snapshots](partial-snapshots.md): a wiped shard votes and serves before it has every document's record.
- [A site that missed an import](stale-returns.md): its donor goes by the index of changes, and new documents are listed after the snapshot.
- [Settings keep their order](settings.md): one version, one ID and one decision for five kinds of change, and a witness for each wall, share and revocation.
- [Erasing a document](erasing.md): redacting the log in place, a legal hold that no erasure can beat, and scrubbing the store.
- [A refill that lost history](whole-history.md): a learner that gave up too soon, and two sites that gave up their logs.
- [Forks that a site has missed](forks.md): a record that every node sees, and timelines for a replaced voter.
- [A silent machine beside a rebooted site](silent-machines.md): no timeout is safe, so its shards wait.

## The text

- [The merge rule](merge-rule.md): FugueMax, purged a leaf at a time.
  **Partly replaced:** its marks of overlap, by [conflicts that last](conflicts.md).
- [The index](text-index.md): finding an offset at an old version, with no rebuild.
  **Partly replaced:** its totals, segments and purge, by [the second engine](text-speed.md).
- [Faster and smaller](text-speed.md): the second engine, and the targets that it still misses.
- [Giving memory back](flat-memory.md): what a burst left behind, and checkpoints that nobody feels.
- [Old versions stay encoded](text-archive.md): a short document with a long history keeps a snapshot and a log, and decodes them when an old version is needed.
- [Old versions stay on the disk](shelved-versions.md): when memory is short they lie in chunks of the image, and the contract's window is kept.
- [Conflicts' details on the disk](details-on-disk.md): when memory is short they are only in the cold history. Why that does not help one large document.
- [The text before its details](early-texts.md): a returning site serves from a third of a large image, and old excerpts stay on the disk. What one busy contract's heap holds.
  **Partly replaced:** early texts, by [passing requests on](passing-on.md).
- [What comes back from the disk pushes no text out](stopovers.md): why a crowd of old bases stopped a node, and when the history's index reads versions.
- [A busy text stays whole while memory is plentiful](busy-texts-stay-whole.md): why CPU rose as texts aged.
- [Closed days of the pool's draws stay on the disk](closed-days-on-disk.md): a late op reads its day again.
- [One busy document](one-busy-document.md): jobs that follow one another and answer for the text, an index on several cores, and the hot clause that is now the limit.
- [One document at its ceiling](at-the-ceiling.md): room for garbage from the start, messages ahead of requests, bursts in pieces, and huge pages, which lost.
- [A formatted text's edits are planned in jobs](plans-in-jobs.md): inquiries had served only plain text, which no real contract is.
- [Versions share one count of the paragraphs](kept-counts.md): each search and each typed reference in a formatted text had counted them all.
- [Lighter scenes and quicker images](lighter-images.md): a seventh off Peak's heap, and a fifth off the engine's time.

## Reviewing, history and Word

- [Pins](pins.md): positions in a leaf, which need no stub when their characters are purged.
- [Writing notes, links and cross-references](writing-notes.md): a link never changes, a note is one register whose rivals are listed, and an export revises the file's own XML.
- [Sheets](sheets.md): looks on characters and IDs on things, in place of guessing; where the build left its model, and the laws.
- [Suggestions and comments on sheets](suggested-structure.md): the parts of a plan, one suggestion on top of another, and what a comment costs plain text.
- [What a sheet's keys mean](sheet-vocabulary.md): ranges without ends, one rule for references, and what is listed to check.
- [Converting pins to values](conversion.md): one edit that changes no character and loses to any other, and edits that were planned before it.
- [Tracked changes in notes and headers](changes-in-notes.md): a part keeps all its words, and an acceptance sets one register.
- [Reverts on sheets](reverts-on-sheets.md): following an author's edits through the index, and knowing what has been taken back already.
- [One rule for plain rewrites](plain-rule.md): how a flat edit keeps notes and looks, how often it is wrong, and whether it says so.
- [Formatting that races with a rewrite](raced-formatting.md): every replica notes the race, and any site can list what it cost.
- [A race costs only its own lines](races-in-their-lines.md): how that check came to stop a real contract, and what replaced it.
- [Listing what a conflict cannot show](clashes.md): moves, figures and copied words.
- [Looks and registers](looks-and-registers.md): runs in the leaves, one stack of writes for paints and registers, and a paint that reaches without keeping its ends.
- [Conflicts that last](conflicts.md): a symmetric rule for patches that meet, brackets that fold, what that costs, and what made it cheaper.
  **Partly replaced:** its claims, by [marks](conflict-marks.md).
- [Each side's whole wording](wordings.md): who wrote and deleted each character is kept where a conflict is open, and what that costs.
- [Acceptances](acceptances.md): applied to the newest text, and in conflict as on their authors' bases.
- [Lookouts](lookouts.md): the text keeps a waiting suggestion's rivals, so its base may expire.
- [A request as its own probe](request-as-probe.md): a decision takes one round trip.
- [Wordings that are exact, or say so](exact-wordings.md): a settlement recalls the rivals that it closed, and words in doubt are left out.
- [Conflicts as marks](conflict-marks.md): one rule for patches that meet, found with no ranks and no search that grows; what it gained, and which targets it misses.
- [Reviewing in the page](reviewing-in-the-page.md): why a phrase must be one suggestion, what the screenshots showed, and titles in the document's record.
- [The index of history](history-index.md): deleted words from a second replay, a clause followed backwards, and an expiry that stranded a wiped site.
  **Partly replaced:** where the words come from, by [history from the log](history-from-the-log.md), and the second text, by [history from the text](history-from-the-text.md).
- [History from the log](history-from-the-log.md): what an entry carries, the agreed order read backwards, and runs of typing.
- [History from the text](history-from-the-text.md): the index without a second merge, and a refilled site that asks another.
- [Late words in a range's history](history-wedges.md): an insert that lands between a rival's new words and its old ones.
- [Importing a folder](folder-import.md): a name that says which file it came from, so that resuming needs no record.
- [The package for Word files, in parts](docx-in-parts.md): eight packages whose imports run one way.
- [Word files](word-files.md): an export that copies what was not touched, structure as pins, and a benchmark that hid half the memory.
  **Partly replaced:** the pins, by [Word files on sheets](word-on-sheets.md): an export that weaves one sheet, hidden words as objects, and what Word shows.
- [What goes out](what-goes-out.md): internal comments, amendments that need no order, and pruning the kept file by what the export refers to.
- [Turns of a negotiation](turns.md): comparing files and not histories, one step at a time, and what an editor changes by saving.
- [The check of a finished Word file](self-check.md): reading a turn or a clean export again, its false alarms and its cost.

## The pool

- [Escrow](pool-escrow.md): the debit is the admission, and tokens move only by a give and a take.
- [Two wrong clocks](pool-clocks.md): the day can go back, because quota belongs to a date and a change of the limit skips the dates already opened.
- [Steering](pool-steering.md): accounts pull quota ahead of demand, and run dry together.
- [Holds and the limit](pool-holds-and-limit.md): one log closes each hold; how the limit changes within a day; every way in which an edit that was paid for got 429.
- [The deciding site](deciding-site.md): requests and decisions travel in the logs; one round trip at every site; what finding the requests cost.
- [True spend](true-spend.md): a model call's hold is a debt that can only become a charge; budgets as escrow within a shard; what the gateway bounds, and what its checks found.
- [What the gateway assumed of providers](gateway-bounds.md): replayed thinking, models that search, errors that are not free, and proxies.
- [Responses with a hard bound](gateway-responses.md): only what a request brings itself; and why a count of tokens has no hold.
- [The Python client](python-client.md): generated calls over one method that retries, and fresh reads in place of remembering writes.
- [A clause for an agent](clause-for-agents.md): words that can be quoted, with the rest beside them; and where a rejection's reason is kept.
- [Who holds the pool](pool-holders.md): holds are listed, bounded for each credential and freed by a revocation; how hard the bound is; no scan of open holds.

## Disks, links and nodes

- [Turning a format on](format-gate.md): a roll call, a stamp on the store and a label on every message.
- [A slow disk stands aside](slow-disks.md): its requests go elsewhere in half a second, and its site is not retired for it.
- [The cost of an override](cost-of-an-override.md): when `status` may call one free.
- [Stopping a node beside a retired site](beside-a-retired-site.md): it stays to attest; why a seal proves too little, and the four rules that a handoff would need.
- [Rolling restarts](rolling-restarts.md): a stop hands its shards over, and requests wait for them and follow them.
- [Formats that can grow](formats-that-grow.md): protobuf for control records, what it costs, and a rolling upgrade to a second build.
- [Format 13](format-13.md): extensions that cost nothing while empty, kinds that name their format, and an upgrade from the real release.
- [The disk](disk.md): one Pebble for 64 replicas, and a file for each large value.
  **Partly replaced:** a commit from each replica, by [one for each turn of the node](node-loop.md).
- [Unequal flags](unequal-flags.md): why the retention of history is one setting, and why the least `--memory` sets every site's limits.
- [Closed after a restore](closed-after-a-restore.md): why only administrators get in until one confirms, and why that is a record in the list of revocations.
- [Backups](backups.md): converting the disks of 0.1 one node at a time, and the tokens that a restore of node groups counted twice.
- [Continuous backups](continuous-backups.md): one stream of commits for each node, with bases among them that need no frozen view.
- [IDs and ledgers expire](expiry.md): each site thins its own archive, and forgets an ID only when no site could apply its retry.
- [The log stays in Pebble](disk-log.md): a segment log was built, was a little faster, and was removed.
- [The WAL goes past the page cache](direct-wal.md): whole blocks into filled files, and a simulated disk that tears them.
- [Links](links.md): suspect early, close late, relay around a cut, and stripe large messages.
  **Partly replaced:** its own timeouts, by [one failure detector](node-parts.md).
- [Congestion control](links-congestion.md): Reno, after BBR spoiled the p99 and CUBIC the heals.
- [Paced copies](paced-copies.md): a return takes only what the line has to spare, in order of need.
  **Partly replaced:** its window, by [one that follows the rate](copies-follow-the-rate.md).
- [Packet loss](links-loss.md): a lossy link is braided over many connections, each with one write in flight.
- [The links stay on TCP](links-on-quic.md): a trial on QUIC, which lost on lossy lines; copies that take only spare room; and a narrow line that widens again.
- [Starts with a large snapshot](large-starts.md): lanes dialled while it is encoded, and decoding beside the meeting.
  **Partly replaced:** snapshots that held the texts, by [chunks](chunks.md).
- [Late returns](late-returns.md): lanes and trunks that outlived a slow spell, and restarts that each lengthened the next.
- [Probes](node-probes.md): one for all the shards that two nodes share.
- [The seal](seal.md): memory that outlives the process proves that a disk is current, so a crash needs only one other site.
- [Recovery without an operator](recovery-without-an-operator.md): retire a dead node at once and a silent site after 15 s; the waits that the model shows to be needed.
- [Through another site](through-another-site.md): pass requests on while a shard has no host, and change back behind a barrier in time.
- [Warming in turns](warming-in-turns.md): a shard that has moved loads a few texts at a time, and its history yields to edits.
  **Partly replaced:** its yielding, by [one budget](one-budget.md).
- [Half alive](half-alive.md): grade a site or a node by its work, so that a crash loop, a narrow link or a limp is no worse than death.
- [Placement](node-placement.md): claims in a gossiped table, with the other sites as witnesses.
- [Recovery](node-recovery.md): why node groups were late after a fault, and the crowd of clients at a starting node.
  **Partly replaced:** its wait of 1.8 s, which [a later trace](node-recovery-traced.md) took out.
- [Late recoveries, traced](node-recovery-traced.md): a move at the wrong moment, a checker that delayed its own links, and a cure that made the crowd.
- [Splits and slack](node-splits-and-slack.md): a split inside a site aged answers, not replicas; and what brings a healthy site nearest to stale.
- [Watchers](node-watchers.md): each is a place in one shared backlog, with no queue of its own.
- [Scale](scale.md): the Firm load on many nodes, and spreading shards by load.
- [The tail at sixteen](scale-tail.md): watchers' packets, checkpoints all at once, and who takes a dead node's hot shard.
- [Peak's tail and its CPU](peak-tail.md): rarer collections, what did not help, and how far an edit is from its roofline.
- [A backup that says it is current restores](backups-that-restore.md): nothing is overwritten, and a restore takes one history.
- [Every returning site passes its requests on](passing-on.md), and keeps the newest words for a second cut.
- [A copy's window follows the best recent rate](copies-follow-the-rate.md), since a line's delay wanders.
- [One budget for all work that can wait](one-budget.md), steered by the run queue.

## What clients meet

- [Search across documents, and what needs me](search-across-documents.md): postings in a Pebble of their own, in the order of names, with every hit read from its text; why not bleve.
- [Events](events.md): positions in the records and one encrypted cursor, in the place of a log of events; a miss that only real processes showed.
- [Silent nodes](silent-nodes.md): a client leaves one only for a node that has just proved quicker.
- [An edit's way through HTTP](api-edit-path.md): a strict parser, and bounded memory for slow clients.
  **Partly replaced:** its fixed memory for bodies, by [a share of the budget](containment.md).
- [Agents' tools](api-agents-tools.md): searches used to share the next copy of the text; a replace must name its base.
  **Partly replaced:** the shared copy, by [searching in place](search-in-place.md).
- [The Day load, and searching the text where it lies](search-in-place.md): a filter for each leaf, built by readers, that also holds at old versions.
- [Sieves](sieves.md): a block's filters side by side; a third off a search in the benchmark, and little off a node.
  **Removed:** [they did not pay](what-did-not-pay.md).
- [Quotes, spaces and line ends that look alike](alike-forms.md): searching and quoting across their forms, and a replacement that keeps them.
- [Hidden documents](api-hidden-documents.md): named versions and revocations are ordinary documents.
  **Partly replaced:** revocations as a document, by [a set at every node](revocations.md); the zip as the way to upgrade, by [full backups](backups.md).
- [Walls and shares](walls.md): rules that never change, in the revocations' list, and why someone behind a wall is refused whatever is about all documents.
- [One function for rights](one-function-for-rights.md): every route, list and replica asks the same decision.
- [Matters](matters.md): settings in the policy list, why a change replaces by tag and depth, and 100,000 of them in a node.
- [Caps](caps.md): allowances in memory, one granter, and a logged promise in place of logged grants.
- [Bills](bills.md): a call keeps the rates of its time, and when a month is final.
- [The details of a charge](charge-details.md): a time, a matter and four counts in the op that makes it.
- [Single sign-on](sign-on.md): no state at the nodes, one ID for each login, and a key that cannot make an administrator.
- [The audit log](audit-log.md): a stream for each process, and what a flood of refusals costs.
- [Revocations](revocations.md): they left the shards, where a client could stall them, for a set that every node keeps. Also DNS rebinding, and metrics for strangers.
- [Hostile readers](api-hostile-readers.md): bounds on redlines, outlines and bodies, turns shared among callers, and an index of named versions.
- [Security](security.md): credentials that a cut-off site can check, and no signing key on any node.
- [The editor's sync core](editor-sync.md): one edit on its way at a time, with no single authority.
  **Partly replaced:** its comparing of texts, by [the cluster's own account](editor-identity.md).
- [The editor deletes only what its user saw](editor-identity.md): the cluster says which character is which, and no texts are compared.
- [The editor's speed](editor-speed.md): opening 3 MB, and typing in it under Peak.
  **Partly replaced:** CodeMirror, by [ProseMirror](editor-prosemirror.md).
- [The editor states its result](editor-sheets.md): it holds the sheet around the screen, and words and structure travel in one request.
- [Typing over words that a colleague has changed](typing-over-a-rival.md): a deletion on the older base makes it a conflict at every site.
- [The editor on ProseMirror](editor-prosemirror.md): the flat text stays the state, gaps stand for what is not drawn, and a clause of 70,000 characters.
- [Tentative settings](tentative-settings.md): a change that was never answered gives way.
- [How the page sends a change](sending-changes.md): one mechanism for all but typing.

## Speed

- [Quicker redlines](quicker-redlines.md): the same search and the same changes, in two thirds of the time.
- [A load that can be believed](bench-load.md): open loop, with a record of every edit.
- [Work that grew with the documents](grows-with-changes.md): checkpoints, erasures and the sweep now grow with the changes.
- [Placing shards by their work](placing-by-work.md): why the first node filled first, a band of a tenth, and a handicap for slow machines.
- [A busy or slow cluster comes to rest](settling.md): moves in rounds that grow rarer, and limits that stretch while all are slow.
- [One writer for the watchers](one-writer.md): the feed writes for those who keep up, below TLS and without waiting; a pause of 4 ms.
- [A busy node's feeds go in rounds](rounds.md): one goroutine for 256 small feeds, where each woke three times for an event.
- [Overload with retries](overload-with-retries.md): refusals took the cores, and a flood passed for a stall.
- [Send while syncing](speed-parallel-send.md): the two disks work in parallel.
- [The beat](speed-beat.md): what no acknowledgement waits for is gathered for a few ms.
- [Showing an edit after one trip](one-trip.md): rival copies of an ID are ordered by stamps; a shorter beat and pause.
- [Peak](speed-peak.md): a hush for Go's monitor thread, an alarm when the nearest witness is late, and watchers written in rounds. Half a core is still missed.
  **Partly replaced:** the shared writer for watchers, which [no longer paid](../measurements/speed-hacks.md).
- [Many edits in one request](batches.md): the same checks for each edit, no credits, and clients that pool only when edits crowd.
- [Watching a range](range-watches.md): offsets that move, one index for each batch, and gzip made of shared pieces.
- [One loop for each node](node-loop.md): less CPU on many documents, a longer wait on a very busy node, and why it has no tick.
- [As few threads as the load needs](as-few-threads.md): cycles overlap, a shard belongs to no thread, and a worker joins only when one waits.
- [The loop at Peak, steps in parallel, and Day's tail](node-loop-parallel.md): a pool that kept nothing, four cores for a loop that is behind (removed), and why reservations wait for a view change.
  **Partly replaced:** reservations that wait for a view change, by [ones that go through it](hot-day-and-pastes.md).
- [Shards that sleep](sleeping-shards.md): an answer that brings no news needs no step. Idle is below 0.1's, and still misses its target.
- [Hot's collapse, Day's wait and pastes](hot-day-and-pastes.md): longer merge jobs, input before timers, reservations through a view change, and what conflicts then cost.
- [Fan-out](speed-fan-out.md): 10 ms between a watcher's batches.
- [The express lane](speed-express.md): a loop of our own beside `net/http`, for runs of edits.
- [One hot document](speed-hot.md): short turns, huge pages (since removed), and the one goroutine that was the ceiling.
  **Partly replaced:** merging on one goroutine, by [several cores](speed-lanes.md).
- [Merging one document on several cores](speed-lanes.md): scouts and lanes; huge pages lose again; Hot holds for a minute, and then collapses.
- [A 16 MiB paste](speed-paste.md): its patches go ahead of its entry, a long copy stops the collector, and 500,000 patches rebuild the tree once.
  **Partly replaced:** stubs in the log, by [payloads that are chunks](chunks.md).
- [Overload](speed-overload.md): shed on the backlog of unapplied entries, and ration heavy edits.
- [Admission](admission.md): windows that follow the measured wait, and the lightest writer goes first. **Taken back,** for [windows that follow the rate](../bugs/0.3.1/K27.md).
  **Partly replaced:** the ration of heavy edits, by [merging in jobs](documents-apart.md).
- [The collapse at Hot](hot-collapse.md): a client port that filled up, a sweep that tipped the balance, and retries that made each edit dearer.
- [A flood is slowed](flood-rate-limit.md): a rate limit from the memory that the last two minutes need, in place of a stall.
- [A busy loop works in rounds](loop-rounds.md): less CPU, for a longer median.
- [What requests and watchers cost](cost-of-the-edge.md), and why they are no cheaper.
- [What did not pay](what-did-not-pay.md): the index's lanes and the sieves are gone, and shelved excerpts stay.

## How we know

- [A node in parts](node-parts.md): one failure detector, and node groups under the simulator.
- [Operations, and one way to them](operations-table.md): operations leave the node, and one dispatcher applies the rules that each handler had to remember.
- [The simulator](simulator.md): seeds, scenarios and mutants, and the bugs that they found.
- [Mutants](mutants.md): how all of them came to run in one program, and what the first whole run found.
- [The independent check](independent-check.md): a judge that sees only what clients see.
- [Tests that starved each other](race-detector.md): the race detector, page faults and 32 cores.
- [Containment](containment.md): one budget for memory, a reserve on the disk, and attacks on real processes.
- [New faults for the check](extended-faults.md): double faults, two clocks, revocation and holds, without changing old seeds.
- [A starved node starved itself further](starved-nodes.md): a check that collapsed on a slow machine, and a collector that was paced by the wrong signal.
- [How long the tests take](test-time.md): the race detector only where goroutines meet, and a flake that was a sign-in which never closed.
  **Partly replaced:** its stages, by [one queue](test-queue.md).
- [One queue for the tests](test-queue.md): longest first, with quiet cores only for the tests that judge time, and a verdict wanted from every test.
- [Twins of the timed tests](twins.md): each test that judges real time has one on virtual time or counted work, or a reason.
- [The page's imports](web-imports.md): they run one way, and a test keeps them so.
- [A guard for speed](speed-guard.md): counts of allocations and of statements for each edit, in place of a clock.
- [Generated files](generated-clients.md): what is derived and written once on merging, and one generator for three clients.
- [The list of documents](list-index.md): volumes of sorted lines, with exact lists for a search of names.
- [Behind a proxy](proxies.md): what real nginx broke, and why the page chooses between public and private addresses.
- [Trying security in one command](dev-secure.md): secure nodes behind plain proxies on loopback.
- [Latency by route, and a dashboard](route-metrics.md): what is timed, and who may see it.
- [Speed work that is held back](held-back.md): admission, the index of titles and a shorter tail wait for the last wrong answers.
- [Peak on a real contract](real-contract-load.md): its file, its mix and its reviewers.

## Built, and not in the product

- [Several loops in a node](several-loops.md): quicker for many documents, and dearer for Day. Its two patches stand beside it.
- [Cold documents](cold-documents.md): an index of names, titles and times, and the sweep that stopped every site.
