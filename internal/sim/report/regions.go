package report

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/history"
)

// regionGroup is one row of latency.txt. period indexes the windows, or is a second of the run.
type regionGroup struct {
	period       int
	region, kind string
}

type regionSamples map[regionGroup][]time.Duration

// findRegion needs regions in order of identity, as one process records them.
func findRegion(regions []history.Region, connect history.Connect) history.Region {
	index, _ := slices.BinarySearchFunc(regions, connect.Identity, func(region history.Region, identity ids.Identity) int {
		return cmp.Compare(region.LastIdentity, identity)
	})
	if index == len(regions) || connect.Identity < regions[index].FirstIdentity {
		return history.Region{Name: "unknown"}
	}
	return regions[index]
}

// formatRegionTable returns the time to first byte by the client's region, for
// each named window and then for each second of intended starts.
func formatRegionTable(recorded *history.History) ([]byte, error) {
	windows, byWindow, bySecond := recorded.Run().Windows, regionSamples{}, regionSamples{}
	for _, connect := range recorded.Connects {
		if !isMeasured(connect) || connect.Start < 0 {
			continue
		}
		group := regionGroup{int(connect.Start / time.Second), findRegion(recorded.Regions, connect).Name, "warm"}
		if connect.Cold {
			group.kind = "cold"
		}
		bySecond[group] = append(bySecond[group], getLatency(connect))
		for index, window := range windows {
			if window.Start <= connect.Start && connect.Start < window.End {
				group.period = index
				byWindow[group] = append(byWindow[group], getLatency(connect))
			}
		}
	}
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	writeRows := func(heading string, samples regionSamples, namePeriod func(int) string) {
		fmt.Fprintf(table, "%s\tRegion\tConnects\tCount\tFailed\tp50\tp99\tp99.9\tmax\n", heading)
		for _, group := range slices.SortedFunc(maps.Keys(samples), compareGroups) {
			row := newDistribution(samples[group])
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\n", namePeriod(group.period), group.region, group.kind, row.Count, row.Failed,
				formatFigure(row.P50Ms), formatFigure(row.P99Ms), formatFigure(row.P999Ms), formatFigure(row.MaxMs))
		}
		fmt.Fprintln(table)
	}
	writeRows("Window", byWindow, func(index int) string { return windows[index].Name })
	writeRows("Second", bySecond, func(second int) string { return fmt.Sprint(second) })
	err := table.Flush()
	return text.Bytes(), err
}

func compareGroups(a, b regionGroup) int {
	return cmp.Or(cmp.Compare(a.period, b.period), cmp.Compare(a.region, b.region), cmp.Compare(b.kind, a.kind))
}
