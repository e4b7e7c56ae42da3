# A watcher's unread view had a lower index than `Services`

**Found by** a model testing the SDK and the connectors. One client returned the indexes 9, 11 and 10.

**Cause.** A watcher's buffered view was replaced only when the content changed.

**Fix.** Before a view with a greater index is handed out, it replaces every unread one.

**Test.** `TestUnreadViewIsNotOlderThanReturnedOne`.

**Cost.** None.
