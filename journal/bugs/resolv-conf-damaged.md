# `tunnel` deleted a name server, or left garbage in `resolv.conf`

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A hook replaced the `nameserver` lines and kept the comments: the tunnel deleted the new server, and the file ended empty. A hook that rewrote the file in place during a route change left half a comment and an unmarked `nameserver 198.18.0.2`.

**Cause.** The tunnel took any `nameserver` line after its comment for its own. It also wrote into a file that another program had truncated and not yet filled, since only tunnels take the `flock`.

**Fix.** The comment names the address, and only a line with that address is removed. An edit waits until no other process has the file open for writing, and holds a write lease, which makes other processes wait in `open`.

**Test.** `TestUndoRemovesOnlyOwnNameServer` and `TestEditLeavesFileThatAnotherProgramIsWriting`.

**Cost.** The comment's text changes. The earlier text is still undone. An edit waits up to 1 s for a busy file.
