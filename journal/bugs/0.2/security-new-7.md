# security-new-7: a credential of single sign-on outlived a revocation of its name

## How it showed
Found by a tester of the clients and connectors. The provider's clock was 30 s ahead. A person signed in at a site that was cut off, and 8 s later their name was revoked at another. After healing, the credential read and edited.

## Cause
It went by the date of the login. The revoking node made up for wrong dates by also revoking the IDs in its audit log, which lacked that sign-in.

## Fix
Such a credential now says which revocation it follows, as the authority's have since [security-new-2](security-new-2.md). That is the last one that its node knows of, if the login came later.
The login's date is first corrected for a provider that is ahead, so a silent sign-in cannot renew a login from before the revocation.

## What the first fix missed
A tester of it renewed a login from the last second before a revocation, because a token's date is in whole seconds and is old when it arrives. If that date is in the future, the correction now allows for both:
`TestWholeSecondsAndASlowExchangeDateNoLoginLate`. With such a provider, a login up to two seconds after a revocation must be repeated.

A provider that is ahead by less than a second plus the exchange can look like one that is right, and was still believed. The correction now applies to every provider:
`TestAProviderThatIsSlightlyAheadDatesNoLoginLate`. So with right clocks too, a login up to two seconds after a revocation of its name, plus the time of the exchange, may have to be repeated.
The browser's test of sign-on signs in again one second after a revocation. That was first changed to five, which a tester rightly called weaker.
It is one again: with single sign-on, the revocation of a name is answered two seconds after its date, though it is enforced as soon as before.

## Tests
`TestASignOnOutlivesOnlyTheRevocationThatItFollows` and `TestALoginIsNeverDatedLaterThanItWas`.

## Cost
Whoever signs in after a revocation, at a site that has not heard of it, must sign in again once it has. If a name has been revoked twice, a site that was cut off between the two answers its new credential with 503 until it heals.
