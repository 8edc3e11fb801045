# matter-put: renaming a restricted matter opened it

Status: fixed. Found by an independent check.

**How it showed.** `{"title": "New"}` got 200, lifted the restriction and allowed every provider. A budget lost a cap in the same way.

**Cause.** A `PUT` replaces the whole setting, and a field that was left out meant the widest value. Our clients send `If-Match` with a version that they find themselves, so that header alone proves no consent.

**Fix.** Only `"restricted": false` lifts a restriction. Dropping providers or a cap by leaving the field out needs `If-Match`. The policy list judges a matter against the very changes that the request replaces, so a restriction that races with it still holds. A client that has found the version itself refuses the same request before it sends it. In Go, where `false` is also what a field has when it is left out, it counts only in settings that `SettingsOf` gave for a restricted matter.

**Test.** `TestNoSlipWidensASetting` drops, nulls and misspells every field of every setting, through the API and the three clients. `TestAFieldIsLeftOutOnlyUnderIfMatch` has the retries.

**Cost.** A program that lifted a limit by leaving it out now gets 428.
