# A disabled host took new connections

**Found by** a model testing failover. After one earlier resumption, 9 of 12 new connections went to a disabled host.

**Cause.** The ingress cannot read an open, and took each one for a resumption once the device had ever resolved that listener.

**Fix.** An old resolve excuses only an open in the background class, which no dial uses. A disabled listener needs a resolve from after it was disabled, whose offer tells the device so. The resolve of a dial that falls back has `is_fallback` and does not count. Expiry alone would have left a gap of 5 s.

**Test.** `TestResumptionLetsNoDialReachDisabledHost`.

**Cost.** A new field. A resumption that races with the change is refused once, and repeated.
