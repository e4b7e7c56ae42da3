package gateway

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxTimeWitnessCount = 64
	timeQueryTimeout    = 500 * time.Millisecond
)

// timeQuery is pending until its first reply, so that one router cannot answer for the others.
type timeQuery struct {
	conn  *connection
	nonce uint64
}

// QueryClusterTime asks enrolled routers for cluster time, and reports whether
// any knew it. It returns the greatest answer plus the duration of the query,
// so an error can only shorten a lease.
func (g *Gateway) QueryClusterTime(ctx context.Context) (time.Time, bool) {
	witnesses := slices.DeleteFunc(g.listConnections(), func(conn *connection) bool { return conn.ingress == nil })
	witnesses = witnesses[:min(len(witnesses), maxTimeWitnessCount)]
	var random [8]byte
	rand.Read(random[:])
	nonce, answers := binary.BigEndian.Uint64(random[:]), make(chan int64, len(witnesses))
	g.mutex.Lock()
	for _, conn := range witnesses {
		g.timeQueries[timeQuery{conn, nonce}] = answers
	}
	g.mutex.Unlock()
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for _, conn := range witnesses {
			delete(g.timeQueries, timeQuery{conn, nonce})
		}
	}()

	ctx, cancel := context.WithTimeout(ctx, timeQueryTimeout)
	defer cancel()
	startedAt := time.Now()
	for _, conn := range witnesses {
		conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Time{Time: &wirev1.TimeRequest{Nonce: nonce}}})
	}
	var greatestMs int64
	for range witnesses {
		select {
		case timeMs := <-answers:
			greatestMs = max(greatestMs, timeMs)
		case <-ctx.Done():
		}
	}
	if greatestMs == 0 {
		return time.Time{}, false
	}
	return time.UnixMilli(greatestMs).Add(time.Since(startedAt)), true
}

func (g *Gateway) deliverTime(conn *connection, reply *wirev1.TimeReply) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	query := timeQuery{conn, reply.Nonce}
	if answers := g.timeQueries[query]; answers != nil {
		delete(g.timeQueries, query)
		// The channel has room for one answer from each witness.
		answers <- reply.TimeMs
	}
}
