package wire

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func newReplyPair(t *testing.T) (client, server *Conn) {
	listener, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialError := TCP{}.Dial(t.Context(), listener.Addr().String())
	accepted, acceptError := ReplyListener{listener}.Accept()
	if err := errors.Join(dialError, acceptError); err != nil {
		t.Fatal(err)
	}
	for _, transport := range []net.Conn{dialed, accepted} {
		t.Cleanup(func() { _ = transport.Close() })
		_ = transport.SetDeadline(time.Now().Add(time.Minute))
	}
	limits := Limits{MaxFrameSize: 1 << 20, MaxQueueSize: 64 << 20}
	return NewConn(dialed, limits), NewConn(accepted, limits)
}

func TestRepliesKeepTheirOrderBesideOtherSenders(t *testing.T) {
	const requestCount = 20_000
	client, server := newReplyPair(t)
	readError := make(chan error, 1)
	go func() {
		for {
			var request wirev1.RouterMessage
			if err := server.ReadMessage(&request); err != nil {
				readError <- err
				return
			}
			_ = server.SendReply(&request)
		}
	}()
	go func() {
		for id := range uint64(requestCount) {
			_ = client.SendMessage(&wirev1.RouterMessage{RequestId: id + 1})
			if id%100 == 0 {
				_ = server.SendMessage(&wirev1.RouterMessage{})
			}
		}
	}()
	for expectedID, otherCount := uint64(1), 0; expectedID <= requestCount || otherCount < requestCount/100; {
		var reply wirev1.RouterMessage
		switch err := client.ReadMessage(&reply); {
		case err == nil && reply.RequestId == 0:
			otherCount++
		case err == nil && reply.RequestId == expectedID:
			expectedID++
		default:
			t.Fatalf("request_id=%d error=%v, expected request_id=%d", reply.RequestId, err, expectedID)
		}
	}
	client.Close()
	if err := <-readError; !errors.Is(err, io.EOF) {
		t.Errorf("after the peer closed, error = %v, expected EOF", err)
	}
}

func TestQueuedReplyLeavesWithoutTheReader(t *testing.T) {
	for name, trigger := range map[string]func(server *Conn){
		"FlushReplies":    (*Conn).FlushReplies,
		"another sender":  func(server *Conn) { _ = server.Send(FrameHeartbeat) },
		"CloseAfterFlush": func(server *Conn) { server.CloseAfterFlush(time.Minute) },
	} {
		client, server := newReplyPair(t)
		if err := server.SendReply(&wirev1.RouterMessage{RequestId: 1}); err != nil || server.QueueSize() == 0 {
			t.Fatalf("error=%v queue_size=%d, expected a queued reply", err, server.QueueSize())
		}
		trigger(server)
		var reply wirev1.RouterMessage
		if err := client.ReadMessage(&reply); err != nil || reply.RequestId != 1 {
			t.Errorf("%s: request_id=%d error=%v, expected the reply", name, reply.RequestId, err)
		}
	}
}
