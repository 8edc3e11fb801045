# Bugs

Each file says how a bug showed, its cause, its fix, its test and what the fix cost. A folder is named for the release in whose making its bugs were found or fixed.
A bug that outlived a release can have a file in several folders; read the newest first. The open ones are the [known issues](../../docs/known-issues/README.md).

| folder | |
| --- | --- |
| [`0.5`](0.5) | the bugs that independent checks found in 0.4, and in its fixes. [Its index](0.5/README.md) also has the steps and causes of the open ones |
| [`0.4`](0.4) | the losses, leaks and silently wrong answers of 0.3.1, and what was found while fixing them |
| [`0.3.1`](0.3.1) | every bug that was known in 0.3.0. [Its index](0.3.1/README.md) ranks them, and ends with the testers' leads |
| [`0.3`](0.3) | found while 0.3 was built |
| [`0.2`](0.2) | found while 0.2 was built |
