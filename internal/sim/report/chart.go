package report

import (
	"embed"
	"fmt"
	"html/template"
	"math"
	"strconv"
	"strings"
)

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{"formatFigure": formatFigure, "formatRatio": formatRatio, "formatSeconds": formatSeconds, "split": strings.Split}).ParseFS(templateFiles, "*.tmpl"))

type pageData struct {
	*Report
	Charts     []chart
	Faults     []faultRow
	Narrations []narrationRow
}

// The plot area inside chart.svg.tmpl's view box.
const (
	plotLeft, plotRight = 64.0, 944.0
	plotTop, plotBottom = 72.0, 300.0
	legendCharacterSize = 7
	captionLineHeight   = 17
	markerWidth         = 17
	captionTop          = 352
)

// palette is Okabe and Ito's, which stays distinct with color blindness.
var palette = []string{"#0072b2", "#e69f00", "#d55e00", "#009e73", "#cc79a7", "#56b4e9", "#000000"}

// series has one value for each bucket. NaN is no sample, and +Inf a failure.
type series struct {
	name   string
	values []float64
}

type label struct {
	X, Y  float64
	Text  string
	Color string
}

type line struct {
	Path, Color string
}

// chart is the input of chart.svg.tmpl, in its coordinates.
type chart struct {
	Title          string
	Height         int
	Lines          []line
	Legend         []label
	XTicks, YTicks []label
	// Markers number the faults, which Captions explain.
	Markers, Captions []label
	// Failures mark the buckets whose value is infinite.
	Failures []label
}

// axis maps values to pixels.
type axis struct {
	low, high, from, to float64
	logarithmic         bool
}

func (a axis) scale(value float64) float64 {
	low, high, value := a.low, a.high, min(max(value, a.low), a.high)
	if a.logarithmic {
		low, high, value = math.Log(low), math.Log(high), math.Log(value)
	}
	return math.Round(10*(a.from+(value-low)/(high-low)*(a.to-a.from))) / 10
}

// roundUp returns the least of 1, 2 and 5 times a power of ten that is at least value.
func roundUp(value float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude >= value {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func (a axis) listTicks(count float64) []float64 {
	var ticks []float64
	for tick := a.low; tick <= a.high; {
		ticks = append(ticks, tick)
		if a.logarithmic {
			tick = roundUp(tick * 1.1)
		} else {
			tick += max(1, roundUp(a.high/count))
		}
	}
	return ticks
}

func fitAxis(lines []series, logarithmic bool) axis {
	low, high := math.Inf(1), 1.0
	for _, line := range lines {
		for _, value := range line.values {
			if !math.IsNaN(value) && !math.IsInf(value, 0) {
				low, high = min(low, value), max(high, value)
			}
		}
	}
	if logarithmic {
		return axis{max(1, math.Pow(10, math.Floor(math.Log10(min(low, high))))), roundUp(high * 1.2), plotBottom, plotTop, true}
	}
	step := max(1, roundUp(high/5))
	return axis{0, step * math.Ceil(high*1.02/step), plotBottom, plotTop, false}
}

func formatTick(value float64) string {
	switch {
	case value >= 1e6:
		return strconv.FormatFloat(value/1e6, 'f', -1, 64) + "M"
	case value >= 1e4:
		return strconv.FormatFloat(value/1e3, 'f', -1, 64) + "k"
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func (t *timeline) newChart(title string, logarithmic bool, lines ...series) chart {
	result := chart{Title: title, Height: captionTop - captionLineHeight}
	horizontal, vertical := axis{high: t.duration.Seconds(), from: plotLeft, to: plotRight}, fitAxis(lines, logarithmic)
	for _, tick := range horizontal.listTicks(10) {
		result.XTicks = append(result.XTicks, label{X: horizontal.scale(tick), Text: formatTick(tick) + " s"})
	}
	for _, tick := range vertical.listTicks(5.5) {
		result.YTicks = append(result.YTicks, label{Y: vertical.scale(tick), Text: formatTick(tick)})
	}
	// A marker whose number would cover the previous number is only a line.
	freeX := math.Inf(-1)
	for index, event := range t.events {
		marker := label{X: horizontal.scale(event.at.Seconds())}
		if marker.X >= freeX {
			marker.Text = strconv.Itoa(index + 1)
			freeX = marker.X + markerWidth
		}
		result.Markers = append(result.Markers, marker)
	}
	legendX := plotLeft
	for index, data := range lines {
		color, command := palette[index%len(palette)], "M"
		var path strings.Builder
		for bucket, value := range data.values {
			// A point is at the end of its bucket, so that its line starts to move no earlier than the bucket does.
			x := horizontal.scale(float64(bucket+1) * t.bucketSize.Seconds())
			if math.IsInf(value, 1) {
				result.Failures = append(result.Failures, label{X: x, Color: color})
			}
			if math.IsNaN(value) || math.IsInf(value, 1) {
				command = "M"
				continue
			}
			// The empty segment makes a lone point visible.
			fmt.Fprintf(&path, "%s%g %gh0", command, x, vertical.scale(value))
			command = "L"
		}
		result.Lines = append(result.Lines, line{path.String(), color})
		result.Legend = append(result.Legend, label{X: legendX, Text: data.name, Color: color})
		legendX += float64(40 + legendCharacterSize*len(data.name))
	}
	return result
}

// addCaptions returns target with the numbered markers explained below the plot.
func (t *timeline) addCaptions(target chart) chart {
	for index, event := range t.events {
		y := captionTop + index*captionLineHeight
		target.Captions = append(target.Captions, label{Y: float64(y), Text: fmt.Sprintf("%d. At %.0f s: %s", index+1, event.at.Seconds(), event.description)})
		target.Height = y + captionLineHeight
	}
	return target
}
