//go:build unix

package admission

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// roundPipe carries one byte in each round.
type roundPipe struct {
	// reader keeps the descriptor of rawReader open.
	reader, writer *os.File
	rawReader      syscall.RawConn
}

// openRoundPipe returns nil if the process is out of descriptors.
var openRoundPipe = sync.OnceValue(func() *roundPipe {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil
	}
	// The only error is that of a nil file.
	rawReader, _ := reader.SyscallConn()
	return &roundPipe{reader: reader, writer: writer, rawReader: rawReader}
})

// awaitRuntimeRound passes through the network poller and then the run queue. The
// run queue alone is not enough, because a saturated process rarely polls, and so has its backlog in the kernel.
func awaitRuntimeRound() {
	pipe := openRoundPipe()
	if pipe == nil {
		runtime.Gosched()
		return
	}
	var content [1]byte
	isWritten := false
	_ = pipe.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), content[:])
			return true
		}
		isWritten = true
		_, err := pipe.writer.Write(content[:])
		return err != nil
	})
}
