package main

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	testTimeout = 15 * time.Minute
	// outputTimeout bounds the wait for the output of processes that a test has left behind.
	outputTimeout = 10 * time.Second
)

type outcome string

const (
	passed  outcome = "pass"
	failed  outcome = "FAIL"
	skipped outcome = "skip"
)

type result struct {
	outcome           outcome
	output            []byte
	duration, cpuTime time.Duration
}

// runTests runs processCount tests at a time. It names each that does not pass, with the output of a failure.
func runTests(tests []test, processCount int, isVerbose bool, report io.Writer) map[outcome]int {
	var (
		group  errgroup.Group
		mutex  sync.Mutex
		counts = map[outcome]int{}
	)
	group.SetLimit(processCount)
	for _, test := range tests {
		group.Go(func() error {
			result := runTest(test)
			mutex.Lock()
			defer mutex.Unlock()
			counts[result.outcome]++
			if result.outcome == failed {
				_, _ = report.Write(result.output)
			}
			if isVerbose || result.outcome != passed {
				fmt.Fprintf(report, "%s %s %s %.1fs cpu=%.1fs\n",
					result.outcome, test.importPath, test.name, result.duration.Seconds(), result.cpuTime.Seconds())
			}
			return nil
		})
	}
	_ = group.Wait()
	return counts
}

// runTest counts a test as failed unless its process both succeeds and reports the test's outcome.
func runTest(test test) result {
	command := exec.Command(test.executable, "-test.v", "-test.paniconexit0",
		"-test.timeout="+testTimeout.String(), "-test.run=^"+test.name+"$")
	command.Dir, command.WaitDelay = test.sourceDirectory, outputTimeout
	startTime := time.Now()
	output, err := command.CombinedOutput()
	result := result{outcome: failed, output: output, duration: time.Since(startTime)}
	if state := command.ProcessState; state != nil {
		result.cpuTime = state.UserTime() + state.SystemTime()
	}
	switch {
	case err != nil:
		result.output = fmt.Appendln(output, err)
	case bytes.Contains(output, []byte("\n--- PASS: "+test.name+" (")):
		result.outcome = passed
	case bytes.Contains(output, []byte("\n--- SKIP: "+test.name+" (")):
		result.outcome = skipped
	}
	return result
}
