# stores-4: every restore of a node group set half its shards aside

A tester of [upkeep-2](upkeep-2.md) found that its fix did so. Each node is restored from the whole site's backup, and the shards that it does not host are old copies from the backup's timeline.

A copy that was restored, and has installed no view since, has nothing that the backup lacks. It is erased again, at no cost.

The test is `TestAnUnusedCopyFromABackupIsSimplyErased`.
