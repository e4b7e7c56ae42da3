package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const (
	maxWitnessCount     = 64
	witnessQueryTimeout = 500 * time.Millisecond
)

// QueryWitnesses asks enrolled routers for a report, and returns those that
// arrive within witnessQueryTimeout. Their signatures are unverified.
func (g *Gateway) QueryWitnesses(ctx context.Context) map[ids.Router]*wirev1.WitnessReport {
	witnesses := slices.DeleteFunc(g.listConnections(), func(conn *Connection) bool { return conn.ingress == nil })
	return queryConnections(ctx, witnesses[:min(len(witnesses), maxWitnessCount)]...)
}

func queryConnections(ctx context.Context, witnesses ...*Connection) map[ids.Router]*wirev1.WitnessReport {
	ctx, cancel := context.WithTimeout(ctx, witnessQueryTimeout)
	defer cancel()
	nonce, answers := rand.Uint64(), make([]chan *wirev1.WitnessReport, len(witnesses))
	for index, conn := range witnesses {
		answers[index] = make(chan *wirev1.WitnessReport, 1)
		conn.pushMutex.Lock()
		conn.witnessAnswers[nonce] = answers[index]
		conn.pushMutex.Unlock()
		conn.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Witness{Witness: &wirev1.WitnessRequest{Nonce: nonce}}})
		context.AfterFunc(ctx, func() { conn.endWitnessQuery(nonce, nil) })
	}
	reports := map[ids.Router]*wirev1.WitnessReport{}
	for index, conn := range witnesses {
		select {
		case report := <-answers[index]:
			if report != nil {
				reports[conn.id] = report
			}
		case <-conn.released:
		}
	}
	return reports
}

// endWitnessQuery delivers the first answer to a query. report is nil after a timeout.
func (c *Connection) endWitnessQuery(nonce uint64, report *wirev1.WitnessReport) {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	if answer := c.witnessAnswers[nonce]; answer != nil {
		delete(c.witnessAnswers, nonce)
		answer <- report
	}
}
