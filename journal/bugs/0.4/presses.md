# A control acted on something that the person had not seen (N2, N5)

Status: fixed.

The law: a control acts only on what the person sees.

## A decided card came back (N2)

A card that Next had found stayed on the board as `sought` until its list *changed*. If the list had it already, nothing changed, so the board kept its own copy for good. The hiding after a decision lasted 10 s, and then that copy showed again.

Now the list has the last word: the copy goes with the first answer that was asked for after the search and covers its place. The timer is gone. A decided suggestion or conflict is hidden for the page's life.
A comment can be opened again, so it is hidden until an answer that was asked for after the decision, and after the stream had news of comments.
Clearing suggestions in that way too was rejected: under load there is always news, so a card would flicker whenever the stream was a little behind the answer.

## A press fell on a second thing (N5)

| option | why not |
| --- | --- |
| Drop clicks whose `detail` is over 1 | It misses a colleague's decision, two clicks that the system does not pair, and keys. |
| Freeze the margin while the pointer is in it | A decided card would stay, and lists and dialogs have the same fault. |
| A delay on every new control | Each menu and dialog would refuse a practised hand. |
| A guard in each handler | There are about 100, and the next one would lack it. |

Chosen: three rules, none of which a control has to ask for.

1. `pages/places-left.ts`: for 400 ms, a place that a control has left takes no press for another. Nor does a control that has come under the resting pointer. It is judged at the pressed point, so a toolbar that shifts by 20 px refuses only those 20 px.
   The places of a card that the person has just decided are exempt, unless the pointer rests there. Without that, Accept on one card and at once Reject on the next lost the second click, in an existing test.
   Such a control is `aria-disabled`, so the eye, a screen reader and a test driver all know to wait. An item that is drawn again with the same words is the same item.
2. `pages/presses.ts`: the second click of a double click is dropped wherever it lands, and so is a repeated Enter or Space after one that acted. A second Enter on Accept used to split a paragraph, since the focus had gone back to the text.
3. `h()`: a handler is not run again until its promise has settled. Create's never does, since it leaves the page.

400 ms is a choice, not a measurement: above a person's reaction time, and below the pace of someone who reads each card. Switches, menus and `data-repeats` controls are exempt.

The tests are in `web/browser/presses.test.ts`. They hold the events' clock still, so a slow machine cannot turn a quick press into a deliberate one.

## A test that pressed before its card had come

On a crowded machine, the story in `web/browser/review.test.ts` lost Cy's Reject in Firefox. A log of the page's events showed why, in 12 of 16 rounds on one core.
The test pressed F8 and clicked at once. The driver found the button ready, the step then moved the cards, the driver scrolled the margin, and it pressed some 0.1 to 0.2 s after the button had come to a place that another had left.
The button was dim by then, and no person could have aimed at it, so the guard was right. The test now waits for the card to be active, scrolls before it asks whether a button is ready, and checks that the press was taken.
