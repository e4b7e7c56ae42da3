//go:build !unix

package tunsocket

import "os"

// Only Unix passes descriptors over a socket, so elsewhere Configure fails.

func encodeDescriptor(uintptr) []byte { return nil }

func decodeDescriptors([]byte) []*os.File { return nil }
