# The check of release 0.1

An independent check of the final code. It is under way.
