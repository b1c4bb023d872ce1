package gateway

import (
	"os"
	"strconv"
	"strings"
)

var experiments = func() map[string]float64 {
	values := map[string]float64{}
	for field := range strings.SplitSeq(os.Getenv("HOLDFAST_EXPERIMENT"), ",") {
		name, text, _ := strings.Cut(field, "=")
		values[name], _ = strconv.ParseFloat(text, 64)
	}
	return values
}()

func experiment(name string, fallback float64) float64 {
	if value, ok := experiments[name]; ok {
		return value
	}
	return fallback
}
