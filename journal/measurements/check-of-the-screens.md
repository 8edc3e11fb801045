# A check of presses, printing, shutting out and replies in the page

Status: a record of one build.

An independent check, in Chromium against three real nodes, on a crowded machine.

## What broke

| find | cause | state |
| --- | --- | --- |
| A hidden text box's words were in the printout, the clean export and a turn. | See [hidden shapes](../bugs/0.4/hidden-shapes.md). | Fixed. |
| Take 4 s over the warning about conflicts, and the paper has no headers or pictures. | The question blocks the page, so the stream seemed silent, and no more requests were made. | Fixed. Silence is judged once, and everything is fetched before the question. |
| Ctrl-P just after the node froze held the tab, or refused a long document. | A blocking request has no time limit. | Fixed: the command first finds a node that answers. That took 4 s, and 15 s where no site answered. The browser's own command cannot wait for that: print-waits-1. |
| A driver that pressed Next and Accept lost 2 clicks of 80, on buttons that were not dim. | A scroll moved buttons into guarded places without dimming them. | Fixed. |
| On the busy contract it still lost 3 of 130. | A button's centre was at 636.6 px, the click counted as 636, and the guarded place ended at 636.25. One of the three was traced. | Fixed. With both fixes, it lost 0 of 100 on the quiet document, and none in 90 steps on the busy one. |
| **Record and download** looked ready while it waited for the tick box. | No style for a disabled button. | Fixed. |
| Four clicks on **Replace**, 380 ms apart, replaced two matches. | They count as one long double click. | Open: quick-replace-1. |
| An open list keeps its titles after a revocation. | It asks nothing more. | [Fixed](../bugs/0.4/list-after-revocation-1.md). |

We thought of dropping a press only where the button had been dim. That would let through a press at the edge of a card that has slid halfway, so we looked for the cause instead.
A guess that a space typed just after a dialog would be dropped was wrong.

## What held

- **Presses.** 20 of 20 cards by F8, Tab and Enter. Six dialogs saved as soon as they opened. Double clicks, 40 to 450 ms apart, acted once on Reject, Counter, Comment, Replace all and a table's menu.
- **Typing** on the 3 MB contract with 20 agents, in the main thread's CPU time for a key, three runs of 92 keys: 15.9, 16.1 and 16.9 ms in 0.3.1, and 17.9, 15.5 and 15.8 ms now.
- **Shutting out.** Nothing of the text was in the page or its PDF after expiry, a share lost while offline, in a second tab, after Back, after signing out and Back, after an offline reload, or with a printout already drawn. Unsaved typing came back after expiry and after a new share, and half a reply did after expiry.
- **Printing.** A conflict at the far end was marked, on 17 pages and on the 3 MB contract, which is drawn in under 6 s by either command. Offline, a long document gives one page that says so.
- **`/printout`** had nothing that the clean export lacked. The file had hidden runs, styles and equations, pending insertions, field codes, switched-off headers, a switched-off watermark and a comment.
- **Replies.** In 45 races of a resolution and two replies at three sites, every site ended with the thread open. A retry of that resolution closed none. A retry of a reply, at each site, reopened none that had since been resolved. A resolved thread with three replies stayed resolved through an export and an import.
- **The cluster page** said "Waiting for Varnholm" at both sites, after two cuts and one mended link.
- **Negotiation**, on a real contract. Our own turn's file got a question, and after insisting, the tick box. The Counter box showed the very sentence that resulted, with emoji, and with edits above it before and while it was open. Decided cards were still gone after 11 s.

## Not tried

Firefox, touch, single sign-on, a cluster with nodes of 0.3.1, and the PDF of the 3 MB contract. Walls, repeated shares and the long row were checked only by their own tests.
