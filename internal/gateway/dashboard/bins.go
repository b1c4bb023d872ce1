package dashboard

const (
	hourSeconds = 3600
	daySeconds  = 24 * hourSeconds
	// maxBinCount bounds the points of a chart.
	maxBinCount = 200
)

// rangeSeconds holds the values of the range parameter.
var rangeSeconds = map[string]int64{"24h": daySeconds, "7d": 7 * daySeconds, "8w": 56 * daySeconds}

// Axis divides the seconds from Start to End into bins that begin at multiples of Step. The first and last may be partial.
type Axis struct {
	Start int64 `json:"start_seconds"`
	End   int64 `json:"end_seconds"`
	Step  int64 `json:"step_seconds"`
}

// newAxis returns an axis for the last span seconds of the data from start to end, with at most maxBinCount bins and
// a step of at least minStep.
func newAxis(start, end, span, minStep int64) Axis {
	axis := Axis{Start: max(start, end-span), End: end}
	for _, axis.Step = range []int64{10, 60, 300, 600, 1800, hourSeconds, 2 * hourSeconds, 4 * hourSeconds, 8 * hourSeconds} {
		if axis.Step >= minStep && axis.countBins() <= maxBinCount {
			break
		}
	}
	return axis
}

func (a Axis) countBins() int {
	if a.End <= a.Start {
		return 0
	}
	return a.findBin(a.End-1) + 1
}

func (a Axis) findBin(second int64) int { return int(second/a.Step - a.Start/a.Step) }

// integral sums rates over the bins of an axis, in constant time per interval.
type integral struct {
	Axis
	// partial is what intervals add to the bins in which they start and end; rateChanges covers the bins between.
	partial, rateChanges []float64
}

func newIntegral(axis Axis) *integral {
	return &integral{axis, make([]float64, axis.countBins()), make([]float64, axis.countBins())}
}

// addInterval adds rate for each second from start to end that is on the axis.
func (i *integral) addInterval(start, end int64, rate float64) {
	if start, end = max(start, i.Start), min(end, i.End); start >= end {
		return
	}
	first, last := i.findBin(start), i.findBin(end-1)
	i.rateChanges[first] += rate
	i.rateChanges[last] -= rate
	i.partial[first] -= rate * float64(start%i.Step)
	i.partial[last] += rate * float64((end-1)%i.Step+1)
}

// listSums returns each bin's integral.
func (i *integral) listSums() []float64 {
	sums, rate := make([]float64, len(i.partial)), 0.0
	for index := range sums {
		rate += i.rateChanges[index]
		sums[index] = max(0, i.partial[index]+rate*float64(i.Step))
	}
	return sums
}

// listMeans returns each bin's integral over its length.
func (i *integral) listMeans() []float32 {
	means := make([]float32, len(i.partial))
	for index, sum := range i.listSums() {
		start := (i.Start/i.Step + int64(index)) * i.Step
		means[index] = float32(sum / float64(min(start+i.Step, i.End)-max(start, i.Start)))
	}
	return means
}
