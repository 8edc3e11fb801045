# composed-widget-1: composing could type a pending suggestion into the text

## How it showed
The random test of promise 7 failed once. Someone composed with an input method, in a cell that ended with a colleague's suggested words. Her edit rewrote the rest of the paragraph, and added those words.

## Cause
While composing, ProseMirror reads the paragraph back from the page, and skips only the widgets whose elements it still knows. Replacing the element with a copy gives the same result.
We did not find how it lost track of that element in the failed run. It does rearrange a formatted run's elements to protect a composition.

## Fix
The parser skips every element that has a widget's class. `browser/editor.test.ts` has the case with the copy.
