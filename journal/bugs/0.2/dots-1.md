# dots-1: ending a share, releasing a hold or erasing a version called `..` erased the whole document

Found by a tester of the operator's tools. The author of the fix found the TypeScript client's part.

## How it showed
For an administrator, `quillmesh share lease --end ..`, `release lease ..` and `erase lease --named .. --yes` succeeded, and the document was gone. MCP's tools call the same Go client.
In the TypeScript client, `unshare("lease", "../../lease")`, `unshare("lease#2", id)` and `erase("lease?old")` all sent `DELETE /v1/docs/lease`.

## Cause
Escaping leaves `..` as it is. The node's router redirected `DELETE /v1/docs/lease/versions/..` to the clean path, and the Go client followed with the same method.
The TypeScript client did not escape the names of documents and shares at all.

## Fix
- A node answers 400 to any path that its router would have cleaned, which also protects older clients. A suggestion or a comment may still have such an ID.
- The Go client follows no redirect. Nor does it send such a path, which a proxy might clean, except to post to such an ID.
- The TypeScript client escapes every name. The editor's own paths hold only names that a node has checked, or that `slug` has made.

## Tests
`TestAPathWithADotOrAnEmptyStepIsRefusedAndNotRedirected`, `TestANameThatIsAStepOfAPathIsNotSent`, `TestARedirectIsNotFollowed`, and "no name takes a request to another path" in `web/test/client.test.ts`.

## Cost
A URL with a doubled slash gets 400. The Go client must be given a node's own URL, not one that redirects to it.
