# audit-silent-1: a search of a large audit log never ended

Found by a tester of the operator's tools.

## How it showed
With 1.5 million records, `GET /v1/admin/audit?action=erase` sent nothing for 10 s. `quillmesh audit --action erase` gave each node 6 s, and began again for ever.

## Cause
Matches were gathered in a buffer, which was sent only when it was full or the search had ended.

## Fix
Once a second the node sends what it has found, or else a blank line. The Go client drops those, as the editor did already, and so does the outside checker.

## Tests
`TestALongSearchOfTheAuditLogIsNeverSilent` and `TestTheAuditLogComesWithoutItsBlankLines`.

## Cost
Other readers of a long search must skip blank lines. The search is no faster: about 7 s for a million records, unless `since` shortens it.
