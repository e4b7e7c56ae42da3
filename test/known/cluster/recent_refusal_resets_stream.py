#!/usr/bin/env python3
"""Edge-1 refuses a client, which moves to edge-2. Within 2 s a policy edit permits only edge-1.
The stream must resume through edge-1. CONTROL=1 waits 5 s between the edits."""
from access_support import *


def permit_routers(*names): apply(dict(kind="Policy", name="site", action="use_router", identities={"all": True}, routers={"names": names}))


boot()
apply(ident("scanner"), service("wms"), policy("dial", "scanner", "wms"), dict(kind="Terminator", name="wms", service="wms", router="edge-3", target=echo_server()))
permit_routers("edge-1", "edge-2"); hf("delete", "policy", "everyone-uses-edge-routers"); enroll("scanner")
stream = Stream(proxy("scanner", "wms", "edge-1", "edge-2")); time.sleep(2)
permit_routers("edge-2"); time.sleep(5 if IS_CONTROL else 1); assert stream.alive(), "the first edit ended the stream"
permit_routers("edge-1"); time.sleep(6)
verdict(stream.alive(), f"stream_end={stream.end}")
