# later-1: a typed reference was not followed in a list in another script

Found by an independent check of the later fixes.

## How it showed
In a list of full-width figures, "clause 2" went out for signing, unlisted, after clause 1 was deleted.

## Cause
Since the fix of K9 the label was ２, which no typed number matched.

## Fix
Typed references are compared with `Label.AsTyped`, which has figures for every other script. That is also what 0.3 recorded.

## Cost
None.

## Tests
`TestLabelsAreInTheScriptThatWordUses`.
