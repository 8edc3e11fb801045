# operator-11: Ctrl-C was ignored, and `dev` could not start again

## How it showed
`import DOC -` and `disk restore` of a pipe outlived three interrupts. `dev --data` never started again once `contract` had been erased.

## Cause
The program catches every interrupt, and those reads did not look at it. `dev` allowed for a contract that exists, and not for an erased one.

## Fix
Both reads end at an interrupt, and `dev` starts without its contract.
The third part is still open: a node with a `public.pem` for the name that the commands use shows them that, and they trust only `QUILLMESH_CA`.

## Tests
The reproductions: `TestCtrlCEndsACommandThatReads` and `TestDevStartsThoughItsContractIsErased`.

## Cost
None.
