package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/controller/accesslog"
	"github.com/wirrin-logistics/holdfast/internal/controller/audit"
	"github.com/wirrin-logistics/holdfast/internal/controller/consensus"
	"github.com/wirrin-logistics/holdfast/internal/controller/presence"
	"github.com/wirrin-logistics/holdfast/internal/controller/routerapi"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Names in the data directory.
const (
	accessLogName    = "access-log"
	auditMarkersName = "audit-file-markers"
	presenceName     = "presence"
	deletedNamesName = "deleted-names"
)

const rollbackCheckInterval = 250 * time.Millisecond

// recorder is the routerapi.Observer that feeds presence and the audit log.
type recorder struct {
	store       *store.Store
	audit       *audit.Log
	devices     *presence.Table
	failedDials repeatFilter
	// lostCircuitMutex limits lostCircuitTasks to one processor.
	lostCircuitTasks sync.WaitGroup
	lostCircuitMutex sync.Mutex
}

func (c *Controller) startRecorder() error {
	config, logger := c.options.Config, c.options.Logger
	log := audit.New(c.options.Credentials.Name, c.node.Lease().Status)
	c.recorder = &recorder{store: c.store, audit: log, devices: presence.NewTable(log.ReadTimeMs)}
	maxSize, err := config.ParseAccessLogSize()
	if err != nil {
		return fmt.Errorf("access_log_size: %w", err)
	}
	// The file must get the gaps that the start records, but its writer may read log only once that is loaded.
	var fileSubscription *audit.Subscription
	if config.AuditFile != "" {
		if fileSubscription, err = log.Subscribe(nil); err != nil {
			return err
		}
	}
	hasLostAccessLog := false
	if maxSize > 0 {
		directory := filepath.Join(config.DataDirectory, accessLogName)
		_, statError := c.options.FS.Stat(directory)
		if err := log.OpenStores(accesslog.Options{FS: c.options.FS, Directory: directory, MaxSize: maxSize, Logger: logger}); err != nil {
			return fmt.Errorf("open the access log: %w", err)
		}
		// Only the first start of a new cluster's controller has no earlier events.
		if status := c.node.Status(); statError != nil && (c.store.Current().Index() == 0 || status.Epoch > 0 || !status.IsFirstStart) {
			log.RecordGap(c.options.Credentials.Name, "started with no access log, so it holds no earlier record")
			hasLostAccessLog = true
		}
	}
	file := presence.File{Path: filepath.Join(config.DataDirectory, presenceName), ClusterID: c.options.Credentials.ClusterID, Logger: logger}
	c.recorder.devices.Load(file)
	namesPath := filepath.Join(config.DataDirectory, deletedNamesName)
	if err := log.LoadNames(namesPath, c.store.Current()); err != nil {
		logger.Error("the access log will name objects that were deleted before this start by their IDs", "error", err)
	}
	if err := c.startAuditFile(fileSubscription); err != nil {
		return err
	}
	c.startDiskWorkers(log.RunWriters, func(ctx context.Context) { c.recorder.devices.Run(ctx, file, c.store.Current) },
		func(ctx context.Context) { log.FollowDeletions(ctx, c.store, namesPath, logger) })
	c.closers = append(c.closers, c.recorder.lostCircuitTasks.Wait)
	replayed := c.writeAuditor.Attach(log)
	// An empty disk also lacks what witnesses have heard, and the gap above covers all of that.
	if !hasLostAccessLog {
		c.startDiskWorkers(c.recordDiskRollback)
	}
	c.startDiskWorkers(func(ctx context.Context) {
		if err := log.RecordMissingWrites(ctx, replayed); err != nil && ctx.Err() == nil {
			logger.Error("the access log may lack the last writes before this start", "error", err)
		}
	})
	return nil
}

// recordDiskRollback records a gap once consensus finds that the disk is an old copy, which a late witness may show at any time.
func (c *Controller) recordDiskRollback(ctx context.Context) {
	// A controller that joins a conversion has discarded only its Raft log.
	archivePath := filepath.Join(c.options.Config.DataDirectory, consensus.ArchiveName)
	if _, err := c.options.FS.Stat(archivePath); err == nil && c.node.Status().IsFirstStart {
		return
	}
	for !c.node.Status().IsDiskRolledBack {
		if ctx.Err() != nil {
			return
		}
		select {
		case <-time.After(rollbackCheckInterval):
		case <-ctx.Done():
		}
	}
	c.recorder.audit.RecordGap(c.options.Credentials.Name, "started on an old copy of its disk, so its records since that copy are missing")
}

