# Keeping the editor smooth under Peak

Status: partly replaced: CodeMirror, by [ProseMirror](editor-prosemirror.md).

**Target:** with the 3 MB contract under Peak, open in under 1 s, and paint a keystroke within 50 ms at p99.

`make bench-editor` runs three real nodes, `quillmesh bench peak`, 150 moving cursors and headless Chromium without a GPU. It types 12 keys a second, open loop, **in Peak's hottest clause**,
which gets about a ninth of all edits and grows past 10,000 characters. A keystroke is timed from its event's time stamp until the main thread has painted its frame; the display's own delay is not included.
It counts the edits that really flow, and at the end compares the editor's text with the cluster's.

## Result

**The target is met in most runs, and missed on a badly overloaded machine.** Every run was on a shared 32-core machine; we have none from a quiet one.

These are p99 of 600 keystrokes, in ms, before and after `5a224c6`. Each pair ran at the same time, so that both had the same noise. The medians were 15 to 19 ms, and the same for both.

| load average at the end | plain | with authors shown | as its site is killed | open, median |
| --- | --- | --- | --- | --- |
| 26 (500 keys, two phases) | 38 → **33** | 51 → **35** | | |
| 46 | 58 → **36** | 62 → **40** | 53 → **43** | 510 → 524 |
| 299 | 52 → **39** | 71 → 57 | 76 → 66 | 410 → 408 |
| 114 | 71 → 53 | 75 → 53 | 60 → 51 | 572 → 589 |

**There had been no regression.** Two runs at 598bc20 gave 41 and 35 ms plain, 50 and 49 with authors and 49 and 54 as the site was killed, and we called the target met. A later run gave 55, and 70 with authors.
The editor's bundle had not changed in between, and that same bundle gave 38 to 71 above. A p99 of 600 keys is the sixth slowest, and the early runs were the lucky end of a wide range.

The tail had a cause, though. A trace showed single tasks of 35 to 54 ms: a lull did all its waiting work at once (others' changes, cursors, the outline and the authors, about 10 ms each), and the next key waited for all of it.
Now each has a task of its own, and a key puts off the rest until it has been painted. That costs about 5% more of the main thread, which is busy half the time. The profile is otherwise flat.

## What we learned

We expected the cost to be 2,000 edits a second against 3 MB, and built for that: a rope of 4 KB chunks that counts code points (12 µs an edit in the core), one CodeMirror transaction for each batch, an outline that
rereads only the changed leaves of CodeMirror's text, and authorship for the screen only. That was not where the time went. The first run took **412 ms at the median**, and 12 s with authors shown.

The cost was one paragraph. Nearly every word of the hottest clause is an overlap, so it held about 800 spans with wavy underlines, and every keystroke and every batch laid out and painted it again.
More than half of the profile was the browser's own work, not script.

These figures come from a badly overloaded machine, two of them with the profiler on, and the benchmark grew harder on the way (uneven keys, then cursors). Only the first step is larger than that noise.

| step | median | p99 | load average |
| --- | --- | --- | --- |
| a span for each overlap, wavy underlines (aa9645e) | 412 ms | 2,456 ms | 87 |
| the same, in a run half as long | 139 ms | 488 ms | 94 |
| at most 80 marks, joining neighbours; a plain underline | 27 ms | 64 ms | 56 |
| others' changes drawn just after a keystroke's paint (550bc8e) | 29 ms | 87 ms | 178 |
| the native caret; only nearby cursors placed (598bc20) | 14 ms | 35-41 ms, and in later runs 38-71 | 26-50 |

- **Others' changes wait for a lull** (`lull.ts`). A key pressed while they are being drawn has to wait, and the next key is least likely just after the last. So while someone types, they see others' edits up to 250 ms late; otherwise up to 50 ms.
- **Authorship is asked for only when the text on screen changes.** Asking at each new version would have had 150 editors make 300 requests a second about text that had not changed.
- **A cursor's version is usually unknown here.** Each site applies concurrent edits in its own order, so under load this stream never passes through another site's versions, and an offset cannot be carried forward. For cursors near the screen
  the editor reads 96 characters around the offset at that version, and finds them in its own text.

## What remains

The difference after a failover runs on the main thread. It takes 0.1 to 0.25 s after a short gap, and 2 s after 20,000 scattered rewrites (editor-sync.md). Keys pressed meanwhile are queued, not lost. A worker would hide it.

The cluster page's pool chart starts when the page opens. Neither the ledger nor the pool keeps the time of a charge, so there is no day so far to draw; the chart does start from the day's totals.
