# operator-11: Ctrl-C was ignored, and `dev` could not start again

Found by an independent check of f9f5be0.

## How it showed
`import DOC -` and `disk restore` of a pipe outlived three interrupts. `dev --data` never started again once `contract` had been erased.

## Cause
The program catches every interrupt, and those reads did not look at it. `dev` allowed for a contract that exists, and not for an erased one.

## Fix
Both reads end at an interrupt, and `dev` starts without its contract.
A node with a `public.pem` showed that to the commands too, which trust only `QUILLMESH_CA`. The client now offers its authority's name as a TLS protocol, and a node that sees its own authority's shows its own certificate.
Trusting the machine's authorities as well would have let any of them pose as a node.

## Tests
The reproductions: `TestCtrlCEndsACommandThatReads` and `TestDevStartsThoughItsContractIsErased`; `TestCommandsWorkBesideAPublicCertificate`.

## Cost
That client's hello names the authority, unencrypted. Other clients that trust only `ca.pem` must use a name that `public.pem` lacks.
