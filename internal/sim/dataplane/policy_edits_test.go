package dataplane

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

var editActions = []apiv1.Action{apiv1.Action_ACTION_DIAL, apiv1.Action_ACTION_BIND, apiv1.Action_ACTION_USE_ROUTER}

func selectAny(attributes ...string) *apiv1.Selector { return &apiv1.Selector{AnyOf: attributes} }

func newPolicy(name string, action apiv1.Action, identities, targets *apiv1.Selector) *apiv1.Policy {
	if action == apiv1.Action_ACTION_USE_ROUTER {
		return &apiv1.Policy{Name: name, Action: action, Identities: identities, Routers: targets}
	}
	return &apiv1.Policy{Name: name, Action: action, Identities: identities, Services: targets}
}

// newLargePolicy grants nothing, and fits in no status.
func newLargePolicy(version int) *apiv1.Policy {
	var attributes []string
	for index := range 1500 {
		attributes = append(attributes, fmt.Sprintf("%050d-%050d", version, index))
	}
	return newPolicy("large", apiv1.Action_ACTION_DIAL, selectAny(attributes...), selectAny("unused"))
}

func (d *device) newIdentityWith(attributes ...string) *apiv1.Identity {
	identity := d.newIdentity(false)
	identity.Attributes = attributes
	return identity
}

// replaceNamedPolicies returns the edit after which every permission comes from the attribute red, which every object has.
func (w *world) replaceNamedPolicies() *apiv1.Transaction {
	var objects []proto.Message
	for _, d := range w.devices {
		objects = append(objects, d.newIdentityWith("red"))
	}
	for _, r := range w.routers {
		objects = append(objects, r.newObjectWith("red"))
	}
	for _, name := range serviceNames {
		objects = append(objects, &apiv1.Service{Name: name, Attributes: []string{"red"}})
	}
	for _, action := range editActions {
		objects = append(objects, newPolicy(action.String(), action, selectAny("red"), selectAny("red")))
	}
	edit := store.Put(objects...)
	for _, held := range w.permissions {
		edit.Deletes = append(edit.Deletes, newDeletion(apiv1.Kind_KIND_POLICY, held.String()).Deletes...)
	}
	return edit
}

func (r *router) newObjectWith(attributes ...string) *apiv1.Router {
	object := r.newObject(false)
	object.Attributes = attributes
	return object
}

func (w *world) drawAttributes() []string {
	return drawItem(w, []string{"red"}, []string{"blue"}, []string{"blue", "red"}, []string{"blue", "red"})
}

func (w *world) drawSelector() *apiv1.Selector {
	return drawItem(w, &apiv1.Selector{All: true}, selectAny(w.drawAttributes()...), selectAny(w.drawAttributes()...), &apiv1.Selector{AllOf: w.drawAttributes()})
}

func (w *world) drawPolicy() proto.Message {
	action := drawItem(w, editActions[0], editActions[0], editActions[1], editActions[2])
	return newPolicy(action.String(), action, w.drawSelector(), w.drawSelector())
}

func (w *world) drawService() proto.Message {
	return &apiv1.Service{Name: drawItem(w, serviceNames...), Attributes: w.drawAttributes()}
}

// editTwoObjects changes a policy and something that it may select, in one transaction or in two.
func (w *world) editTwoObjects() (undo func()) {
	identity := drawItem(w, w.devices...).newIdentityWith(w.drawAttributes()...)
	router := drawItem(w, w.routers[:edgeCount]...).newObjectWith(w.drawAttributes()...)
	objects := []proto.Message{drawItem[proto.Message](w, identity, identity, router, w.drawService()), w.drawPolicy()}
	if w.random.IntN(2) == 0 {
		slices.Reverse(objects)
	}
	if w.random.IntN(5) == 0 {
		objects = append(objects, newLargePolicy(len(w.log)))
		w.counts["edits in pages"]++
	}
	w.counts["revocations"]++
	w.trace("index=%d changes %v", w.log[len(w.log)-1].index+1, objects[:2])
	if w.random.IntN(2) == 0 {
		w.commit(store.Put(objects...))
	} else if w.commit(store.Put(objects[0])) != 0 {
		w.schedule(w.drawDuration(0, drawItem(w, 10*time.Millisecond, time.Second)), func() { w.commit(store.Put(objects[1:]...)) })
	}
	return func() {}
}

// loseInformedControllers leaves one survivor, which has missed an edit that the routers may have heard of.
func (w *world) loseInformedControllers() (undo func()) {
	survivor := drawItem(w, w.controllers...)
	undoFaults, isUndone := []func(){survivor.isolate()}, false
	w.editTwoObjects()
	w.schedule(w.drawDuration(0, 1500*time.Millisecond), func() {
		others := w.listProcesses(func(p *process) bool { return isController(p) && p != survivor.process })
		if !isUndone {
			undoFaults = append(undoFaults, w.cut(others, w.listProcesses(isRouter), false))
			w.counts["survivors that are behind"]++
		}
	})
	return func() {
		isUndone = true
		for _, undo := range undoFaults {
			undo()
		}
	}
}

// loadSnapshot restarts c with state at index, and with no history of changes.
func (c *controller) loadSnapshot(state *store.Snapshot, index uint64) {
	var backup bytes.Buffer
	must(state.WriteTo(&backup))
	c.crash(stateExited)
	c.store = store.New()
	check(c.store.Restore(&backup))
	c.store.Publish(index)
	c.oracle.hasHistoryGap = true
}

