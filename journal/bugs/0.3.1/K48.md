# K48: a cut-off site takes a wall from a revoked administrator (open)

## How it showed
The documents gave it as a limit. Its name in the known issues is `cut-off-wall-1`.

## Cause
The site cannot know of the revocation, and must take the same request from an administrator who still has the right.

## Why it is open
Since [disks-7](disks-7.md), no such change outlasts the heal, even if a node had accepted it. Until then it shuts people out at that site alone. The only fix is to give up `--here`, and then nobody could be shut out at a site that is cut off.

## Tests
`TestUnfixableACutOffSiteTakesAWallFromARevokedAdministrator`.
