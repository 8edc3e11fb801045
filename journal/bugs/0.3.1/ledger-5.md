# ledger-5: one lost site cost edits that an untouched disk had

It has the cause and the fix of [ledger-4](ledger-4.md).
