# The proxy reported a denial when it had no list of services

**Found by** a tester (a model).

**Symptom.** Without the list, a permitted service's host name got 403 in place of 503, and "not allowed" in SOCKS5.

**Cause.** An unknown name is dialed as a service's name, and that dial's denial was taken as final.

**Fix.** Without the list, such a denial reports the missing list. A service's name that is really denied then gets 503 too, because the proxy cannot tell the two apart.

**Test.** `TestUnknownNameWithoutListIsNoDenial`.
