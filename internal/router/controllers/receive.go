package controllers

import (
	"cmp"
	"math"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Receive handles a message from session, and may retain it. After an error the caller must Remove the session.
func (p *Pool) Receive(now clock.Instant, session *Session, message *wirev1.ControllerMessage) error {
	if session.isClosed {
		return nil
	}
	wasResponsive := session.IsResponsive()
	session.detector.Receive(now)
	p.Timers.Schedule(&session.timer, session.detector.Deadline())
	if message.Load != nil {
		session.load.Update(now, message.Load, p.Random)
	}
	if message.RequestId != 0 {
		session.handleReply(now, message)
	} else if err := p.handleNotice(now, session, message); err != nil {
		return err
	}
	if wasResponsive != session.IsResponsive() {
		p.superviseSavedCache()
		p.handler.HandleAvailability(now)
		p.Timers.Schedule(&p.waitTimer, now)
	}
	return nil
}

func (p *Pool) handleNotice(now clock.Instant, session *Session, message *wirev1.ControllerMessage) (err error) {
	if !session.isTrusted && (message.GetConfig() != nil || message.GetBlocks() != nil) {
		session.held = append(session.held, message)
		return nil
	}
	switch body := message.Body.(type) {
	case *wirev1.ControllerMessage_Status:
		err = p.handleStatus(now, session, body.Status)
		for ; err == nil && session.isTrusted && len(session.held) > 0; session.held = session.held[1:] {
			err = p.handleNotice(now, session, session.held[0])
		}
	case *wirev1.ControllerMessage_Config:
		p.handleConfig(now, session, body.Config)
	case *wirev1.ControllerMessage_Blocks:
		p.learnBlocks(now, session, body.Blocks)
	case *wirev1.ControllerMessage_Witness:
		report := p.buildWitnessReport(session.id)
		report.Nonce = body.Witness.GetNonce()
		session.Send(protocol.FlagUrgent, &wirev1.RouterMessage{Body: &wirev1.RouterMessage_Witness{Witness: report}})
	case *wirev1.ControllerMessage_Revoke:
		if session.isTrusted {
			p.handler.HandleRevoke(now, session.id, body.Revoke)
		}
	case *wirev1.ControllerMessage_Error:
		p.handleRefusal(now, body.Error)
		if err = apierror.FromProto(body.Error); apierror.CodeOf(err) == apierror.Conflict {
			p.recordConflict(now, session.id)
		}
	}
	return err
}

func (p *Pool) buildWitnessReport(receiver ids.Controller) *wirev1.WitnessReport {
	report := p.witness.BuildReport(receiver, p.ClusterEpoch(), p.FindDiskCounter(receiver), p.Clock.Now())
	report.EarlierEpochs = p.state.EarlierEpochs
	return report
}

func (p *Pool) handleStatus(now clock.Instant, session *Session, status *wirev1.Status) error {
	// A member that started with an empty disk has no cluster epoch.
	session.isTrusted = status.Ready || status.ClusterEpoch != nil
	if session.isTrusted {
		if err := p.adoptClusterEpoch(now, session, status.ClusterEpoch); err != nil {
			return err
		}
	}
	p.recordDiskCounter(session.id, status.DiskCounter)
	p.witness.ObserveStatus(session.id, status, p.Clock.Now())
	if session.status == nil {
		session.detector.Latency.Observe(now.Sub(session.sampledAt))
		// Hello is answered slowly after a controller's start, so the next heartbeat measures again.
		session.sampledAt = now.Add(-sampleInterval)
		p.Logger.Info("connected to controller", "controller_id", session.id, "log_index", status.Index)
		p.handler.ReportPresence(now, session)
	}
	hasOtherSlowLinks := !slices.Equal(session.status.GetSlowLinks(), status.SlowLinks)
	session.scoreStatus(now)
	// Under load every status has another list, and each call joins those of all controllers. The next heartbeat applies the further lists.
	if session.status = status; hasOtherSlowLinks && !p.hasAppliedSlowLinks {
		p.hasAppliedSlowLinks = true
		p.handler.HandleAvailability(now)
	}
	if status.Index >= p.settledIndex {
		session.behindSince = 0
	} else if session.behindSince == 0 && !session.isYoungerThan(currentAge) && p.HasIndex(p.settledIndex) {
		session.behindSince = now
	}
	if status.Beacon != nil && (p.beacon == nil || !session.isOutdated()) {
		p.beacon = status.Beacon
	}
	if status.Ready {
		p.recordAcceptance(now, session.id)
		p.Feed.handleStatus(now, session, status)
		p.applyChanges(now, status)
	}
	return nil
}

func (p *Pool) adoptClusterEpoch(now clock.Instant, source *Session, epoch *wirev1.ClusterEpoch) error {
	hasAdvanced, err := p.acceptClusterEpoch(epoch)
	for _, other := range p.sessions {
		// The next Hello tells a controller of an older epoch to stop. A survivor follows by itself, and would lose its view of the network.
		if hasAdvanced && other != source && !protocol.IsSurvivor(epoch, other.id) {
			p.Remove(now, other)
		}
	}
	if hasAdvanced {
		p.reopenBlocks(now)
	}
	return err
}

// applyChanges passes on what no other controller has announced already.
func (p *Pool) applyChanges(now clock.Instant, status *wirev1.Status) {
	heardIndex := p.changesIndex
	p.changesIndex = max(heardIndex, status.Index)
	changes := status.Changes
	if changes == nil {
		return
	}
	p.storeServiceStatements(changes.ServiceStatements)
	if changes.RevocationIndex != 0 && changes.RevocationIndex <= heardIndex {
		changes.Everything = false
		changes.Lost = nil
		changes.Identities = nil
		changes.Services = nil
		changes.Routers = nil
	}
	p.revocationIndex = max(p.revocationIndex, changes.RevocationIndex)
	p.handler.HandleChanges(now, changes)
}

// MayRevoke reports whether changes outdates an answer from index. isNamed says that changes lists a subject of the answer.
func MayRevoke(changes *wirev1.Changes, isNamed bool, index uint64) bool {
	return (isNamed || changes.Everything || protocol.ContainsIndex(changes.Lost, index)) && index < cmp.Or(changes.RevocationIndex, math.MaxUint64)
}

// ContainsID reports whether a controller's list has id.
func ContainsID[ID ~uint32](ascending []uint32, id ID) bool {
	_, isFound := slices.BinarySearch(ascending, uint32(id))
	return isFound
}

func (p *Pool) handleConfig(now clock.Instant, session *Session, config *wirev1.RouterConfig) {
	// config.Index is that of the last change of the routers, which may precede the refusal.
	if max(config.Index, session.status.GetIndex()) < p.removalIndex {
		return
	}
	p.removalIndex = 0
	isCurrent := p.AcceptConfig(config)
	p.handler.HandleConfig(now, config, isCurrent)
	for _, session := range p.sessions {
		if !p.IsMember(session.id, session.issuerKey) {
			p.Remove(now, session)
		}
	}
}

// handleRefusal handles a controller's refusal of the connection. Only one that the configuration causes has an index.
func (p *Pool) handleRefusal(now clock.Instant, refusal *apiv1.Error) {
	config := p.Config()
	if IsDenial(refusal) && config != nil && refusal.Index > config.Index && !p.IsRemoved() {
		p.Logger.Error("the cluster has deleted this router or replaced its key", "log_index", refusal.Index)
		p.removalIndex = refusal.Index
		p.handler.HandleRemoval(now)
	}
}
