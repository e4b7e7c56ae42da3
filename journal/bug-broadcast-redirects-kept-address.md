# A LAN device's broadcasts made a kept address mean another name

**Found by.** A model reviewing the fixes of `tunnel`.

**Symptom.** A scanner kept a wildcard name's address across a restart of its gateway. Another device broadcast 200 names and used their addresses, and then announced the scanner's address for another name.
The scanner's job reached another server. At a standby, one datagram sufficed.

**Cause.** An announced name that a client used was charged to the same source as the saved names, and so evicted them. Among announcements, the last one won, whoever had sent it.

**Fix.** An announcement is charged to its datagram's source address, before and after its first use. It replaces only that sender's.

**Test.** `TestSenderOfAnnouncementsDisplacesOnlyItsOwn`.

**Still open.** Announcements are not authenticated. A device that forges the active gateway's source address, or whose datagram is the first that a standby hears about an address, still chooses that address's name at the standby (`TestKnownIssueEarlierForgedAnnouncementRedirectsAddress`).
