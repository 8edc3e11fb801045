# An independent review: the contract from outside, and the trust boundaries

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

By a reviewer who wrote none of the system. Figures are single runs on a shared machine, at load averages of 30 to 150.

## The contract, sentence by sentence

The first probes were written from the contract alone, in another language, with proxies of their own: one for each direction of each pair,
which refused, reset, held or dropped, with no delay or 120 ms. They covered odd names; 1 to 3 nodes a site; limits from 0 to 10^15; days of 0.5 to 3 s;
clocks 90 s out both ways; SIGTERM, kill -9 and SIGSTOP; wiped disks, and disks copied while running; the error rows but 410; the queries in
combination; and 16 framings of a request. `internal/check/conformance` keeps the part that no test of real processes covered.

**One answer differed from the text.** An edit sent to all three sites at once, over 120 ms links, was called a `duplicate` by all three, in 4 of 6 races.
Each site applied another's copy before its own was committed. It was applied and charged once, but a client that counts its new edits would have missed it.
We could have said `false` wherever the ID was new on arrival, which gives three. Instead the copy that *pays* says `false`: at least one always does, and in an even race just one.
Three scenarios' transcripts had recorded the old answer, and changed by a line each.

A bare date is now taken for `day`. These were left, since the contract allows them:

- `from` beyond `to`, a negative offset, and `tokens` over 2^53 - 1 get 400.
- Racing creations of a document may all get 200, and none 201.
- While a dead node's shards move, its site answers 503 at once for them, rather than holding the request.
- A node refuses to start with another `--pool-limit` than its disk's.
- A site whose links take 1.5 s each way says `cut_off`.

One run showed a read of 8 s and no convergence in 10. The nodes' logs had links failing that were never cut, all through the probe's one proxy process,
so we put it down to that. Four more such cuts, beside a stall detector, each converged in 1.4 to 2.1 s.

## Attacks on a secure cluster

| attack | before | after |
| --- | --- | --- |
| a stranger opens 6,000 idle connections (file limit 4,096) | every descriptor taken: **the replica failed** on opening a file, clients were locked out, 3,949 log lines | 1,173 descriptors, clients served, 17 lines in the whole log |
| a stranger opens 240 HTTP/2 streams of `/openapi.json` on each of 4 connections, and reads none | **+196 MB**, with no bound | +0.2 MB |
| the same for `/metrics`, 60 streams on each of 200 connections | not tried | +231 MB at the peak, bounded by the lobby |
| a reader asks for 3 MB 240 times on one connection, and reads none | +655 MB resident, all held | +375 MB resident, mostly garbage: 105 MB live in the whole node |
| a revoked administrator sends `override` to a node that cannot read the list | accepted (a test showed it), and it can lose edits | 403, unless the credential is under 15 minutes old |
| a stolen node's keys | good for two years | `init --revoke`; refused in both directions |

**Strangers.** A plain cap on connections would protect the disk but hand the port to whoever fills it. So, as on the peer port, the longest idle stranger
is closed (`api/lobby.go`), and a cap behind that keeps descriptors for the node itself. Requests take places too, since one HTTP/2 connection holds 250.

**Unread answers** count against the credential, not the node: a shared budget would let one reader refuse everybody's large reads.
The text is rendered before it is counted, which is where the garbage comes from.

**Override.** It must work on a node that cannot read the revocations, because that is when it is needed. A copy of the list beside the store
would be missing on the very disks concerned, the blank ones. A new credential proves the signing key, and needs no state.

**Revoking a node** by restarting the other two first left the second waiting for the revoked site. Hence the order in `docs/security.md`.

**Held:** `alg: none`, swapped and respelt tokens; `~` documents by name, escape, list, version name, redline and MCP; paths with `..`; a reader's
calls on other documents, the ledger, the disk and pprof; foreign origins and host names; conflicting lengths; noise on the peer port; keys' and
stores' file modes; an edit of 1.8 million empty patches (0.9 s). **Read, not attacked:** the editor's content policy and storage (no browser was used),
the unpacking of backups, the express lane's parser after a connection's first request, and `dev`'s control port.

What is left is under Limits in `docs/security.md`.

## Afterwards: the lobby was too small

