# restore-preview-2: the command's preview of a restore did not mention formatting

Found by a tester of the clients and connectors. `quillmesh earlier --restore` listed no change, and then renumbered the contract.

It compares only words, and a restore had come to bring back the structure too. It now says so, as the editor's dialog does. It still does not list those changes.
The command's test of a restore in `unseen_test.go` demands the sentence. There is no cost.
