# shared-credential: Peak collapsed on the real contract when all writers had one credential

Status: narrowed. Our own first benchmark of the real contract found it, with `--secure`.

**How it showed.** Once bases were a minute old, 2,000 edits/s fell to about 100, with "this client's edits have had more than their share of the node's time". Without security the same load held.

**The cause.** The load sent all 550 writers' edits under one credential, which may have a quarter of a core. Planning a numbered contract's edits at Peak took about that. A third of it was the count of all paragraphs for each typed reference.

**What was tried,** in this order. Each row is three runs on a quiet machine, with all the changes above it.

| change | runs that held |
| --- | --- |
| The first merge of the net for moves, whose check of an author's own races took 12% of a node | 0 |
| That check reads one register; line ends are found in place; an edit that has been planned is not refused for its payer's debt | 0 |
| Long plans and comparisons of races count against a quarter of all the cores (`ChargeAside`) | 2. The third run's host was starved. |

We guessed that refusing edits after their plans were charged was what kept the credential in debt. That waste was real, but mending it did not end the collapse. **Why the rate falls so far, and not to what a quarter of a core can plan, is not traced.** The leads are that retries have ever older bases, and that a whole crowd is admitted whenever the debt dips.

The lab now gives each writer a credential, as a firm does. `--one-credential` keeps the load that showed this. No test shows the fix but that benchmark.

**What it cost.** One credential may now keep a quarter of the cores busy with long plans, where it had a quarter of one.
