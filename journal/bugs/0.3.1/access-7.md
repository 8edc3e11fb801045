# access-7: a wall round a group with a comma in its name kept nobody out

Found by a tester of access.

## How it showed
`/access` turned "Banking, Finance and Tax" into two groups that nobody has, and confirmed the wall.

## Cause
The page split the field at commas, which a group's name may have. Sign-in names and documents cannot have one, so their fields and flags are sound.

## Fix
Each group has a field of its own. Nodes compare groups without regard to spacing or to how an accent is encoded, as they did for case.
Nothing can know that a name is misspelt, since its holder may not have signed in yet. So each wall's row lists the names and groups that no known credential has.

## Cost
The page lists the credentials once more.

## Tests
"a share lets someone in, and a wall puts them out while they watch" in `sign-on.test.ts`, and `TestAWallFindsItsPersonHoweverTheNameWasTyped`.
