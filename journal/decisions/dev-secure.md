# Trying security in one command

Status: in the product.

Sharing and walls need credentials, and so took `init`, three `serve`s and a certificate warning for each node. `dev --secure` starts the same secure nodes as a deployment does.

| how a browser reaches them | |
| --- | --- |
| TLS, with the new authority | A warning at each node. The page cannot fail over to a node whose warning has not been accepted, and every command needs `--ca`. |
| adding the authority to the system's store | A trial must not change the machine. |
| a mode of `serve` with credentials and no TLS | A third mode of security, which someone would deploy. |
| **a proxy on loopback in `dev`, at the usual ports** | Chosen. Nodes are unchanged, and commands need only a credential. A dead node's proxy breaks the connection, where the node would refuse it. |

Credentials are printed, and kept in files that only their owner can read. The control endpoint never gives one, since any user of the machine can call it.
So `dev heal` now has the playground do its waiting, which needs a credential.
