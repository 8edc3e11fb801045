# access-6: after `revoke --here`, the person's next credential was refused

## How it showed
Found by a tester of access. It got 401 at every site.

## Cause
The command noted the time of a revocation that only one site had. That was withdrawn at the heal, and the next credential claimed to follow it.

## Fix
Only a confirmed revocation is noted, or offered as `--after`.

## Cost
None.

## Tests
`TestAWallAndARevocationNameASiteThatIsCutOffAndCanBeAppliedThere`.
