package bench

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
)

// These are about the bytes that cross the control connections for one operation, both ways.
const (
	circuitByteCount = 200
	dialByteCount    = 1500
	loginByteCount   = 1200
)

// rooflineRequest describes the operation whose ceiling is measured.
type rooflineRequest struct {
	Kind                        string
	IdentityCount, CircuitCount int
	MissShare                   float64
	Duration                    time.Duration
}

// measureRoofline runs, on the server's processors, only the work that no design could avoid. It
// makes no system call and waits for no generator, so no controller can exceed its rate.
func (b *benchmark) measureRoofline(ctx context.Context) error {
	b.logger.Info("measuring the roofline")
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	request, err := json.Marshal(rooflineRequest{b.kind, b.result.Identities, b.result.Circuits, b.missShare, b.duration / stepsPerMeasurement})
	if err != nil {
		return err
	}
	child, err := b.startProcess(exec.CommandContext(ctx, executable, "bench", "roofline", string(request)))
	if err != nil {
		return err
	}
	child.stop()
	output, err := os.ReadFile(child.logFile)
	if err == nil {
		_, err = fmt.Sscan(string(output), &b.result.RooflinePerSecond)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("read the roofline: %w", err), child.readLog())
	}
	b.result.RooflineCPUUsPerOperation = math.Round(float64(len(b.serverCPUs))*1e8/b.result.RooflinePerSecond) / 100
	return nil
}

func newRooflineCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "roofline REQUEST",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var request rooflineRequest
			if err := json.Unmarshal([]byte(arguments[0]), &request); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), math.Round(request.measureRate()))
			return err
		},
	}
}

// measureRate runs one closed loop on each processor.
func (r *rooflineRequest) measureRate() float64 {
	const operationsPerClockReading = 64
	workerCount := runtime.GOMAXPROCS(0)
	keyPrefixes := make([]uint64, max(1, r.IdentityCount))
	for i := range keyPrefixes {
		keyPrefixes[i] = rand.Uint64()
	}
	operations := make([]func(), workerCount)
	for i := range operations {
		if operations[i] = newBareLogin(); r.Kind == kindDial {
			operations[i] = newBareCircuit(keyPrefixes, r.CircuitCount/workerCount, r.MissShare)
		}
	}
	var count atomic.Int64
	var workers sync.WaitGroup
	startedAt := time.Now()
	for _, operation := range operations {
		workers.Go(func() {
			for time.Since(startedAt) < r.Duration {
				for range operationsPerClockReading {
					operation()
				}
				count.Add(operationsPerClockReading)
			}
		})
	}
	workers.Wait()
	return float64(count.Load()) / time.Since(startedAt).Seconds()
}

// newBareCipher returns a function that does the work of TLS for byteCount bytes.
func newBareCipher() func(byteCount int) {
	// Neither constructor fails for a 16-byte AES key.
	block, _ := aes.NewCipher(make([]byte, 16))
	aead, _ := cipher.NewGCM(block)
	nonce, buffer := make([]byte, aead.NonceSize()), make([]byte, 2*dialByteCount)
	return func(byteCount int) { aead.Seal(buffer[:0], nonce, buffer[:byteCount], nil) }
}

// newBareCircuit reads one identity, replaces one record, and for a miss seals two passes.
func newBareCircuit(keyPrefixes []uint64, circuitCount int, missShare float64) func() {
	encrypt, mac, pass := newBareCipher(), hmac.New(sha256.New, make([]byte, sha256.Size)), make([]byte, sha256.Size)
	records := make([][8]uint64, circuitCount+1)
	for i := range records {
		records[i][0] = uint64(i)
	}
	return func() {
		encrypt(circuitByteCount)
		records[rand.IntN(len(records))][1] += keyPrefixes[rand.IntN(len(keyPrefixes))]
		if rand.Float64() >= missShare {
			return
		}
		encrypt(dialByteCount)
		for range 2 {
			mac.Reset()
			mac.Write(pass)
			mac.Sum(pass[:0])
		}
	}
}

// newBareLogin verifies one proof and signs one token.
func newBareLogin() func() {
	encrypt, key := newBareCipher(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey, statement := key.Public().(ed25519.PublicKey), make([]byte, 128)
	proof := ed25519.Sign(key, statement)
	return func() {
		if encrypt(loginByteCount); ed25519.Verify(publicKey, statement, proof) {
			ed25519.Sign(key, statement)
		}
	}
}
