package gateway

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxWitnessCount     = 64
	witnessQueryTimeout = 500 * time.Millisecond
)

// witnessQuery is pending until its first reply, so that one router cannot answer for the others.
type witnessQuery struct {
	conn  *Connection
	nonce uint64
}

type witnessAnswer struct {
	router ids.Router
	report *wirev1.WitnessReport
}

// QueryWitnesses asks enrolled routers for a report, and returns those that
// arrive within witnessQueryTimeout. Their signatures are unverified.
func (g *Gateway) QueryWitnesses(ctx context.Context) map[ids.Router]*wirev1.WitnessReport {
	witnesses := slices.DeleteFunc(g.listConnections(), func(conn *Connection) bool { return conn.ingress == nil })
	return g.queryConnections(ctx, witnesses[:min(len(witnesses), maxWitnessCount)])
}

func (g *Gateway) queryConnections(ctx context.Context, witnesses []*Connection) map[ids.Router]*wirev1.WitnessReport {
	var random [8]byte
	rand.Read(random[:])
	nonce := binary.BigEndian.Uint64(random[:])
	answers := make(chan witnessAnswer, len(witnesses))
	g.mutex.Lock()
	for _, conn := range witnesses {
		g.witnessQueries[witnessQuery{conn, nonce}] = answers
	}
	g.mutex.Unlock()
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for _, conn := range witnesses {
			delete(g.witnessQueries, witnessQuery{conn, nonce})
		}
	}()

	ctx, cancel := context.WithTimeout(ctx, witnessQueryTimeout)
	defer cancel()
	for _, conn := range witnesses {
		conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Witness{Witness: &wirev1.WitnessRequest{Nonce: nonce}}})
	}
	reports := make(map[ids.Router]*wirev1.WitnessReport)
	for range witnesses {
		select {
		case answer := <-answers:
			reports[answer.router] = answer.report
		case <-ctx.Done():
		}
	}
	return reports
}

func (g *Gateway) deliverWitnessReport(conn *Connection, report *wirev1.WitnessReport) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	query := witnessQuery{conn, report.GetNonce()}
	if answers := g.witnessQueries[query]; answers != nil {
		delete(g.witnessQueries, query)
		// The channel has room for one answer from each witness.
		answers <- witnessAnswer{conn.id, report}
	}
}
