# known-40: a damaged store kept erased text, and nobody was told

Status: fixed, in that the operator is told. The folder is still kept.

## The problem
While no other site has a full copy, a store that was set aside [may be the last copy](../0.3.1/known-40.md) of some edits. It stayed, with any erased text, beyond the five minutes, in silence.

## Can the words be removed instead?
No. [The earlier argument](../0.2/known-40.md) holds: a block that fails its checksum cannot say whose words it has.
A node that is alone on a blank store does not even know which documents were erased. So a person must choose between an erasure and an edit.

## Fix
Five minutes after a store was set aside, the node names its folder in `status` and in its log, and counts it in `quillmesh_overdue_damaged_stores`, which has an alert.
It says nothing only if all its site's replicas are full copies that know of no erasure.

The minutes run from the time in the folder's name, so a crash loop cannot put the warning off. The folder's own time would not do: a rename keeps it, so it may be months old.

## Tests
`TestAStoreThatWasSetAsideIsNamedOnceItsErasedTextIsOverdue` takes the place of `TestBugStoreThatWasSetAsideKeepsErasedText`, which waited five minutes for a deletion that would be wrong.
