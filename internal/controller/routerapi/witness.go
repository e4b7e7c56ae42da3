package routerapi

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

const maxWitnessCount = 64

// QueryWitnesses asks enrolled routers for a report, and returns those that
// arrive within protocol.WitnessQueryTimeout. Their signatures are unverified.
func (g *Gateway) QueryWitnesses(ctx context.Context) map[ids.Router]*wirev1.WitnessReport {
	witnesses := slices.DeleteFunc(g.listConnections(), func(conn *Connection) bool { return conn.ingress == nil })
	answers := make([]*wirev1.WitnessReport, min(len(witnesses), maxWitnessCount))
	var queries sync.WaitGroup
	for index := range answers {
		queries.Go(func() { answers[index] = witnesses[index].queryWitness(ctx) })
	}
	queries.Wait()
	reports := map[ids.Router]*wirev1.WitnessReport{}
	for index, report := range answers {
		if report != nil {
			reports[witnesses[index].id] = report
		}
	}
	return reports
}

// queryWitness returns nil unless the router answers in time.
func (c *Connection) queryWitness(ctx context.Context) (report *wirev1.WitnessReport) {
	nonce, answer := rand.Uint64(), make(chan *wirev1.WitnessReport, 1)
	c.witnessAnswers.Store(nonce, answer)
	defer c.witnessAnswers.Delete(nonce)
	c.send(&wirev1.ControllerMessage{Body: &wirev1.ControllerMessage_Witness{Witness: &wirev1.WitnessRequest{Nonce: nonce}}})
	select {
	case report = <-answer:
	case <-time.After(protocol.WitnessQueryTimeout):
	case <-c.released:
	case <-ctx.Done():
	}
	return report
}