func (w *world) reloadController() (undo func()) {
	c := drawItem(w, w.controllers...)
	c.loadSnapshot(c.store.Current(), c.store.Current().Index())
	return c.restart
}

// recoverWithout continues the log in a new epoch, which lost never joins.
func (w *world) recoverWithout(lost *controller) {
	lost.isolationCount++
	w.forceRecovery(slices.DeleteFunc(slices.Clone(w.controllers), func(c *controller) bool { return c == lost })...)
	w.commit(newDeletion(apiv1.Kind_KIND_CONTROLLER, lost.name))
}

// lagFollowers leaves the next writes to the first controller.
func (w *world) lagFollowers(isLagging bool) {
	for _, c := range w.controllers[1:] {
		c.isLagging = isLagging
	}
}

func (w *world) loseWritesInRecovery() {
	w.lagFollowers(true)
	w.editTwoObjects()
	w.schedule(2*time.Second, func() {
		w.recoverWithout(w.controllers[0])
		w.counts["recoveries"]++
	})
}

// restoreBackup returns the cluster to the state of 5 s ago.
func (w *world) restoreBackup() {
	source := w.controllers[1]
	backup, entryCount := source.store.Current(), source.appliedCount
	w.schedule(5*time.Second, func() {
		for _, c := range w.controllers[1:] {
			c.loadSnapshot(backup, backup.Index())
			c.appliedCount = entryCount
		}
		w.recoverWithout(w.controllers[0])
		for _, c := range w.controllers[1:] {
			// A restored store first publishes the new epoch.
			c.applyEntry()
			c.loadSnapshot(c.store.Current(), firstRecoveredIndex)
			c.restart()
		}
		w.counts["restores"]++
	})
}

// divergeHistories gives the first controller another policy and service than the others at one index, until a recovery.
func (w *world) divergeHistories() {
	first := w.controllers[0]
	w.lagFollowers(true)
	if w.commit(store.Put(w.drawPolicy(), w.drawService())) != 0 {
		for first.appliedCount < len(w.log) {
			first.applyEntry()
			first.appliedState.currentAt = w.now
		}
		w.log[len(w.log)-1].command = must(store.EncodeCommand(store.Put(w.drawPolicy(), w.drawService())))
		w.counts["diverged histories"]++
	}
	w.lagFollowers(false)
	w.schedule(5*time.Second, func() {
		w.recoverWithout(first)
		w.clusterEpoch.Id = binary.BigEndian.AppendUint32(w.clusterEpoch.Id, uint32(protocol.DivergenceMarker))
	})
}

// editAttributes returns a profile whose permissions come from attributes, which only the oracle follows. startEpoch may be nil.
func editAttributes(startEpoch func(*world), listFaults func(*world) []fault) profile {
	return func(w *world, period time.Duration) {
		w.commit(w.replaceNamedPolicies())
		w.scheduleFaults(period-2*time.Second, 4+w.random.IntN(12), w.editTwoObjects)
		w.scheduleFaults(period, w.random.IntN(5), listFaults(w)...)
		if startEpoch != nil {
			w.schedule(w.drawDuration(time.Second, period-6*time.Second), func() { startEpoch(w) })
		}
		for range 40 {
			w.schedule(w.drawDuration(0, period), func() {
				if client := drawItem(w, w.clients...); client.state == stateRunning {
					client.dial(drawItem(w, serviceNames...), requestPattern)
				}
			})
		}
		w.schedule(period+1500*time.Millisecond, func() {
			for _, action := range editActions {
				w.commit(store.Put(newPolicy(action.String(), action, &apiv1.Selector{All: true}, &apiv1.Selector{All: true})))
			}
		})
		for _, d := range w.devices {
			w.settledAt[d] = w.now.Add(period + 1500*time.Millisecond + rebindBound)
		}
	}
}

func listControlFaults(w *world) []fault {
	return []fault{w.loseInformedControllers, w.loseInformedControllers, w.strandRouter, w.cutControl, w.delayControl, w.stopRouter, w.stopDevice}
}

func listRestartFaults(w *world) []fault {
	return append(listControlFaults(w), w.reloadController, w.reloadController, w.stopController)
}

// listRouterFaults leaves the controllers to a change of epoch.
func listRouterFaults(w *world) []fault { return []fault{w.cutControl, w.delayControl, w.stopRouter} }

func TestPolicyEdits(t *testing.T) {
	const seedCount = 120
	if testing.Short() {
		t.Skip("takes over 5 s")
	}
	runSeeds(t, []runKind{
		{editAttributes(nil, listControlFaults), defaultLimits, usualPeriods},
		{editAttributes(nil, listControlFaults), mixedLimits, usualPeriods},
		{editAttributes(nil, listRestartFaults), mixedLimits, usualPeriods},
		{editAttributes((*world).loseWritesInRecovery, listRouterFaults), defaultLimits, usualPeriods},
		{editAttributes((*world).restoreBackup, listRouterFaults), defaultLimits, usualPeriods},
		{editAttributes((*world).divergeHistories, listRouterFaults), defaultLimits, usualPeriods},
	}, seedCount,
		"successful dials", "failed dials", "edits in pages", "survivors that are behind", "recoveries", "restores", "diverged histories",
		"opens that the oracle has judged", "allows of the replica", "allows from ahead of the feed", "refusals that the feed shares",
	)
}