func (c *Controller) startAuditFile(subscription *audit.Subscription) error {
	if subscription == nil {
		return nil
	}
	config := c.options.Config
	markers := accesslog.RunMarkers{FS: c.options.FS, Directory: filepath.Join(config.DataDirectory, auditMarkersName)}
	file, err := audit.OpenFile(config.AuditFile, markers, c.options.Logger)
	if err != nil {
		return fmt.Errorf("open audit_file: %w", err)
	}
	c.startDiskWorkers(func(ctx context.Context) { file.Run(ctx, subscription) })
	return nil
}

// startDiskWorkers ends their context after everything that starts later has closed, so that they
// receive its last events. A stalled disk delays Close by at most handoverTimeout.
func (c *Controller) startDiskWorkers(workers ...func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{}, len(workers))
	for _, run := range workers {
		go func() {
			run(ctx)
			ended <- struct{}{}
		}()
	}
	c.closers = append(c.closers, func() {
		cancel()
		timeout := time.After(handoverTimeout)
		for range workers {
			select {
			case <-ended:
			case <-timeout:
				return
			}
		}
	})
}

// ObserveDevices implements routerapi.Observer, as do the next three methods.
func (r *recorder) ObserveDevices(router ids.Router, report *wirev1.DeviceReport) {
	r.devices.ApplyReport(r.store.Current(), router, report)
}

func (r *recorder) ObserveCircuits(router ids.Router, incarnation ids.Incarnation, report *wirev1.CircuitReport) {
	r.audit.RecordCircuits(r.store.Current(), router, incarnation, report)
}

func (r *recorder) ObserveTerminators(router ids.Router, report *wirev1.PresenceReport) {
	r.devices.RecordHosts(r.store.Current(), router, report)
}

func (r *recorder) ObserveDisconnect(router ids.Router, silence time.Duration) {
	r.devices.EndFeed(router, silence.Milliseconds())
}

func (r *recorder) recordEvent(event routerapi.AuditEvent) {
	if table := event.LostCircuits; table != nil {
		heardAtMs := r.audit.ReadTimeMs() - event.Silence.Milliseconds()
		// The gateway holds its mutex, and a lost region has millions of circuits.
		r.lostCircuitTasks.Go(func() {
			r.lostCircuitMutex.Lock()
			defer r.lostCircuitMutex.Unlock()
			r.audit.RecordLostCircuits(r.store.Current(), table.List(), heardAtMs)
		})
	}
	holder := presence.Holder{Role: pki.RoleIdentity, ID: uint32(event.IdentityID)}
	if event.HasBadCredentials {
		r.devices.RecordRefusal(holder, apierror.ToProto(event.Err).Message)
	}
	if event.Kind == routerapi.AuditRenewal {
		snapshot := r.store.Current()
		if event.IdentityID == 0 {
			holder = presence.Holder{Role: pki.RoleRouter, ID: snapshot.RouterByName(event.Router).GetId()}
		}
		r.devices.RecordIssuance(holder)
		return
	}
	if event.Service != "" && errors.Is(event.Err, apierror.PermissionDenied) {
		r.devices.RecordDenial(event.Identity, event.Service)
	}
	if !r.audit.HasReceiver(event.Kind) || routerapi.IsFailedDial(event.Err) && !r.failedDials.admit(time.Now(), event.Identity, event.Service, event.Host) {
		return
	}
	if event.Identity == "" {
		event.Identity = cmp.Or(event.CertificateName, r.audit.FindName(r.store.Current(), apiv1.Kind_KIND_IDENTITY, uint32(event.IdentityID)))
	}
	detail := event.Operation
	if event.Identity != "" && event.Router != "" {
		detail += " through " + event.Router
	}
	r.audit.Record(&apiv1.AuditEvent{
		Type: event.Kind, Actor: cmp.Or(event.Identity, event.Router), Target: event.Service, Detail: detail, Index: event.Index, Count: uint64(event.Count),
		Identity: event.Identity, Service: event.Service, Host: event.Host, Router: event.Router, OperationId: event.OperationID,
	}, event.Err)
}
