# Agents' tools that do not slow the main job, and apply once

Status: partly replaced: the shared copy, by [searching in place](search-in-place.md).

**Problem.** An agent cannot afford to read 3 MB, so the node must search it for them: 400 agents, on a text that changes 2,000 times a second.

## Search and outline: share the next copy

This was version 0.1's design. The third option below has since [replaced it](search-in-place.md).

Folding case and finding headings in 3 MB takes 13 ms; a search in the result takes 0.12 ms (`go test ./internal/formats/clause -bench .`). So the cost is the copy, and at Peak no copy is ever current.

1. *Copy whenever the text has changed.* Simple, and as fresh as a read.
2. *Keep a copy for half a second.* Our first plan. But an agent would not see its own edit, which breaks promise 3, and `after=V` would bring back the first option's cost.
3. *Index within the text's own structure.* Not tried: every edit would pay for it.
4. *Wait for the next copy.* A request takes the last copy if that is still the newest version. If not, it joins a copy that has not yet begun, and a document's
   copies are paced to 12 MB/s: four a second for the contract, and no wait worth the name for a small document. Every answer keeps a plain read's promises.

We chose the fourth. Peak, with 200 searches and outlines a second at Varnholm only, on a very busy shared machine (load average 50 to 150 on 32 cores). The first option is the same code
with `copyRate` unbounded. Compare Varnholm with Kestrel Bay within a run; the latencies mean little between runs.

| | Varnholm's cores (Kestrel Bay's) | its resident MB | its ack p99 above the floor, ms (Kestrel Bay's) | search p50 / p99, ms |
| --- | --- | --- | --- | --- |
| no searches, 2 runs | 1.04 (1.06), 0.82 (0.83) | 107, 89 | 19 (18), 38 (39) | |
| copy whenever changed, 2 runs | 3.18 (0.73), 2.85 (0.63) | 450, 557 | 78 (77), 170 (152) | 40 / 188, 889 / 1,304 |
| wait for the next copy, 3 runs | 1.18 (0.95), 1.11 (0.86), 1.08 (0.90) | 164, 160, 143 | 30 (28), 37 (44), 25 (23) | 147 / 286, 152 / 291, 145 / 275 |

So searching costs a quarter of a core instead of more than two, and an agent waits 150 ms, beside a model call of seconds. It also costs 55-80 MB resident while it lasts. A difference of a few milliseconds in
acknowledgements could not be seen on that machine. A search `at=` an old version, a quotation with no range, and a redline get no shared copy; they take turns on a quarter of the cores.

## Replace by quotation: `base` is required

If the quotation were looked for in the newest text, a retry would be a different request: its old words gone (`no_match`, although it was applied and charged), or
found at another offset (`id_reused`). Looking the ID up first mends that at one site. It does not mend copies that race at two sites, which are then different contents under one ID, and the
contract lets both be kept if a site is lost. With `base`, the request is the same edit everywhere and for ever, and the replicas' own rule applies it once. An agent has a version anyway, from its search.

When the base has grown too old to read, the handler asks about the ID with an edit that lies beyond any text, and so can only be refused. The contents cannot be compared then, so a known ID is `duplicate`.

Over MCP a model cannot be trusted to count IDs, or to keep one when it repeats a call. So the ID is a hash of the base and the words. **Limit:** such an ID is remembered for at least 24 hours, not for ever.
The npm client found a clause in 3 MB, read it, reserved, was refused twice on purpose, and rewrote it at two sites, for one charge and **2,420 bytes** of answers in all (2,431 over `/mcp`), not counting the list of tools.
`/mcp` runs the same tools as stdio does, through the Go client and the node's own handler in the process, so there is no second place where rights are checked.

## The redline: a library that could not be stopped

We compare lines, then words within the lines that differ. The first version (2266e34) used `sergi/go-diff`, which has a timeout. But it looks for one text within the other by a quadratic
search that does not check it: 200,000 newlines against 100,000 took **18.6 s under a limit of 0.1 s**, so any editor could have pinned a core. `znkr.io/diff` was not available to us.
ece84ef replaced it with our own Myers, which a fuzzer holds to the textbook's shortest script.

| 3 MB, with words replaced (`go test ./internal/formats/redline -bench .`) | `go-diff` | ours |
| --- | --- | --- |
| 100 | 13 ms | 13 ms |
| 3,000 | 187 ms | 172 ms |
| 30,000 | 426 ms | 335 ms |
| the newlines, limit 100 ms | 18,600 ms | 100 ms |

After 1.5 s the rest is reported in larger pieces, which are still exact.
