package pki

import "time"

// IsRenewalDue reports whether a leaf that is valid until expiry nears that
// time, or was issued before renewBeforeMs. All three are cluster times.
func IsRenewalDue(expiry, now time.Time, renewBeforeMs int64) bool {
	return expiry.Sub(now) < RenewalWindow || expiry.Add(-LeafLifetime).UnixMilli() < renewBeforeMs
}
