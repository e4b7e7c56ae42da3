package resources

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const cpuController = "cpu"

// cgroup is the process's group in one hierarchy. The unified hierarchy has no controllers.
type cgroup struct {
	controllers []string
	path        string
}

// cgroupMount shows the groups below root at mountPoint.
type cgroupMount struct {
	root, mountPoint string
	isUnified        bool
	options          []string
}

// listMounts returns nil without /proc. The SDK imports this package, so it uses no library for /proc.
var listMounts = sync.OnceValue(func() []cgroupMount { return parseMounts(readText("/proc/self/mountinfo")) })

// readText returns "" after an error.
func readText(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

// parseMounts takes the format of proc_pid_mountinfo(5).
func parseMounts(text string) (mounts []cgroupMount) {
	for line := range strings.Lines(text) {
		head, tail, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(head), strings.Fields(tail)
		if len(mount) < 5 || len(system) < 2 {
			continue
		}
		if isUnified := system[0] == "cgroup2"; isUnified || system[0] == "cgroup" {
			mounts = append(mounts, cgroupMount{mount[3], mount[4], isUnified, strings.Split(system[len(system)-1], ",")})
		}
	}
	return mounts
}

// parseGroups takes the format of /proc/self/cgroup.
func parseGroups(text string) (groups []cgroup) {
	for line := range strings.Lines(text) {
		if fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3); len(fields) == 3 {
			groups = append(groups, cgroup{strings.FieldsFunc(fields[1], func(r rune) bool { return r == ',' }), fields[2]})
		}
	}
	return groups
}

func readSystemCPULimit() float64 {
	cpuCount := runtime.NumCPU()
	// NumCPU misses a change of the affinity after the start.
	if processors := new(unix.CPUSet); unix.SchedGetaffinity(os.Getpid(), processors) == nil {
		cpuCount = processors.Count()
	}
	groups := parseGroups(readText("/proc/self/cgroup"))
	return min(float64(cpuCount), findLeastQuota(groups, listMounts()))
}

// findLeastQuota returns the least quota, in processors, of groups and their visible ancestors, or +Inf.
func findLeastQuota(groups []cgroup, mounts []cgroupMount) float64 {
	quota := math.Inf(1)
	for _, group := range groups {
		for _, mount := range mounts {
			// A container mounts only its own part of a hierarchy.
			relative, err := filepath.Rel(mount.root, group.path)
			if err != nil || !filepath.IsLocal(relative) || !hasCPUHierarchy(group, mount) {
				continue
			}
			for ; relative != "."; relative = filepath.Dir(relative) {
				quota = min(quota, readQuota(filepath.Join(mount.mountPoint, relative)))
			}
			quota = min(quota, readQuota(mount.mountPoint))
		}
	}
	return quota
}

// hasCPUHierarchy reports whether group and mount are both of the unified hierarchy, or both of the CPU controller of version 1.
func hasCPUHierarchy(group cgroup, mount cgroupMount) bool {
	if mount.isUnified {
		return len(group.controllers) == 0
	}
	return slices.Contains(mount.options, cpuController) && slices.Contains(group.controllers, cpuController)
}

// readQuota returns +Inf if the cgroup at directory has no quota.
func readQuota(directory string) float64 {
	readFile := func(name string) string { return readText(filepath.Join(directory, name)) }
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
