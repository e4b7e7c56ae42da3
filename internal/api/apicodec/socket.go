package apicodec

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

const (
	localSocketName = "admin.sock"
	// maxSocketPathLength is below the size of sockaddr_un.sun_path.
	maxSocketPathLength = 100
)

// withSocketPath calls use with a path to the socket that fits sun_path, however
// long dataDirectory is.
func withSocketPath[Socket any](dataDirectory string, use func(path string) (Socket, error)) (Socket, error) {
	path := filepath.Join(dataDirectory, localSocketName)
	if len(path) <= maxSocketPathLength {
		return use(path)
	}
	directory, err := os.Open(dataDirectory)
	if err != nil {
		var none Socket
		return none, err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), localSocketName))
}

// DialLocalSocket connects to the controller that owns dataDirectory.
func DialLocalSocket(ctx context.Context, dataDirectory string) (net.Conn, error) {
	conn, err := withSocketPath(dataDirectory, func(path string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", path)
	})
	if err != nil {
		return nil, fmt.Errorf("connect to the running controller of data directory %s: %w", dataDirectory, err)
	}
	return conn, nil
}

// ListenLocalSocket replaces any earlier socket, so the caller must hold the
// data directory's lock. Only the owner may connect.
func ListenLocalSocket(dataDirectory string) (net.Listener, error) {
	return withSocketPath(dataDirectory, func(path string) (net.Listener, error) {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
		if err != nil {
			return nil, err
		}
		// By then path may name another directory's socket.
		listener.SetUnlinkOnClose(false)
		if err := os.Chmod(path, 0o600); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
		return listener, nil
	})
}
