package resources

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestFindLeastQuota(t *testing.T) {
	for name, testCase := range map[string]struct {
		isVersion1           bool
		mountRoot, groupPath string
		files                map[string]string
		expected             float64
	}{
		"no quota":          {false, "/", "/a", map[string]string{"a/cpu.max": "max 100000\n"}, math.Inf(1)},
		"half a processor":  {false, "/", "/a", map[string]string{"a/cpu.max": "50000 100000\n"}, 0.5},
		"quota of a slice":  {false, "/", "/a/b", map[string]string{"a/cpu.max": "25000 10000\n", "a/b/cpu.max": "400000 100000\n"}, 2.5},
		"cgroup namespace":  {false, "/", "/", map[string]string{"cpu.max": "150000 100000\n"}, 1.5},
		"outside the mount": {false, "/a", "/b", map[string]string{"cpu.max": "50000 100000\n"}, math.Inf(1)},
		"version 1 in a container": {
			true, "/docker/a", "/docker/a", map[string]string{"cpu.cfs_quota_us": "20000\n", "cpu.cfs_period_us": "100000\n"}, 0.2,
		},
		"version 1 without quota": {true, "/", "/", map[string]string{"cpu.cfs_quota_us": "-1\n", "cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
	} {
		t.Run(name, func(t *testing.T) {
			mountPoint, system, hierarchy := t.TempDir(), "cgroup2 cgroup2 rw", "0:"
			if testCase.isVersion1 {
				system, hierarchy = "cgroup cgroup rw,cpu,cpuacct", "1:cpu,cpuacct"
			}
			mounts := parseMounts(fmt.Sprintf("22 1 8:1 / / rw - ext4 /dev/sda1 rw\n30 22 0:26 %s %s rw shared:4 - %s\n", testCase.mountRoot, mountPoint, system))
			groups := parseGroups(fmt.Sprintf("4:memory:/\n%s:%s\n", hierarchy, testCase.groupPath))
			for name, content := range testCase.files {
				path := filepath.Join(mountPoint, name)
				if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
					t.Fatal(err)
				}
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			if quota := findLeastQuota(groups, mounts); quota != testCase.expected {
				t.Errorf("quota = %v, expected %v", quota, testCase.expected)
			}
		})
	}
}

func TestCapacityIgnoresGOMAXPROCSAboveTheProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4 * runtime.NumCPU()))
	if capacity := ReadCPUCapacity(); capacity <= 0 || capacity > float64(runtime.NumCPU()) {
		t.Errorf("capacity = %v, expected at most %d", capacity, runtime.NumCPU())
	}
}
