#!/usr/bin/env python3
"""Two controllers are lost, and a third restarts with a full disk. `recover`, or the advice in its refusal, must restore writes.
CONTROL=1 fills no disk."""
import os, sys

if os.environ.get("IN_MOUNT_NS") != "1":
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-u"] + sys.argv, dict(os.environ, IN_MOUNT_NS="1"))
from cluster_procedures import *

boot(); kill("c3"); data_directory = N["c3"]["data_dir"]
sp.run(f"mv {data_directory} {data_directory}.old && mkdir {data_directory} && mount -t tmpfs -o size=200m,mode=700 tmpfs {data_directory} && cp -a {data_directory}.old/. {data_directory}/", shell=True, check=True)
atexit.register(lambda: sp.run(["umount", "-l", data_directory]))
time.sleep(3); apply(service("before")); kill("c1", "c2"); start("c3"); time.sleep(2)
if not IS_CONTROL: sp.run(f"cat /dev/zero > {data_directory}/filler", shell=True, capture_output=True)
time.sleep(4); log(recover_cluster("c4", "c5").out)
log(hf("cluster", "trust-disk", "--data-dir", data_directory, check=False).out); time.sleep(6)
log(recover_cluster("c4", "c5").out)
is_writable = bool(until(lambda: apply(service("after"), check=False).returncode == 0, 8, 0.5))
log(hf("cluster", "status", check=False).out)
if not is_writable:
    kill("c3"); time.sleep(4); log("with c3 stopped:", recover_cluster("c4", "c5").out)
verdict(is_writable, f"is_writable={is_writable}")
