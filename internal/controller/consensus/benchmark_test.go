package consensus

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BenchmarkWrite runs five members in this process, with real files and TLS on
// loopback, under closed-loop writers that use all members.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct{ writerCount, objectCount int }{{1, 1}, {1000, 1}, {4, 10_000}} {
		b.Run(fmt.Sprintf("writers=%d/objects=%d", load.writerCount, load.objectCount), func(b *testing.B) {
			cluster := newCluster(b, useRealDisk, fiveRegions...)
			var startedCount atomic.Int64
			results := make(chan error)
			b.ResetTimer()
			for writer := range load.writerCount {
				go func() {
					node := cluster.members[writer%len(cluster.members)].node()
					var err error
					for number := startedCount.Add(1); number <= int64(b.N) && err == nil; number = startedCount.Add(1) {
						requestID := strconv.FormatInt(number, 10)
						var command []byte
						if command, err = encodeIdentities(requestID, load.objectCount); err == nil {
							_, err = node.Write(b.Context(), requestID, command, 0)
						}
					}
					results <- err
				}()
			}
			for range load.writerCount {
				if err := <-results; err != nil {
					b.Error(err)
				}
			}
			b.StopTimer()
			b.ReportMetric(float64(b.N*load.objectCount)/b.Elapsed().Seconds(), "objects/s")
		})
	}
}

// BenchmarkRejoin measures how long a member with an empty disk takes to vote
// again, and the longest gap between the leader's renewals meanwhile.
func BenchmarkRejoin(b *testing.B) {
	for _, identityCount := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprintf("identities=%d", identityCount), func(b *testing.B) {
			cluster := newCluster(b, useRealDisk, "east", "central", "west")
			leader, member := cluster.members[0], cluster.members[2]
			member.crash()
			cluster.transferLeader(leader)
			for batch := range identityCount / 50_000 {
				command, err := encodeIdentities(strconv.Itoa(batch), 50_000)
				requireNoError(b, err)
				_, err = leader.commit(strconv.Itoa(batch), command)
				requireNoError(b, err)
			}
			term := leader.node().Status().Term
			var maxAge time.Duration
			for b.Loop() {
				member.crash()
				member.directory = b.TempDir()
				member.start()
				for !member.node().Lease().Status().Ready {
					maxAge = max(maxAge, leader.node().Lease().Status().Age)
					time.Sleep(10 * time.Millisecond)
				}
				cluster.waitForVoters(cluster.members...)
			}
			b.ReportMetric(float64(maxAge.Milliseconds()), "max-age-ms")
			b.ReportMetric(float64(leader.node().Status().Term-term), "elections")
		})
	}
}

func useRealDisk(member *testMember) {
	member.disk, member.directory, member.checkpointSize = vfs.Default, member.t.TempDir(), 0
}

func encodeIdentities(prefix string, count int) ([]byte, error) {
	transaction := new(apiv1.Transaction)
	for i := range count {
		identity := &apiv1.Identity{Name: "device-" + prefix + "-" + strconv.Itoa(i), Attributes: []string{"scanner"}}
		transaction.Puts = append(transaction.Puts, store.NewObject(identity))
	}
	return store.EncodeCommand(transaction)
}
