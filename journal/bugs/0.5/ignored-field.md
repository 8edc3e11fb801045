# ignored-field: a misspelt field of a wall or a matter was ignored

Status: fixed. Found by an independent check.

**How it showed.** A wall with `group` for `groups` was confirmed, and the group still read. A comment's change with `mentions` got 200, and nobody was told (outside-3).

**Cause.** Unknown fields were ignored, but for a guess at near misses that would lift something.

**Fix.** A right in the routes' table can be `exact`. Its routes refuse every unknown field at any depth, and any field if they take no body. They pass over what a `GET` of the same thing gives, so that a program can send back what it read. The guessing is gone.

**Test.** `TestARouteThatSetsARightOrALimitRefusesAnUnknownField`, which takes the routes from the table of endpoints.

**Cost.** A program that sends extra fields to these routes now gets 400.
