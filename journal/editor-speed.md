# Keeping the editor smooth under Peak

**Target:** with the 3 MB contract under Peak, open in under 1 s, and paint a keystroke within 50 ms at p99.

`make bench-editor` runs three real nodes, `quillmesh bench peak`, 150 moving cursors and headless Chromium without a GPU. It types 12 keys a second, open loop, **in Peak's hottest clause**,
which gets about a ninth of all edits and grows past 10,000 characters. A keystroke is timed from its event's time stamp until the main thread has painted its frame; the display's own delay is not included.
It counts the edits that really flow, and at the end compares the editor's text with the cluster's.

## Result

Two runs at 598bc20, at 1,989 to 2,020 edits/s, on a shared 32-core machine with a load average of 26 to 50.

| | times a run | median | p99 | worst |
| --- | --- | --- | --- | --- |
| open, with nothing cached | 10 | 379, 339 ms | | 464, 398 ms |
| keystroke to paint | 600 | 14.6, 14.3 ms | **40.9, 34.6 ms** | 157, 67 ms |
| with authors shown | 600 | 15.6, 15.6 ms | 50.2, 49.1 ms | 76, 103 ms |
| as its site is killed | 600 | 14.7, 14.0 ms | 48.5, 53.7 ms | 152, 159 ms |

The target is met in the plain case. The other two sit on the line, and each missed it once.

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
| the native caret; only nearby cursors placed (598bc20) | 14 ms | 35-41 ms | 26-50 |

- **Others' changes wait for a lull** (`lull.ts`). A key pressed while they are being drawn has to wait, and the next key is least likely just after the last. So while someone types, they see others' edits up to 250 ms late; otherwise up to 50 ms.
- **Authorship is asked for only when the text on screen changes.** Asking at each new version would have had 150 editors make 300 requests a second about text that had not changed.
- **A cursor's version is usually unknown here.** Each site applies concurrent edits in its own order, so under load this stream never passes through another site's versions, and an offset cannot be carried forward. For cursors near the screen
  the editor reads 96 characters around the offset at that version, and finds them in its own text.

## What remains

The difference after a failover runs on the main thread. It takes 0.1 to 0.25 s after a short gap, and 2 s after 20,000 scattered rewrites (editor-sync.md). Keys pressed meanwhile are queued, not lost. A worker would hide it.
