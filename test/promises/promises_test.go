// Package promises checks docs/guarantees.md from outside. It runs the holdfast binary under load and seeded faults,
// records what each client sends and receives, and verifies that record. From internal/ it imports only a mock OIDC provider.
package promises

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/test/launcher"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	seedCount       = flag.Uint64("seeds", 1, "number of seeds; -parallel limits how many run at once")
	randomDuration  = flag.Duration("duration", 0, "time spent on random episodes, besides the required ones")
	leaseLimit      = flag.Duration("limit", 0, "session_ttl and max_isolation; by default 10s for odd seeds and 10m for even ones")
	writerCount     = flag.Int("writers", 2, "concurrent writers for each controller")
	withPartitions  = flag.Bool("partitions", false, "relay the controllers' connections, and make half of the random episodes partitions")
	uncachedRouters = flag.String("uncached", "edge-2", "routers whose name starts with this run with ticket_cache: off; \"edge\" is all, and \"none\" is none")
	outputDirectory = flag.String("output", "", "absolute directory that keeps each seed's logs, data and history.json")
)

var binaryPath string

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == hostArgument {
		if err := runHost(os.Args[2], os.Args[3]); err != nil {
			panic(err)
		}
		return
	}
	var cleanup func()
	binaryPath, cleanup = launcher.PrepareBinary()
	defer cleanup()
	m.Run()
}

func TestPromises(t *testing.T) {
	t.Run("standbys", runWithStandbys)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

// selectDirectory returns a directory for a run, which is name under -output.
func selectDirectory(t *testing.T, name string) string {
	if *outputDirectory == "" {
		return t.TempDir()
	}
	directory := filepath.Join(*outputDirectory, name)
	if _, err := os.Stat(directory); err == nil {
		t.Fatalf("%s exists, expected a new directory", directory)
	}
	return directory
}

func runSeed(t *testing.T, seed uint64) {
	directory := selectDirectory(t, fmt.Sprint("seed-", seed))
	limit := *leaseLimit
	if limit == 0 {
		limit = []time.Duration{10 * time.Minute, 10 * time.Second}[seed%2]
	}
	c := startCluster(t, directory, limit)
	c.disableTicketCache(c.selectRouters(*uncachedRouters)...)
	if *withPartitions {
		c.startRelays()
	}
	c.requireNoError(waitUntil(convergenceTimeout, c.checkHealth))
	if *outputDirectory != "" {
		// A run that ends early needs its record most.
		defer c.saveHistory()
	}
	defer c.workers.Wait()
	defer c.stopWorkload()
	c.startRoleWorkload()
	c.startStaffWorkload()
	c.startControlWorkload(seed)
	c.startTrafficWorkload(seed)
	c.startDatagramWorkload(seed)

	healthy := (&injector{c, rand.New(rand.NewPCG(seed, 0))}).runEpisodes()
	c.stopWorkload()
	c.workers.Wait()
	if healthy {
		c.settleWrites()
		// A UDP client cannot close its flow, so the proxy would keep it until its idle timeout.
		c.datagramProxy.Stop()
		c.expectWithin(checkConvergence, "no controller holds a closed circuit", convergenceTimeout, c.checkNoCircuits)
	}
	c.loadHostEvents()
	// No run outlasts the default limits.
	c.reportVerdicts(func(check string) bool { return check != "P4 lease expiry" || limit < time.Minute })
}

// runEpisodes reports whether the cluster converged after every episode.
func (j *injector) runEpisodes() bool {
	runEpisode := func(e episode) bool {
		j.logEvent("episode: %s", e.name)
		e.run(j)
		return j.waitForHealth()
	}
	for _, index := range j.random.Perm(len(requiredEpisodes)) {
		if !runEpisode(requiredEpisodes[index]) {
			return false
		}
	}
	for end := j.readClock() + *randomDuration; j.readClock() < end; {
		candidates := randomEpisodes
		if *withPartitions && j.random.IntN(2) == 0 {
			candidates = partitionEpisodes
		}
		if !runEpisode(chooseOne(j.random, candidates...)) {
			return false
		}
	}
	return runEpisode(episode{"forced recovery", (*injector).runForcedRecovery})
}

func (c *cluster) checkNoCircuits() error {
	for _, controller := range c.admin {
		if circuitCount := c.recordOwners(controller); circuitCount != 0 {
			return fmt.Errorf("%s has circuit_count=%d", controller.name, circuitCount)
		}
	}
	return nil
}

func (c *cluster) saveHistory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	content, err := json.Marshal(&c.history)
	c.requireNoError(err)
	c.requireNoError(os.WriteFile(c.resolvePath("history.json"), content, 0o600))
}

// reportVerdicts fails the test for each violation, and for each required check that saw no event.
func (c *cluster) reportVerdicts(isRequired func(check string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Duration = c.readClock()
	c.t.Logf("duration=%s excluded_time=%s", c.Duration, c.measureExcludedTime())
	c.t.Logf("limit=%s faults=%d writes=%d reads=%d logins=%d dials=%d streams=%d revocations=%d recoveries=%d", c.Limit,
		len(c.Faults), len(c.Writes), len(c.Reads), len(c.Logins), len(c.Dials), len(c.Streams), len(c.Revocations), len(c.Recoveries))
	for _, v := range verifyHistory(&c.history) {
		c.t.Logf("%-18s %-7s event_count=%d violation_count=%d", v.name, v.computeStatus(), v.eventCount, len(v.violations))
		for _, violation := range v.violations[:min(len(v.violations), 5)] {
			c.t.Errorf("VIOLATION %s: %s", v.name, violation)
		}
		if v.computeStatus() == statusNotRun && isRequired(v.name) {
			c.t.Errorf("%s saw no relevant event", v.name)
		}
	}
}