The figures above are for a lobby of 2,048 places. The first Hot run with security on, on separate machines, opened about 3,000 connections to each node at once,
and the lobby closed honest clients in mid-handshake. A site's failure would do the same. It now has 8,192 places, so the worst flood can hold up to four times as much (not measured again).

## A second review: the files, and what changed before the release

By another reviewer who wrote none of it. Each fix has a test that failed before it.

| found | what could happen | now |
| --- | --- | --- |
| A store that had lost its manifest's marker, an empty file, was taken for new | Pebble deleted its tables and replayed its WAL: neither an old disk nor an empty one, and not set aside | damaged, and set aside |
| Any `.tar.zst` with a file under `db/` or `files/` restored, as an empty store; a malformed key made `disk restore` panic | an operator believes in a backup that holds nothing | refused |
| The door wraps a connection's address, and the windows of handshakes asked for its type | every client shared one window, which any stranger could hold | one for each address; the windows were later taken out, for starving dials |
| A copy of a braid's piece, over 4,096 pieces late, could let another piece pass for a whole batch | bytes from the middle of a client's text were parsed as a peer's messages | dropped |
| A snapshot's image, decoded ahead, was kept even if the document was loaded already (seed 700523 at 77b58fc) | after an eviction it passed for the text, without the edits since; in the seed the replica stopped as damaged | not kept |
| A pair met to settle one clash without a site whose shard had just moved, and its promises held a second (seed 706328 at 9ae5b89) | two contents kept under one ID, with no site lost | every member is waited for (`bug-second-clash`) |

The last two were found by running 20,000 new seeds, after reading had passed that code. The third and fourth came of parts that were each right alone, and tested alone.

**Attacked.** Each file of a closed store was removed, emptied and filled with noise in turn. Archives held `..`, an absolute path, a link and no database; none wrote outside its directory.
A store's directory is 0700 and a saved copy 0600; the files inside a store follow the umask.

**Read, not attacked.** The door, the lobby's grace, paced refusals, strands, the sweep of large values during a backup, the setting aside of a store, and the restore of a zip.
In the protocol: branches, `Epoch.Disks`, ballots that are the same whoever calls, logging through a clash, and the sum of the pool. Nothing else there breaks a promise within the stated limits.
Beyond them, a story showed that an old disk beside an empty one had come to meet in one more case, and lose an edit. It waits for an override again (`old-disk-beside-an-empty-one`).

**Left.** A newest WAL that is missing or emptied looks like an old copy of the disk, which the protocol allows for. An older one that is missing before its flush would leave a hole that the store does not look for.
Nothing bounds what an archive unpacks to, and stores that were set aside are never deleted. A store does not say which build wrote it. (The third review took these up.)

**Not covered.** The editor, MCP, credentials and the express lane, beyond the first review; any flood of a running node; Pebble's own parsers on a forged archive.

**The checks.** Once a node took a torn sum of the pool again, or bounded it, the checker's rule that no answer is over the limit could no longer fire. It now reports the stale answers that would hide one.
The simulator's oracle had let a wrong 410 pass for `after`, or for any version outside the window, and the checker had taken a site with a slow disk for retired. Both are stricter now.
One rule is looser, because its promise was narrowed after a finding: two versions may share a name if a site is lost in their race.

## A third review: the editor, MCP, credentials and the store

By a reviewer who wrote none of it, against three secure nodes on loopback with a 3 MB text. Figures are one node's peak resident memory, from 55 MB or so, in single runs on a shared machine.
Every attack below needs only a reader's credential for one document.

| attack | before | after |
| --- | --- | --- |
| one MCP request, a batch of 20,000 `tools/list` | **1.1 GB**, and 15 s | 400 |
| then one of 100 large searches | **2.7 GB**; the node's links went down | 400 |
| 100 MCP messages of 1 MB, each an array of `{}`, never read | **3.7 GB** | 234 MB |
| 250 MCP searches for 1,000 matches with 1,000 characters of context, never read | 1.9 GB | 155 MB |
| the same over HTTP, at an old version | 1.4 GB | 256 MB |
| 200 cursors at an unknown version | 200 requests from each open editor, against its owner's rate | 4 at a time |
| MCP's `subscriptions/listen` | a stream with no end, which nothing closed on a revocation; it carried no data | answered at once |

The first five have one cause. A credential's bounds count requests and unread text, and the MCP library and the search were outside both.
Now batches are refused, a tool's answer is short, and messages and matches are counted. The bound is per credential, so ten stolen ones hold ten times as much.

