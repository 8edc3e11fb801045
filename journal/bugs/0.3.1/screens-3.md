# screens-3: Share did not give what it showed

Found by a tester of the page.

## How it showed
"May read" after "may edit" left both, and the person went on editing. A share for "Rex" missed "rex". "Rex Ng" got an error about the number of names. A reader was offered Add.

## Cause
The highest share counts, and nothing ended the old one. Shares compared names exactly, while walls and revocations did not. A share's name was split at spaces.

## Fix
The page and the command end the shares that give another role, after they have made the new one. A share is made with the spelling of the one person or group that it can mean, among those who have signed in. The name is taken whole, and the error asks for a sign-in name.
The row says "Whoever signs in as", since an editor may not list people, and so an address in the place of a name cannot be noticed.

## Cost
Making a share reads the list of credentials.

## What the first fix brought in
It matched shares without regard to case. A tester showed that this let in a second person, whose `sub` differed only so (again-2). Shares are matched exactly again.

## Left
A share in the wrong case, for someone who has never signed in, still misses.

## Tests
`TestAShareFindsItsPersonInAnotherCaseAndNobodyElse`, and the browser test of [access-7](access-7.md).
