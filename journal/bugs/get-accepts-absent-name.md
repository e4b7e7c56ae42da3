# `get router` exited 0 for an absent name

**Found by** a model testing the operator's tools. Terminators, links and circuits did the same, and other kinds gave `NOT_FOUND`.

**Cause.** The runtime listings treat the name as a filter.

**Fix.** `get KIND NAME` reports `NOT_FOUND` for an empty listing.

**Test.** `TestConfigurationCommands`.

**Cost.** None.
