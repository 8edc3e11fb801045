# spend-9: `quillmesh budget` silently removed a cap

Found by an independent check of f9f5be0.

## How it showed
With its first site cut off, `--agent-limit` removed the limit that `--limit` had just set.

## Cause
The command read the budget at the stale site, and wrote both caps at another.

## Fix
`GET /v1/docs/{doc}/budget` takes `fresh=true`, and the command uses that before it changes a cap.

## Tests
`TestTheBudgetCommandKeepsACapThatAStaleSiteLacks` (`internal/check/spending`).

## Cost
A round trip more. Two administrators who change different caps at the same moment can still overwrite each other.

## Independent check
The original reproductions pass, and the tests that replace them differ only in names and comments. A reading of the fix found no way past it.
