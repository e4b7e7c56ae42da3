package atomicfile

import "golang.org/x/sys/unix"

// isMountPoint returns false if path is absent, or if the kernel is older than 5.8.
func isMountPoint(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
