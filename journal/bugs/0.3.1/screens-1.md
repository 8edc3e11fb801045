# screens-1: typing in pending words changed the agreed ones

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** A click in the other side's new paragraph, five Backspaces and "once" turned our "permitted by law." into "permitted byonce". A comment on their words landed on ours.

**Cause.** Suggested words are drawn as widgets. A click in one left the cursor at the nearest place in the text, and every key acted there.

**Fix.** `view/overlay.ts` knows the words that are drawn and are no part of the text: suggested ones, and a reference's new number. After a press in them the page shows no cursor, and refuses every key, paste, composition, comment and command with a notice, until the person goes elsewhere. Backspace and Delete do not reach across them, and nothing can be dropped in them. A second tester found that a drag from their very edge was taken for a click beside them, and that the refusal outlived their acceptance. Both are mended.

**Cost.** Pending words still cannot be edited or commented on in place. The notice points to their card.

**Tests.** `web/browser/pending.test.ts`.
