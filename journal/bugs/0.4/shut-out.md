# The contract stayed in the page of someone who was shut out (N7), and shares and walls misled (N11)

Status: fixed.

## N7

Clearing the page replaced its elements, but the printer still had the text and drew it on `beforeprint`. A refused credential only opened a dialog over the text.
Looking for other breaches found two more. Signing out told the other tabs only if there was a draft. A late notice or dialog could quote the text into a cleared page.

Reloading would clear the most, memory too. It was rejected: it loses what the browser had no room to store, the undo history and open dialogs, and with single sign-on it leaves for the provider. A credential that has merely expired must cost nothing.
The page cannot rely on telling expiry from revocation, so both get `pages/curtain.ts`. It takes every node out of the document, and any that is added later. After signing in, the page checks that it may read, and puts them back with their scroll, focus and dialogs. The printer draws nothing while the text is out of the document.

What stays: the text is in the tab's memory until that is closed, and a draft quotes the words around unsaved typing, as promised.

## N11

The dialog had a row for each share. It now has one for each person or group, and Remove lists the shares again and ends all of theirs.
Making a second share end the first was rejected: two colleagues who share at once would each end the other's. The API still ends one ID, so that a program can lower a role.

A wall on nothing is not refused, since it may be for a matter that is about to be opened. The page and the command look each term up in the list of documents, with one request that starts just before it.
A field in the wall's answer would have told an administrator of documents beyond their own scope, and would not show on the page later. The command skips the look-up under `--here`, since a site that is cut off cannot give a fresh list.

The Groups box had `width: 0` from `.row input`, inside a wrapper that did not grow.

The tests are `web/browser/shut-out.test.ts` and `TestAShareThatWasMadeTwiceEndsAndAWallOnNothingWarns`.

## A key that was lost after signing in again

On a crowded machine the test once saved "Minetoo" for "Mine too". By reading, a dialog that is brought back had been opened from the page's body, so Escape left the focus there until the dialog's `close` event. The text now has the focus before the dialog is shown again, as it had the first time.
