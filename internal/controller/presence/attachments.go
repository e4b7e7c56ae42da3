package presence

import (
	"bytes"
	"cmp"
	"slices"
	"unique"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

// maxAttachmentCount bounds the routers and keys that are remembered for one identity.
const maxAttachmentCount = 16

// feed is the reports of one control connection, from its full report on.
type feed struct {
	router ids.Router
	// endedAtMs is when the connection was last heard, or 0 while it lasts.
	endedAtMs int64
	// isReplaced means that a later full report has listed the router's devices again.
	isReplaced bool
}

// attachment is the last report of one key at one router.
type attachment struct {
	feed      *feed
	keyPrefix uint64
	// sourceAddress is padded with zeros, so that it is no object of its own. It has room for any IP address and port.
	sourceAddress               [47]byte
	isOnline                    bool
	version                     unique.Handle[string]
	sessionExpiryMs, lastSeenMs int64
	reportedAtMs                int64
	certificateExpiryMs         int64
	rootID                      pki.RootID
}

func (a *attachment) formatAddress() string {
	return sanitizeText(string(bytes.TrimRight(a.sourceAddress[:], "\x00")))
}

// isHeld reports whether no report has contradicted that the device is connected.
func (a *attachment) isHeld() bool { return a.isOnline && !a.feed.isReplaced }

// readTimes returns when the device was last seen, and the time of that knowledge.
func (a *attachment) readTimes(nowMs int64) (lastSeenMs, observedMs int64) {
	if !a.isOnline {
		return a.lastSeenMs, a.reportedAtMs
	}
	heardMs := max(cmp.Or(a.feed.endedAtMs, nowMs), a.lastSeenMs)
	return heardMs, heardMs
}

// appendAttachments appends those of id, the most recently seen first as of the last report.
func (t *Table) appendAttachments(buffer []attachment, id ids.Identity) []attachment {
	if first, isFound := t.firstAttachments[id]; isFound {
		return append(append(buffer, first), t.otherAttachments[id]...)
	}
	return buffer
}

// putAttachment keeps, for each key, the attachments that are held and the newest other one.
func (t *Table) putAttachment(id ids.Identity, nowMs int64, sourceAddress string, added attachment) {
	copy(added.sourceAddress[:], sourceAddress)
	attachments := append(slices.DeleteFunc(t.appendAttachments(make([]attachment, 0, usualAttachmentCount), id), func(other attachment) bool {
		return other.keyPrefix == added.keyPrefix && other.feed.router == added.feed.router
	}), added)
	slices.SortStableFunc(attachments, func(a, b attachment) int {
		firstMs, _ := a.readTimes(nowMs)
		secondMs, _ := b.readTimes(nowMs)
		return cmp.Compare(secondMs, firstMs)
	})
	hasEnded := func(other attachment) bool { return other.keyPrefix == added.keyPrefix && !other.isHeld() }
	if keptCount := slices.IndexFunc(attachments, hasEnded) + 1; keptCount > 0 {
		attachments = attachments[:keptCount+len(slices.DeleteFunc(attachments[keptCount:], hasEnded))]
	}
	t.firstAttachments[id] = attachments[0]
	if others := append(t.otherAttachments[id][:0], attachments[1:min(len(attachments), maxAttachmentCount)]...); others != nil {
		t.otherAttachments[id] = others
	}
}
