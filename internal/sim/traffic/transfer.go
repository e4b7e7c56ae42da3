package traffic

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/plan"
	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// startTransfers runs this process's share of one set of transfers, on devices drawn at random.
func (d *Devices) startTransfers(ctx context.Context, setIndex int) {
	p, settings := d.child.Plan, &d.traffic.Transfers[setIndex]
	source, random := d.getGroup(settings.Group), p.NewRandom("transfers in "+d.child.Process.Name, setIndex)
	header := requestHeader{kind: requestTransfer, downloadBytes: uint32(settings.Bytes)}
	if settings.Direction == scenario.Upload {
		header = requestHeader{kind: requestTransfer, uploadBytes: uint32(settings.Bytes)}
	}
	for range d.apportion(settings.Count, source) {
		member := source.members[random.IntN(len(source.members))]
		service := &p.Services[p.DrawService(member.Device, random)]
		d.operations.Go(func() {
			for isRunning := d.child.SleepUntil(ctx, 0); isRunning && d.child.Now() < p.Scenario.Duration; {
				isRunning = member.runTransfer(ctx, service, header) == nil || process.Sleep(ctx, redialDelay)
			}
		})
	}
}

// runTransfer carries out and records one transfer.
func (d *device) runTransfer(ctx context.Context, service *plan.Service, header requestHeader) error {
	child, client := d.owner.child, d.acquire()
	defer d.release()
	record := history.Transfer{Start: child.Now(), Identity: d.Identity}
	dialContext, cancel := d.owner.limitOperation(ctx, record.Start)
	defer cancel()
	opened := d.sendRequest(dialContext, client, scenario.DialEarly, service, header)
	err := opened.err
	isEligible := child.Truth.CanReachService(d.Site, d.routers, service, record.Start, child.Now()) && !d.wasOffSince(record.Start)
	if err == nil {
		err = d.exchangeBodies(opened, header)
		circuit := idleCircuit{conn: opened.conn, device: d, start: record.Start}
		isEligible = circuit.isEligible(record.Start, child.Now())
	}
	record.End = child.Now()
	record.Code = classifyError(err)
	record.Corrupt = errors.Is(err, errWrongReply)
	record.Ineligible = !isEligible
	history.Append(child.Recorder, record)
	if err != nil && isEligible {
		child.Logger.Warn("transfer failed", "start", record.Start, "identity", d.Identity, "error", err)
	}
	return err
}

// exchangeBodies returns nil when the host has verified the upload and closed the stream, or when the run ends.
func (d *device) exchangeBodies(opened reply, header requestHeader) error {
	child, conn := d.owner.child, opened.conn
	abortAtEnd := time.AfterFunc(child.Plan.Scenario.Duration-child.Now(), func() { _ = conn.Abort() })
	err := sendBody(conn, opened.seed, header.uploadBytes)
	if err == nil {
		err = receiveBody(conn, opened.seed, header.downloadBytes, func(byteCount int) { d.owner.downloadedBytes.Add(uint64(byteCount)) })
	}
	if err == nil {
		var extraBytes int64
		if extraBytes, err = io.Copy(io.Discard, conn); extraBytes > 0 {
			err = errWrongReply
		}
	}
	_ = conn.Close()
	if isCutShort := !abortAtEnd.Stop(); isCutShort && !errors.Is(err, errWrongReply) {
		return nil
	}
	return err
}
