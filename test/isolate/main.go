// Command isolate runs each top-level test of some packages in a process of its own, from one queue.
//
// The race detector periodically stops every thread of a process to clear its shadow memory, for a time that
// grows with the heap. With many clusters in one process that takes up to 1 s, which exceeds the nodes' timeouts.
// One queue also keeps all processors busy, which `go test` cannot do with a few long packages.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"slices"
)

// minProcessCount applies on a small machine, because most tests of a cluster wait for timers.
const minProcessCount = 2

func main() {
	log.SetFlags(0)
	useRaceDetector := flag.Bool("race", false, "compile with the race detector")
	coresPerTest := flag.Int("cores-per-test", 1, "run one test for each `COUNT` processors")
	skipPattern := flag.String("skip", "^$", "omit the tests whose names match `REGEXP`")
	runPattern := flag.String("run", "", "run only the tests whose names match `REGEXP`")
	isVerbose := flag.Bool("v", false, "print the duration and the CPU time of each test")
	flag.Parse()
	skip, err := regexp.Compile(*skipPattern)
	selected, runError := regexp.Compile(*runPattern)
	if err != nil || runError != nil || flag.NArg() == 0 || *coresPerTest < 1 {
		log.Fatal("usage: isolate [-race] [-v] [-cores-per-test COUNT] [-run REGEXP] [-skip REGEXP] PACKAGE...")
	}
	directory, err := os.MkdirTemp("", "holdfast-tests-")
	if err != nil {
		log.Fatal(err)
	}
	tests, err := buildTests(directory, flag.Args(), *useRaceDetector, skip)
	tests = slices.DeleteFunc(tests, func(each test) bool { return !selected.MatchString(each.name) })
	var counts map[outcome]int
	if err == nil {
		processCount := max(minProcessCount, runtime.GOMAXPROCS(0) / *coresPerTest)
		counts = runTests(tests, processCount, *isVerbose, os.Stdout)
	}
	_ = os.RemoveAll(directory)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[skipped])
	if counts[failed] > 0 {
		os.Exit(1)
	}
}
