# Python's rewrite could not be repeated

Status: fixed. Found by an independent check.

**How it showed.** After an uncertain error, a repeat took its own draft for a rival's, and raised a fee twice.

**Cause.** `rewrite` took no `id`.

**Fix.** It takes one, and the client keeps each uncertain draft to send again. Another process's repeat never tries again on a duplicate answer.

**Test.** `test_a_rewrite_that_is_repeated_with_its_id_sends_the_same_draft`.

**Cost.** A draft stays in memory until it is repeated.
