# clients-9: Go's empty list of providers allowed them all

Status: fixed. Found by an independent check.

**How it showed.** `Providers: &allowed`, with a nil slice, let model calls through.

**Cause.** A nil slice went as `null`.

**Fix.** The client sends `[]`.

**Test.** `TestNoSlipWidensASetting`.

**Cost.** None.
