package dataplane

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/score"
)

// TestCompareListenerScoring prints one line for each variant, load, fault and kind of dial, over five seeds.
// Twenty clients at two ingresses dial three hosts of one rank at Zipf rates. HOLDFAST_COMPARE selects the variant.
func TestCompareListenerScoring(t *testing.T) {
	variant := os.Getenv("HOLDFAST_COMPARE")
	if variant == "" {
		t.Skip("HOLDFAST_COMPARE is not set")
	}
	score.Variant, score.IsHedgingOff = variant, os.Getenv("HOLDFAST_NO_HEDGE") != ""
	faults := map[string]func(s *script){
		"none":   func(*script) {},
		"stalls": func(s *script) { s.host.slowDown(graySlowness) },
		"loss20": func(s *script) { s.host.losePackets(0.2, s.listProcesses(isRouter)) },
		"loss1":  func(s *script) { s.host.losePackets(0.01, s.listProcesses(isRouter)) },
		"allslow": func(s *script) {
			for _, host := range s.hosts {
				host.slowDown(graySlowness)
			}
		},
	}
	for _, fault := range []string{"none", "stalls", "loss20", "loss1", "allslow"} {
		for _, load := range []struct{ rate, seconds float64 }{{50, 30}, {0.5, 200}} {
			for _, earlySize := range []int{256, 0} {
				var durations []time.Duration
				var lateCount, failedCount, frameCount, acceptedCount int
				for seed := range 5 {
					t.Run("", func(t *testing.T) {
						t.Setenv("HOLDFAST_SEED", fmt.Sprint(seed+1))
						s := newScript(t, func(s *script) { s.addDevice("alpha", 4, 3); s.addDevice("alpha", 3, 4) }, addClients(19), func(s *script) {
							for index, client := range s.clients {
								client.routerNames = client.routerNames[index%2 : index%2+1]
							}
						})
						for _, client := range s.clients {
							s.dialAndWait(client, requestPattern)
						}
						faults[fault](s)
						for _, p := range s.processes {
							frameCount -= p.cpu.frameCount
						}
						random := rand.New(rand.NewPCG(uint64(seed), 7))
						zipf := rand.NewZipf(random, 1.1, 1, uint64(len(s.clients)-1))
						var dials []*transfer
						for end := s.now.Add(time.Duration(load.seconds) * time.Second); s.now < end; s.runFor(time.Duration(random.ExpFloat64() / load.rate * float64(time.Second))) {
							dials = append(dials, s.clients[zipf.Uint64()].dial("alpha", pattern{earlySize: earlySize, requestSize: 256 - earlySize, replySize: 1000}))
						}
						for _, p := range s.processes {
							frameCount += p.cpu.frameCount
						}
						s.runFor(dialTimeout)
						for _, each := range dials {
							duration := cmp.Or(each.dialedAt, s.now).Sub(each.startedAt)
							if each.dialError != nil {
								failedCount, duration = failedCount+1, dialTimeout
							}
							if duration > 150*time.Millisecond {
								lateCount++
							}
							acceptedCount += len(each.hosts)
							durations = append(durations, duration)
						}
					})
				}
				slices.Sort(durations)
				count := len(durations)
				fmt.Printf("%-7s rate=%-4v early=%-3d %-7s hedge=%-5t n=%d failed=%d late=%.2f%% p99=%dms p999=%dms frames/dial=%.2f streams/dial=%.3f\n", fault, load.rate, earlySize, variant, !score.IsHedgingOff,
					count, failedCount, 100*float64(lateCount)/float64(count), durations[count*99/100].Milliseconds(), durations[count*999/1000].Milliseconds(),
					float64(frameCount)/float64(count), float64(acceptedCount)/float64(count))
			}
		}
	}
}
