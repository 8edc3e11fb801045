# walls-flood-1: an administrator's flood of large walls held up other documents

Found by the last run of the core's tester's check, in `quillmesh attack --memory 512MB walls`.

## How it showed
A bystander's longest gap between acknowledgements was 461 to 1,147 ms in four runs on twelve cores, where the attacks allow 500. On 1863579, side by side, it was 1,023 to 1,052 ms in three.
Nothing was lost, memory stayed within the budget, and the attacker was revoked within 300 ms.

## Cause
A wall reaches a node many times: in offers, which are repeated every 100 ms, in receipts, in every other node's news and in comparisons. Each copy was decoded, some twice, by the goroutine that reads the link.
Messages about documents waited behind that, and the slower the answers, the more offers were repeated. Decoding took over a third of the nodes' CPU.

## Fix
A record that the list has is found by its digest, and not decoded again. What is asked of it often is worked out once.

## Tests
`TestCopiesOfALargeWallAreNotDecodedAgain` in `policy`, and `TestAFloodOfLargeWallsHoldsUpNoBystander`, which passed by chance on idle cores.

| cores for three nodes and the attacker | longest gap before | after |
| --- | --- | --- |
| 3 | 483 to 756 ms, in four runs | 185 and 301 ms |
| 2 | 1,078 to 1,531 ms, in three | 288 and 332 ms |

## Cost
A new record is hashed twice, and each record in memory is 24 bytes larger.
