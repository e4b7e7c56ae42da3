package resources

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTableGrowsToTheLimit(t *testing.T) {
	growDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	if expected := GetDescriptorLimit(maxReservedCount); err != nil || size < expected {
		t.Errorf("table_size=%d error=%v, expected at least %d", size, err, expected)
	}
}
