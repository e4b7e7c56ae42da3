package metrics

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const namePrefix = "holdfast_"

// emitter holds the families of one scrape by name, without namePrefix. It bypasses the registry,
// which takes seconds to describe, check and sort the series of 100,000 services.
type emitter map[string]*dto.MetricFamily

// addMetric returns a new series without a value.
func (e emitter) addMetric(name, help string, metricType dto.MetricType, labels prometheus.Labels) *dto.Metric {
	family := e[name]
	if family == nil {
		family = &dto.MetricFamily{Name: new(namePrefix + name), Help: new(help), Type: new(metricType)}
		e[name] = family
	}
	metric := new(dto.Metric)
	for label, value := range labels {
		metric.Label = append(metric.Label, &dto.LabelPair{Name: &label, Value: &value})
	}
	slices.SortFunc(metric.Label, func(a, b *dto.LabelPair) int { return strings.Compare(*a.Name, *b.Name) })
	family.Metric = append(family.Metric, metric)
	return metric
}

// emit adds a counter if name ends in _total, and otherwise a gauge.
func (e emitter) emit(name, help string, value float64, labels prometheus.Labels) {
	if strings.HasSuffix(name, "_total") {
		e.addMetric(name, help, dto.MetricType_COUNTER, labels).Counter = &dto.Counter{Value: &value}
	} else {
		e.addMetric(name, help, dto.MetricType_GAUGE, labels).Gauge = &dto.Gauge{Value: &value}
	}
}

func (e emitter) emitFlag(name, help string, flag bool, labels prometheus.Labels) {
	value := 0.0
	if flag {
		value = 1
	}
	e.emit(name, help, value, labels)
}

// listFamilies is sorted by name.
func (e emitter) listFamilies() []*dto.MetricFamily {
	return slices.SortedFunc(maps.Values(e), func(a, b *dto.MetricFamily) int { return strings.Compare(a.GetName(), b.GetName()) })
}
