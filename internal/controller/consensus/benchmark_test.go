package consensus

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// BenchmarkWrite runs five members in this process, with real files and TLS on
// loopback, under closed-loop writers that use all members.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct{ writerCount, objectCount int }{{1, 1}, {1000, 1}, {4, 10_000}} {
		b.Run(fmt.Sprintf("writers=%d/objects=%d", load.writerCount, load.objectCount), func(b *testing.B) {
			cluster := newCluster(b, func(member *testMember) {
				member.disk, member.directory, member.checkpointSize = vfs.Default, b.TempDir(), 0
			}, fiveRegions...)
			var startedCount atomic.Int64
			results := make(chan error)
			b.ResetTimer()
			for writer := range load.writerCount {
				go func() {
					node := cluster.members[writer%len(cluster.members)].node()
					var err error
					for number := startedCount.Add(1); number <= int64(b.N) && err == nil; number = startedCount.Add(1) {
						requestID, transaction := strconv.FormatInt(number, 10), new(apiv1.Transaction)
						for i := range load.objectCount {
							identity := &apiv1.Identity{Name: "device-" + requestID + "-" + strconv.Itoa(i), Attributes: []string{"scanner"}}
							transaction.Puts = append(transaction.Puts, store.NewObject(identity))
						}
						var command []byte
						if command, err = store.EncodeCommand(transaction); err == nil {
							_, err = node.Write(b.Context(), requestID, command)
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
