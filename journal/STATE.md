# The state
