# A zip's restore showed a refiled document's name outside its matter

Status: fixed. Found by an independent check, by reading.

**How it showed.** `quillmesh restore` created a refiled document, and then filed it. Anybody whose scope had the name could list it in between, and for as long as the restore was stopped there.

**Cause.** Only a document that existed could be filed.

**Fix.** The restore files the name first, with `"ahead": true`. Without that field a missing document still gets 404, so a misspelt name is never taken for filed.

**The fix's own bug.** An independent check filed `acme.offer` ahead into an open matter, and never created it. Nothing showed that filing. A member of the restricted `acme` later created the name, got 201, and an outsider read her text. Now a document is created only in the matter that its creator names with `?matter=`, or else in the one in its name. The refusal says where the name is filed, as does a read of its matter, and the audit log says "ahead of its creation". The refusal is a 404, since a read cannot tell such a name from an erased one, whose creation has always got that. No list has such names.

**Test.** `TestARestoreShowsNoRefiledNameOutsideItsMatter`, `TestANameThatWasFiledAheadIsCreatedOnlyWhereItsCreatorExpects`.

**Cost.** One more field and one more parameter in the API. This command cannot restore a refiled document into a cluster of release 0.4.
