# composing-1: an input method deleted letters that nobody had selected

Status: fixed, by a law. The first sighting was reproduced in part.

**How we knew.** [One starved run](late-keys.md#seen-once-and-not-explained) deleted four letters of an accepted suggestion, and kept the input method's first "k" before the finished words.

**Cause.** The editor read the paragraph back from the page after each step of a composition, and sent whatever differed. It also took any selection at a composition's start for the person's. Both trust the browser to know which letters it is composing, and it often does not.
If a suggestion is drawn at the cursor, as after deleting a selection that has one, drawing the first letter can move that letter or the suggestion. Chromium then loses the composition, with no `compositionend`, and starts another at its next step. In one trace its cursor had also gone to the wrong side of a letter.

## What was reproduced

| on the old code | result |
| --- | --- |
| Seeded work, with suggestions and edits at every stage | The stray "k" in 8 of 8 seeds, within 9 rounds each. No letter was lost, in those or in about 180 more rounds that looked only for a loss. |
| An edit arrives while the composing tab is hidden | Two of the colleague's four letters were deleted. The text had changed and the page had not, so positions were wrong. |
| The test makes the browser lose the composition, and select four letters beside it | They were deleted, and "k" stayed before the finished words: the first sighting exactly. |
| The test drops four letters from the page during a composition | They were deleted. |

So we have the broken composition as it happens by itself, and the loss only with help. We did not see Chromium select those letters unaided.

## The law

What an input method does deletes only what it has written itself, or the words at the cursor that it named at its start, to convert them again. The selection is deleted first, as by any key, which spares what others have put there.

`web/src/view/composition.ts` keeps the ranges that are the composition's own, through every change to the text. A change that is read from the page is made only if it lies within them. Otherwise the composition is **held**: the page is no longer read, and at the end its own letters are replaced by the words that the input method's events gave. Suggest mode held compositions before, and now uses the same way.

| other way to an unchosen deletion, found by reading | now |
| --- | --- |
| A second start, or plain insertion, after a composition was broken off | It goes on with the same composition, so "k" goes too. |
| The selection moves during a composition | It is ignored until a key or the mouse is pressed. |
| The text changes and cannot be drawn | The composition is held. |
| ProseMirror takes a deletion in the page for a Backspace, just after the end | That key is ignored. |
| ProseMirror stores marks at a deletion, and so ends a composition that goes on | None are stored. |
| The page changes outside any composition | It may delete what is selected, or what `beforeinput` named. Otherwise it is drawn again, with a notice. |

| option | verdict |
| --- | --- |
| Hold every composition | Simplest. But a long one would be unsaved and unseen by others until it ends. |
| Cut the page's deletion down to the own letters, and go on reading | The page and the text then differ, so later positions are wrong. |
| Keep the decorations still during a composition, so that it is not broken off | Built, and dropped: 7 second starts in 42 rounds, against 8. |
| **Admit a lawful change, and otherwise hold** | Chosen. |

**What it costs.** A composition that is broken off shows its first letter twice until it is finished. A held one is not saved until then. An extension that rewrites unselected words in the page, with no input event, is undone.

## Tests

`web/test/composition.test.ts` holds the law against any reported change, on 5,000 seeds. `web/browser/composing-law.test.ts` stages the cases, and `compose-random.test.ts` is the seeded work. Only Chromium lets a test compose, so Safari, Firefox and phones are untried. Converting again is staged with events that the test makes.

A first draft of the seeded test reported a loss on the new code. It had listed only open suggestions, and so missed one whose acceptance was refused as outdated.
