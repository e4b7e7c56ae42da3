// Command isolate is a program for `go test -exec` that runs each top-level test in a process of its own.
//
// The race detector periodically stops every thread of a process to clear its shadow memory, for a time that
// grows with the heap. With many clusters in one process that takes up to 1 s, which exceeds the nodes' timeouts.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// maxProcessCount leaves CPU for the parallel subtests of each process on a large machine.
const maxProcessCount = 16

func main() {
	log.SetFlags(0)
	if len(os.Args) < 2 {
		log.Fatal("usage: isolate TEST_EXECUTABLE [FLAG...]")
	}
	if err := runTests(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

// runTests runs every test of executable, and returns the first failure.
func runTests(executable string, flags []string) error {
	names, err := exec.Command(executable, "-test.list=^(Test|Example|Fuzz)").Output()
	if err != nil {
		return fmt.Errorf("list the tests of %s: %w", executable, err)
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxProcessCount))
	for name := range strings.FieldsSeq(string(names)) {
		group.Go(func() error {
			command := exec.Command(executable, flags...)
			command.Args = append(command.Args, "-test.run=^"+name+"$")
			output, err := command.CombinedOutput()
			if err != nil {
				_, _ = os.Stdout.Write(output)
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