**Found by reading.** A tool runs on a goroutine of its own, where a panic in any handler would have ended the node (we found no such panic). A node took a longer list of revocations for a newer one,
so after an override had shortened it, `revoke` could answer 200 and not take hold at a node that had kept running. Reading the document `.` over MCP gave an empty text, by a redirect, where it now gives 400. Each has a test.

**Held.** Markup in a text, a heading and a cursor's ID, in Chromium; offsets of 2^53; events smuggled in a cursor; another's cursor, ID, name or reservation; another document's version in five places;
a scoped administrator on six routes; foreign and `null` origins on `/mcp`; some 600 malformed MCP messages. A watch ended when its credential expired, and 0.9 s after a revocation at another site.

**A lost WAL file was not just an old disk.** Pebble replays the files that it finds, so the store opened with later commits and without earlier ones. A replica notices a missing record of its log, but nothing
checks its promise, its epoch's row or a document's checkpoint against the rest, so it could forget a promise or serve an old text under a new version. (That is from reading; the test shows the hole in the store.)
We could have parsed Pebble's manifest for the oldest file that it needs, but after a start that names a file which never existed, and a false alarm sets a good disk aside.
Instead the first commit after each new file carries a number, given out only when the one before is durable, so that a gap can only be a loss (`store/milestones.go`).
It misses a file that holds no number: one whose commits all began before it did, or while the last number was being synced. A lost *newest* file still looks like an old disk, and is one.

**Formats.** The hello's `link protocol` had been 1 since the first commit, through every change to the replicas' messages. A store said nothing, and one that could not be parsed was set aside as damaged.
Now `wire.Format` is in the hello, and in the name of an empty file that is read before Pebble touches anything. The build before it was refused, with a plain message, on its store and on its disk's copy, and its zip restored.
The number is raised by hand. A test starts a cluster on disks that are kept in the repository, and so notices most forgotten changes on disk (two tables renamed by hand each failed it, though one only after the sample was given a checkpoint). Nothing does so for messages.

**Archives.** A disk's copy is unpacked only while 256 MB would stay free. A limit on the ratio would refuse honest copies, since text can pack a thousandfold. A zip with a text of over 1 GB is refused.

**As a new user.** The README's commands ran word for word from a fresh clone. So did the guide's, from `init` through revoking, retiring, renewing, both restores and an override, but for the hosts, ports and paths:
the nodes ran as an unprivileged user with the guide's file modes, and without systemd, which this machine does not run. `systemd-analyze verify` accepts the unit; its sandbox has not been tried on a running node.
The guide had not said how to build for Linux elsewhere, where the editor is, or how to move to a build of another format.

**A stalled body now gets 503, not 400.** The check saw two sound edits refused as bad by nodes that had been paused between a request's header and its body. We could have looked for the node's own pause,
but a lossy link stalls an honest body too, and the node cannot know whose fault it is. The test of slow clients expects the new code; its limits and load are as before.

**Heirs, read as an adversary.** Reading found no way to lose an edit, and missed what the check then met: two contents under one ID, with only a drain for a fault. An heir may meet one site alone, so a move had become
a reason to leave out a member that was 0.4 s late, which might be the only one to know which copy of a clash it had witnessed (`bug-heir-leaves-out-the-arbiter`). Our first guess was to have the invited site refuse when it sees a clash.
That still failed 12 of 16 timings, since neither need have seen it. Now an heir waits for every member that it hears, as any site does in a clash. Beside a site that is really lost, its meeting comes up to a meeting's time later.
The story shows a way to that answer; that it is the way the check's run went is likely, and not traced.

**One check of the simulator was replaced.** Seed 500000010610 wanted an acknowledgement 84 ms after a total cut had healed: nothing had been logged, so the sites had converged at once, before any probe could come back.
No promise asks for that, and every other seed allowed up to 30 s there. Now each site must first hear another within 340 ms of the heal, which no seed had to before. 2,500 further seeds passed with it.

**Left.** The rule that a shunned arbiter still gets a meeting's time (`shuns`) has no test of its own: 6,000 runs of clashes beside a handover pass without it, given the change to `defaulters` that came with it.
An arbiter that is silent for about a second counts as lost, so both contents may then be kept.
