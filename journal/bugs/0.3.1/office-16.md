# office-16: a pasted ½ became 12, and ≤ became £

Found by a tester of the clients.

## How it showed
One was MathML, and the other in the font Symbol.

## Cause
The reader of HTML took the characters of both.

## Fix
They are left out, and a notice counts them, as for a picture.

## Cost
They have to be typed.

## Tests
`web/browser/kept.test.ts`.

The fix also dropped spaces in such a font, so "2 50" became "250" (papers-7). They now stay.
