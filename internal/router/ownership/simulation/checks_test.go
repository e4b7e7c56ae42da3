package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/router/ownership"
)

func (w *world) checkStreams() {
	for _, t := range w.transfers {
		state := t.client.conn.State()
		switch {
		case t.revokedIndex != 0 && state.Failure == nil:
			w.fail("revoked stream %d is still open", t.identity)
		case !t.longLived:
			t.checkFinished()
		case t.mustSurvive() && (!state.Attached || t.client.readSize != t.host.writtenSize || t.host.readSize != t.client.writtenSize):
			w.fail("stream %d has not caught up: client read %d of %d, host read %d of %d, state %+v",
				t.identity, t.client.readSize, t.host.writtenSize, t.host.readSize, t.client.writtenSize, state)
		}
	}
}

// checkTables requires each circuit that a client holds to be at its ingress, at
// its egress and at exactly one controller, and nothing else anywhere. An idle
// stream holds two circuits if the host's answer on the newer one was lost.
func (w *world) checkTables() {
	var clientCount, ingressCount, egressCount int
	for _, id := range edgeIDs {
		r := w.routers[id]
		for _, accepted := range r.connections {
			if accepted.host == nil && !accepted.broken {
				clientCount += len(accepted.channels)
			}
		}
		ingressCount, egressCount = ingressCount+r.ingress.Len(), egressCount+r.egress.Len()
		unowned := maps.Clone(r.circuits)
		for _, owner := range w.controllers {
			for record := range owner.peers[id].table.All() {
				expected, live := unowned[record.ID.Sequence]
				if !live || expected.Controller != owner.id || expected.Epoch != record.Epoch || fmt.Sprint(record.Path) != expected.Path.String() {
					w.fail("controller %d holds %+v, but its ingress has %+v", owner.id, record, r.circuits[record.ID.Sequence])
				}
				delete(unowned, record.ID.Sequence)
			}
		}
		if len(unowned) > 0 {
			w.fail("no controller holds circuits %v of router %d", slices.Sorted(maps.Keys(unowned)), id)
		}
	}
	if ingressCount != clientCount || egressCount != clientCount {
		w.fail("clients hold %d circuits, ingresses %d and egresses %d", clientCount, ingressCount, egressCount)
	}
}

// checkBackupPaths requires every stream that could have a backup path to
// finish past a transit crash with no controller alive.
func (w *world) checkBackupPaths() {
	protected := slices.DeleteFunc(slices.Clone(w.transfers), func(t *transfer) bool { return !t.longLived || !t.mustSurvive() || !t.canHaveBackup() })
	for _, dead := range w.controllers {
		dead.crash(time.Hour)
	}
	w.crashTransit()
	for _, t := range protected {
		t.finish()
	}
	w.advance(backupLimit)
	for _, t := range protected {
		t.checkFinished()
	}
}

// listCircuits returns the latest event of each circuit of an open stream.
func (t *transfer) listCircuits() []ownership.Event {
	var circuits []ownership.Event
	for _, number := range slices.Sorted(maps.Keys(t.connection.channels)) {
		circuits = append(circuits, t.connection.router.circuits[t.connection.channels[number].routed.GetSequence()])
	}
	return circuits
}

func (t *transfer) canHaveBackup() bool {
	return !slices.ContainsFunc(t.listCircuits(), func(circuit ownership.Event) bool {
		path := circuit.Path
		return path.Len() > 1 && t.controllers[0].findPath(path.Source(), path.Destination(), nil, path.IDs()) == nil
	})
}

func (w *world) crashTransit() {
	crashed := drawItem(w.scheduler, transitIDs...)
	w.trace("transit router %d crashes for good", crashed)
	w.pathsStayIntact = false
	w.failLinks(crashed, time.Hour)
}

// checkReplacedBackups gives the owners 2 s from detection to replace the backups that a crash broke.
func (w *world) checkReplacedBackups() {
	w.crashTransit()
	w.advance(linkSilenceTimeout + backupLimit)
	w.checkBackupPaths()
}

// checkIdleCircuits requires that unreported loss on one link, for longer than
// an egress waits for a confirmation, closes no circuit that avoids the link.
func (w *world) checkIdleCircuits() {
	const duration = 75 * time.Second
	lossy := w.drawLink()
	crossesLink := func(circuit ownership.Event) bool {
		return circuit.Path.Contains(lossy.Link) || circuit.Path.Contains(lossy.reverse.Link)
	}
	var intact []ownership.Event
	for _, t := range w.transfers {
		// A stream that loses one of two circuits replaces both.
		if t.longLived && t.mustSurvive() && !slices.ContainsFunc(t.listCircuits(), crossesLink) {
			intact = append(intact, t.listCircuits()...)
		}
	}
	w.trace("link %v drops frames", lossy.Link)
	w.pathsStayIntact = false
	w.dropFrames(lossy, duration)
	w.advance(duration)
	for _, event := range intact {
		circuit := event.Circuit
		if _, live := w.routers[circuit.Ingress].circuits[circuit.Sequence]; !live {
			w.fail("circuit %s was closed by loss on link %v, which it does not cross", circuit, lossy.Link)
		}
	}
}
