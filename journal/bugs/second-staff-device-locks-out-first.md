# A person's second device replaced the key of the first

**Found by:** a model testing long uptime.

**Symptom:** The deployment guide's command exited 0 on a second device. The first lost its streams and its access.

**Cause:** Without `--name` both devices enrolled one identity.

**Fix:** Without `--name` and `--overwrite`, the command asks that no key is replaced, and after a conflict enrolls `NAME+HOSTNAME`. With
`--overwrite` it keeps the device name of the file that it replaces.

A reviewing model found that the first version missed a device name with an `@`, and then replaced the first device's key.

**Test:** `TestStaffDevicesAndWithdrawnProviderKey` and `TestOverwriteKeepsDeviceName`.

**Cost:** One API field, which controllers of v0.4.0 ignore. Replacing a lost device's key now needs `--overwrite`.
