# The HTTP proxy waited for earlier uploads either not at all or for 90 s

**Found by** a tester (a model), with real processes.

**Symptom.** A server answered an upload early and reset 1 s later. The client saw no reset if it had gone on to `CONNECT`, an upgrade or a response that ends with EOF, or if it used HTTP/1.0 and the response was chunked.
Other EOFs waited for every earlier server: one that worked for 12 s after its response delayed another service's EOF by 12 s, and the 18th such request by 11 s.

**Cause.** Only one of the paths to an EOF awaited the earlier uploads, and only a server's close ended that wait.

**Fix.** Every EOF, tunnel and upgrade waits until the earlier uploads are settled: the server has closed, or the host has confirmed that the server's TCP has the body, and 2 s have passed. The last request's own server is still awaited to its end.
A settled connection yields its slot. The four cases now give a reset, and the two delays are 2.0 s and 1.4 s.

**Limit.** A server that has the body and will reset later cannot be told from one that is busy. After the 2 s its reset passes only between two requests. Over plain TCP, a client that had gone on to another server read that response and EOF, and never saw the reset.

**Cost.** A `CONNECT` or an upgrade after an upload to another service waits a round trip, or 2 s if that server ignores a half-close.

**Test.** `TestHTTPProxyPassesLossOfUploadBeforeEOFOrTunnel`, `TestHTTPProxyPassesLateResetToOlderClient` and `TestHTTPProxyOutlastsServersThatHaveTheirUploads`.
