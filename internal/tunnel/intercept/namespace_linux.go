package intercept

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// isNamespaceAbandoned reports whether only resolver processes keep this network namespace, and so that namespace's
// interfaces, from being released: no other process is in it, and no mount names it. It returns false if it cannot tell.
func isNamespaceAbandoned() bool {
	own, err := os.Readlink("/proc/self/ns/net")
	ownSession, sessionError := unix.Getsid(0)
	directories, _ := filepath.Glob("/proc/[0-9]*")
	if err != nil || sessionError != nil {
		return false
	}
	hasOtherProcess, isMountNamespaceRead := false, map[string]bool{}
	for _, directory := range directories {
		processID, _ := strconv.Atoi(filepath.Base(directory))
		if session, _ := unix.Getsid(processID); session == ownSession || isSupervisor(session) {
			continue
		}
		namespace, err := os.Readlink(directory + "/ns/net")
		hasExited := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)
		if hasExited || err != nil && canInspectProcesses() {
			continue
		}
		if hasOtherProcess = true; err != nil || namespace == own {
			return false
		}
		if mountNamespace, _ := os.Readlink(directory + "/ns/mnt"); !isMountNamespaceRead[mountNamespace] {
			isMountNamespaceRead[mountNamespace] = true
			if mounts, _ := os.ReadFile(directory + "/mountinfo"); bytes.Contains(mounts, []byte(own)) {
				return false
			}
		}
	}
	return hasOtherProcess
}

// isSupervisor reports whether startSupervised has started a process.
func isSupervisor(processID int) bool {
	arguments, _ := os.ReadFile("/proc/" + strconv.Itoa(processID) + "/cmdline")
	return bytes.HasSuffix(arguments, []byte("\x00"+supervisorCommand+"\x00"))
}

// canInspectProcesses reports whether the only processes hidden from this one are those outside its container.
func canInspectProcesses() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_PTRACE) != 0
}
