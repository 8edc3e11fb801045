# screens-3: Share did not give what it showed

Found by a tester of the page.

## How it showed
"May read" after "may edit" left both, and the person went on editing. A share for "Rex" missed "rex". "Rex Ng" got an error about the number of names. A reader was offered Add.

## Cause
The highest share counts, and nothing ended the old one. Shares compared names exactly, while walls and revocations did not. A share's name was split at spaces.

## Fix
The page and the command end the shares that give another role, after they have made the new one. Shares and walls compare names by one rule. The name is taken whole, and the error asks for a sign-in name.
The row says "Whoever signs in as", since an editor may not list people, and so an address in the place of a name cannot be noticed.

## Cost
A share that missed by its case begins to apply at the upgrade. Two sign-in names that differ only in case now share their shares, as they did their walls.

## Tests
Those of [access-7](access-7.md).
