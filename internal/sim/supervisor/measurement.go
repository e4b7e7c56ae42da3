package supervisor

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/sim/process"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

const (
	// measureLead is how long before its fault a target is measured.
	measureLead = 2 * time.Second
	// measureTimeout is how long the children have to answer.
	measureTimeout    = 900 * time.Millisecond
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
	frozen chan struct{}
}

func newMeasurementBoard(faults []scenario.Fault) *measurementBoard {
	board := &measurementBoard{entries: map[int]*measurement{}}
	for index := range faults {
		if faults[index].Target.IsMeasured() {
			board.entries[index] = &measurement{scores: timeline.Scores{}, frozen: make(chan struct{})}
		}
	}
	return board
}

func (b *measurementBoard) addScores(report process.Measurement) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.entries[report.FaultIndex]
	select {
	case <-entry.frozen:
	default:
		maps.Copy(entry.scores, report.Scores)
	}
}

func (b *measurementBoard) freeze(faultIndex int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	close(b.entries[faultIndex].frozen)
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

// measureTargets scores this shard's candidates shortly before each measured fault.
func (s *supervisor) measureTargets(ctx context.Context) {
	for index, fault := range s.resolver.Faults {
		if !fault.Target.IsMeasured() || !s.SleepUntil(ctx, fault.At-measureLead) {
			continue
		}
		for _, slot := range s.slots {
			if slot.Role == fault.Target.Role {
				slot.sendNotice(process.Notice{Measure: &index})
			}
		}
		// A paused controller never answers, so waiting for all would not end.
		time.AfterFunc(measureTimeout, func() { s.measurements.freeze(index) })
	}
}

// gatherScores merges the scores of the shards that hold candidates.
func (s *supervisor) gatherScores(ctx context.Context, faultIndex int) (timeline.Scores, error) {
	fault := &s.resolver.Faults[faultIndex]
	shards := map[int]bool{}
	for _, planned := range s.Layout.Processes {
		if planned.Role == fault.Target.Role {
			shards[planned.Shard] = true
		}
	}
	ctx, cancel := context.WithDeadline(ctx, s.ToTime(fault.At))
	defer cancel()
	var (
		group  errgroup.Group
		mutex  sync.Mutex
		merged = timeline.Scores{}
	)
	for shard := range shards {
		group.Go(func() error {
			scores, err := s.fetchScores(ctx, shard, faultIndex)
			if err != nil {
				return fmt.Errorf("get the scores of shard %d for the fault at %s: %w", shard, fault.At, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(merged, scores)
			return nil
		})
	}
	return merged, group.Wait()
}

// shardClient uses no proxy from the environment.
var shardClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (s *supervisor) fetchScores(ctx context.Context, shard, faultIndex int) (scores timeline.Scores, err error) {
	if shard == s.options.Shard {
		return s.measurements.waitForScores(ctx, faultIndex)
	}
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
