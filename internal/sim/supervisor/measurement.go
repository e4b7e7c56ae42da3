package supervisor

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// A target is measured this long before its fault. The children have half of
	// that time to answer, and the shards the rest to read each other's scores.
	localMeasureLead       = 2 * time.Second
	distributedMeasureLead = 4 * time.Second
	// connectLead opens the requests for scores early. An earlier fault may have
	// congested the network by the time that they are due.
	connectLead = 8 * time.Second
	// fetchTimeout bounds an attempt once the scores are due.
	fetchTimeout    = time.Second
	fetchRetryDelay = 50 * time.Millisecond
	// maxScoreDelay is how long after its time a fault still waits for a shard.
	maxScoreDelay     = time.Minute
	readHeaderTimeout = 5 * time.Second
)

// measurementBoard has this shard's scores for each measured fault. Scores are
// frozen before anyone reads them, so every shard picks the same nodes.
type measurementBoard struct {
	// mutex guards the entries' scores, and is a leaf in the lock order.
	mutex   sync.Mutex
	entries map[int]*measurement
}

type measurement struct {
	scores timeline.Scores
	// awaitedCount counts the children that have not answered.
	awaitedCount int
	frozen       chan struct{}
	freeze       func()
	// merged delivers the scores of all shards once.
	merged chan timeline.Scores
}

func newMeasurementBoard(faults []scenario.Fault) *measurementBoard {
	board := &measurementBoard{entries: map[int]*measurement{}}
	for index := range faults {
		if faults[index].Target.IsMeasured() {
			entry := &measurement{scores: timeline.Scores{}, frozen: make(chan struct{}), merged: make(chan timeline.Scores, 1)}
			entry.freeze = sync.OnceFunc(func() { close(entry.frozen) })
			board.entries[index] = entry
		}
	}
	return board
}

// awaitAnswers freezes the scores after count answers or after timeout, because
// a paused or dead controller never answers.
func (b *measurementBoard) awaitAnswers(faultIndex, count int, timeout time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.entries[faultIndex]
	if entry.awaitedCount = count; count == 0 {
		entry.freeze()
	}
	time.AfterFunc(timeout, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		entry.freeze()
	})
}

func (b *measurementBoard) addScores(report process.Measurement) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.entries[report.FaultIndex]
	select {
	case <-entry.frozen:
	default:
		maps.Copy(entry.scores, report.Scores)
		if entry.awaitedCount--; entry.awaitedCount == 0 {
			entry.freeze()
		}
	}
}

func (b *measurementBoard) waitForScores(ctx context.Context, faultIndex int) (timeline.Scores, error) {
	entry, exists := b.entries[faultIndex]
	if !exists {
		return nil, fmt.Errorf("fault index=%d has no measured target", faultIndex)
	}
	select {
	case <-entry.frozen:
		return entry.scores, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serve publishes the scores. A request changes nothing.
func (b *measurementBoard) serve(address string) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/scores/{fault}", func(response http.ResponseWriter, request *http.Request) {
		var scores timeline.Scores
		faultIndex, err := strconv.Atoi(request.PathValue("fault"))
		if err == nil {
			scores, err = b.waitForScores(request.Context(), faultIndex)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusNotFound)
			return
		}
		_ = json.NewEncoder(response).Encode(scores)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

func (s *supervisor) getMeasureLead() time.Duration {
	if s.isDistributed() {
		return distributedMeasureLead
	}
	return localMeasureLead
}

// measureTarget scores this shard's candidates shortly before a measured fault.
func (s *supervisor) measureTarget(ctx context.Context, faultIndex int) {
	fault := &s.resolver.Faults[faultIndex]
	if !s.SleepUntil(ctx, fault.At-s.getMeasureLead()) {
		return
	}
	slots := slices.DeleteFunc(slices.Clone(s.slots), func(slot *slot) bool { return slot.Role != fault.Target.Role })
	s.measurements.awaitAnswers(faultIndex, len(slots), s.getMeasureLead()/2)
	for _, slot := range slots {
		slot.sendNotice(process.Notice{Measure: &faultIndex})
	}
}

// gatherScores merges the scores of the shards that hold candidates. A slow
// shard delays the fault here, and never changes which nodes it picks.
func (s *supervisor) gatherScores(ctx context.Context, faultIndex int) {
	fault := &s.resolver.Faults[faultIndex]
	if !s.SleepUntil(ctx, max(0, fault.At-s.getMeasureLead()-connectLead)) {
		return
	}
	shards := map[int]bool{}
	for _, planned := range s.Layout.Processes {
		if planned.Role == fault.Target.Role {
			shards[planned.Shard] = true
		}
	}
	ctx, cancel := context.WithDeadline(ctx, s.ToTime(fault.At+maxScoreDelay))
	defer cancel()
	var (
		group  errgroup.Group
		mutex  sync.Mutex
		merged = timeline.Scores{}
	)
	for shard := range shards {
		group.Go(func() error {
			scores, err := s.fetchScores(ctx, shard, faultIndex)
			for err != nil && process.Sleep(ctx, fetchRetryDelay) {
				scores, err = s.fetchScores(ctx, shard, faultIndex)
			}
			if err != nil {
				return fmt.Errorf("get the scores of shard %d for the fault at %s: %w", shard, fault.At, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(merged, scores)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		s.abort(err)
		return
	}
	s.measurements.entries[faultIndex].merged <- merged
}

// shardClient uses no proxy from the environment.
var shardClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (s *supervisor) fetchScores(ctx context.Context, shard, faultIndex int) (scores timeline.Scores, err error) {
	if shard == s.options.Shard {
		return s.measurements.waitForScores(ctx, faultIndex)
	}
	due := s.resolver.Faults[faultIndex].At - s.getMeasureLead()/2
	ctx, cancel := context.WithDeadline(ctx, s.ToTime(max(due, s.Now())+fetchTimeout))
	defer cancel()
	url := fmt.Sprintf("http://%s/v1/scores/%d", s.Addresses.GetShardEndpoint(shard).Dial, faultIndex)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := shardClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&scores)
	return scores, err
}
