# An unsaved renewal counted once the device had lost its router

**Found by:** a model reviewing the fixes of CA rotation.

**Symptom:** A `proxy` with a read-only identity file renewed in memory. After its router had stopped, `retire-ca` exited 0 and locked the file out.

**Cause:** A device with no router asks a controller for the directory. It presented the unsaved certificate, and a controller counts a presented root as saved.

**Fix:** That request presents the saved chain. It presents the unsaved one only after the saved one is refused, as after `retire-ca --force`.

**Test:** `TestDirectoryFetchPresentsNoUnsavedRoot`.

**Cost:** A device whose saved certificate is refused sends each such request twice.
