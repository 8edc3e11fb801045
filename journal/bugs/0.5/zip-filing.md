# A zip's restore showed a refiled document's name outside its matter

Status: fixed. Found by an independent check, by reading.

**How it showed.** `quillmesh restore` created a refiled document, and then filed it. Anybody whose scope had the name could list it in between, and for as long as the restore was stopped there.

**Cause.** Only a document that existed could be filed.

**Fix.** The restore files the name first, with `"ahead": true`. Without that field a missing document still gets 404, so a misspelt name is never taken for filed.

**Test.** `TestARestoreShowsNoRefiledNameOutsideItsMatter`.

**Cost.** One more field in the API. This command cannot restore a refiled document into a cluster of release 0.4.
