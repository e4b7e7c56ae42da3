package transport

import (
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
)

// exhaustedListener fails failureCount times, and is then closed.
type exhaustedListener struct {
	net.Listener
	failureCount int
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if l.failureCount--; l.failureCount < 0 {
		return nil, net.ErrClosed
	}
	return nil, syscall.EMFILE
}

func TestAcceptErrorsAreLoggedOnce(t *testing.T) {
	var output strings.Builder
	ServeTLS(LogAcceptErrors(&exhaustedListener{failureCount: 2}, slog.New(slog.NewTextHandler(&output, nil))), nil, nil)
	if text := output.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, syscall.EMFILE.Error()) {
		t.Errorf("log = %q, expected one line with EMFILE", text)
	}
}
