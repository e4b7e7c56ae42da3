# A misspelled device name blocked the admin who typed it

**Found by** a model reviewing the fix of [blocks of a newer name](block-refused-newer-name.md).

**How it showed.** Without quorum, a staff admin ran `block` on a misspelled name of their own phone. It blocked all their devices, and was committed when quorum returned.
A helpdesk that named an unknown device of an admin was told that the name was blocked.

**Cause.** The block of an unknown device name covers its person, but the checks against a self-block and of a helpdesk's authority used only the target's ID, which was 0.

**Fix.** Both checks use the person whom the name covers.

**Test.** `TestUnknownDeviceNameBypassesNoBlockCheck`.

**Cost.** One more scan of the staff identities for each block of an unknown name.
