package main

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// test is one top-level test, example or fuzz test.
type test struct {
	name, importPath string
	executable       string
	// sourceDirectory is the working directory, as in `go test`.
	sourceDirectory string
}

// buildTests compiles the tests of packages into outputDirectory, and lists them in the order of packages.
// The packages' last path elements must differ.
func buildTests(outputDirectory string, packages []string, useRaceDetector bool, skip *regexp.Regexp) ([]test, error) {
	build := exec.Command("go", "test", "-c", fmt.Sprint("-race=", useRaceDetector), "-o", outputDirectory+"/")
	build.Args = append(build.Args, packages...)
	if _, err := readOutput(build); err != nil {
		return nil, err
	}
	list := exec.Command("go", "list", "-f", "{{.ImportPath}} {{.Dir}}")
	list.Args = append(list.Args, packages...)
	lines, err := readOutput(list)
	if err != nil {
		return nil, err
	}
	var tests []test
	for line := range strings.Lines(lines) {
		importPath, sourceDirectory, _ := strings.Cut(strings.TrimSpace(line), " ")
		executable := filepath.Join(outputDirectory, path.Base(importPath)+".test")
		listTests := exec.Command(executable, "-test.list=^(Test|Example|Fuzz)")
		listTests.Dir = sourceDirectory
		names, err := readOutput(listTests)
		if err != nil {
			return nil, err
		}
		for name := range strings.FieldsSeq(names) {
			if !skip.MatchString(name) {
				tests = append(tests, test{name, importPath, executable, sourceDirectory})
			}
		}
	}
	return tests, nil
}

func readOutput(command *exec.Cmd) (string, error) {
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", command, err)
	}
	return string(output), nil
}
