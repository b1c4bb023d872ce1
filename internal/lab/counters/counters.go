// Package counters measures the increase of a gateway's Prometheus counters.
package counters

import (
	"bytes"
	"context"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// Parse returns the gateway's own counters in the body of /metrics. A name lacks their common prefix, and ends with its labels' values.
func Parse(body []byte) (map[string]float64, error) {
	parser, counters := expfmt.NewTextParser(model.UTF8Validation), map[string]float64{}
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	for familyName, family := range families {
		for _, metric := range family.Metric {
			if name, isOwn := strings.CutPrefix(familyName, "holdfast_gateway_"); isOwn && metric.Counter != nil {
				for _, label := range metric.Label {
					name += " " + label.GetValue()
				}
				counters[name] = metric.Counter.GetValue()
			}
		}
	}
	return counters, err
}

// SumIncreases returns the increase of the counters until ctx ends. A counter that falls was reset by a restart,
// which loses its increase since the last sample.
func SumIncreases(ctx context.Context, interval time.Duration, fetch func(context.Context) (map[string]float64, error)) map[string]float64 {
	var previous map[string]float64
	increases := map[string]float64{}
	for isLast := false; !isLast; syncutil.Sleep(ctx, interval) {
		isLast = ctx.Err() != nil
		current, err := fetch(context.WithoutCancel(ctx))
		if err != nil {
			continue
		}
		for name, value := range current {
			if value >= previous[name] {
				value -= previous[name]
			}
			if previous != nil && value > 0 {
				increases[name] += value
			}
		}
		previous = current
	}
	return increases
}
