//go:build unix

package tunsocket

import (
	"os"
	"syscall"
)

func encodeDescriptor(descriptor uintptr) []byte { return syscall.UnixRights(int(descriptor)) }

// decodeDescriptors returns non-blocking files, so that Close ends a Read.
func decodeDescriptors(control []byte) (files []*os.File) {
	messages, _ := syscall.ParseSocketControlMessage(control)
	for _, message := range messages {
		descriptors, _ := syscall.ParseUnixRights(&message)
		for _, descriptor := range descriptors {
			_ = syscall.SetNonblock(descriptor, true)
			files = append(files, os.NewFile(uintptr(descriptor), "tun"))
		}
	}
	return files
}
