package resources

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const cpuController = "cpu"

// listMounts returns nil without /proc.
var listMounts = sync.OnceValue(func() []*procfs.MountInfo {
	mounts, _ := procfs.GetMounts()
	return slices.DeleteFunc(mounts, func(mount *procfs.MountInfo) bool { return mount.FSType != "cgroup" && mount.FSType != "cgroup2" })
})

func readSystemCPULimit() float64 {
	cpuCount := runtime.NumCPU()
	// NumCPU misses a change of the affinity after the start.
	if processors := new(unix.CPUSet); unix.SchedGetaffinity(os.Getpid(), processors) == nil {
		cpuCount = processors.Count()
	}
	var groups []procfs.Cgroup
	if process, err := procfs.Self(); err == nil {
		groups, _ = process.Cgroups()
	}
	return min(float64(cpuCount), findLeastQuota(groups, listMounts()))
}

// findLeastQuota returns the least quota, in processors, of groups and their visible ancestors, or +Inf.
func findLeastQuota(groups []procfs.Cgroup, mounts []*procfs.MountInfo) float64 {
	quota := math.Inf(1)
	for _, group := range groups {
		for _, mount := range mounts {
			// A container mounts only its own part of a hierarchy.
			relative, err := filepath.Rel(mount.Root, group.Path)
			if err != nil || !filepath.IsLocal(relative) || !hasCPUHierarchy(group, mount) {
				continue
			}
			for ; relative != "."; relative = filepath.Dir(relative) {
				quota = min(quota, readQuota(filepath.Join(mount.MountPoint, relative)))
			}
			quota = min(quota, readQuota(mount.MountPoint))
		}
	}
	return quota
}

// hasCPUHierarchy reports whether group and mount are both of the unified hierarchy, or both of the CPU controller of version 1.
func hasCPUHierarchy(group procfs.Cgroup, mount *procfs.MountInfo) bool {
	if mount.FSType == "cgroup2" {
		return group.HierarchyID == 0
	}
	_, hasController := mount.SuperOptions[cpuController]
	return hasController && slices.Contains(group.Controllers, cpuController)
}

// readQuota returns +Inf if the cgroup at directory has no quota.
func readQuota(directory string) float64 {
	readFile := func(name string) string {
		content, _ := os.ReadFile(filepath.Join(directory, name))
		return string(content)
	}
	text := readFile("cpu.max")
	if text == "" {
		text = readFile("cpu.cfs_quota_us") + readFile("cpu.cfs_period_us")
	}
	var quota, period int64
	if _, err := fmt.Sscan(text, &quota, &period); err != nil || quota <= 0 || period <= 0 {
		return math.Inf(1)
	}
	return float64(quota) / float64(period)
}
