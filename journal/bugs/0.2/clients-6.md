# clients-6: `earlier --restore` and `accept --all-by` deleted words that their user never saw

Found by an independent check of f9f5be0.

## How it showed
A colleague's clause, written after the user had read both texts, was deleted by `earlier --restore`. A suggestion to delete a clause, made after the user had listed the bot's suggestions, was accepted by `--all-by bot`.

## Cause
Both commands chose their own base: the newest version.

## Fix
Both act on a version that their user names with `--base`, as `import --replace` and `settle` do, and so does `reject --all-by`. `suggestions` prints the version of its list.
Without a base, `earlier --restore` changes nothing: it prints the changes that it would make, and the command that makes exactly those.

## Tests
`TestGoingBackSparesWordsThatItsUserNeverSaw`, `TestAcceptingAllByAnAuthorSparesSuggestionsThatWereNeverListed`.

## Cost
Scripts that use these options must give `--base`.
