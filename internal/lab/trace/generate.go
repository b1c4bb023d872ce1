package trace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// The generator's parameters. Times are in hours. README.md lists the statistics that they produce.
const (
	// burnInHours of activity precede the trace, so that it starts in a steady state.
	burnInHours = 14 * hoursPerDay

	meanMembershipHours = 300 * hoursPerDay
	meanWipeHours       = 600 * hoursPerDay

	// membershipBurnInHours of turnover give the initial members the tenures of a steady state.
	membershipBurnInHours              = 100 * meanMembershipHours
	minLifetimeShape, maxLifetimeShape = 0.3, 3

	minMonthlyTrafficGB, maxMonthlyTrafficGB = 200, 1000
	quietStartHour, quietEndHour             = 18, 23

	networksPerZone        = 6
	meanHoursBetweenOutage = 30 * hoursPerDay
	medianOutageHours      = 1.5

	// Each zone has public holidays, during which some of its peers are away.
	meanHoursBetweenPublicHolidays = 45 * hoursPerDay
	publicHolidayAwayShare         = 0.15
	meanHoursBetweenVacations      = 150 * hoursPerDay
	medianVacationHours            = 4 * hoursPerDay
)

// Each label of a generated trace is missing or wrong for these shares of the peers.
const (
	MissingLabelShare = 0.04
	WrongLabelShare   = 0.02
)

var (
	zoneMinutes   = []int{0, -300, 60, -480, 600, 330}
	zoneWeights   = []float64{62, 14, 10, 7, 4, 3}
	networkShares = [networksPerZone]float64{42, 18, 14, 11, 9, 6}
	uplinkMbits   = []int64{5, 10, 20, 50, 100, 500}
	uplinkWeights = []float64{10, 20, 30, 20, 15, 5}
)

// GenerateOptions are the parameters of Generate.
type GenerateOptions struct {
	// PeerCount is the number of members at any time. The trace also lists their replacements.
	PeerCount int
	Days      int
	Seed      uint64
	// HasTrueLabels makes every peer declare its true time zone and ISP. The sessions stay the same.
	HasTrueLabels bool
	// Uplinks is UplinksTiered, which "" also selects, or UplinksSlow. The sessions stay the same.
	Uplinks string
	// HabitChangeShare is the fraction of peers that get an independent new routine, of any kind, during the week that
	// starts on HabitChangeDay.
	HabitChangeShare float64
	HabitChangeDay   int
	// AbsenceReduction is the fraction by which each routine absence is shortened. IrregularAbsenceReduction applies in
	// addition to the peers without a daily habit.
	AbsenceReduction, IrregularAbsenceReduction float64
	// LifetimeShape, unless 0, is the shape of Weibull-distributed memberships. Below 1, newcomers leave sooner than others.
	LifetimeShape float64
	// CappedShare is the fraction of peers with a monthly traffic cap, and QuietHoursShare of those with quiet hours. The
	// smaller set is a subset of the larger one.
	CappedShare, QuietHoursShare float64
}

// Validate returns an error that names the first option that is out of range.
func (o GenerateOptions) Validate() error {
	const maxDays, maxPeerDays = int(maxSeconds * time.Second / day), 100_000_000
	switch {
	case o.Days < 1 || o.Days > maxDays:
		return fmt.Errorf("days is %d; expected 1 to %d", o.Days, maxDays)
	case o.PeerCount < 1 || o.PeerCount > maxPeerDays/o.Days:
		return fmt.Errorf("peers is %d; expected 1 to %d for %d days", o.PeerCount, maxPeerDays/o.Days, o.Days)
	case o.Uplinks != "" && o.Uplinks != UplinksTiered && o.Uplinks != UplinksSlow:
		return fmt.Errorf("uplinks is %q; expected %q or %q", o.Uplinks, UplinksTiered, UplinksSlow)
	case !isFraction(o.HabitChangeShare):
		return fmt.Errorf("habit change share is %v; expected 0 to 1", o.HabitChangeShare)
	case o.HabitChangeShare > 0 && (o.HabitChangeDay < 0 || o.HabitChangeDay >= o.Days):
		return fmt.Errorf("habit change day is %d; expected 0 to %d", o.HabitChangeDay, o.Days-1)
	case !isFraction(o.AbsenceReduction) || !isFraction(o.IrregularAbsenceReduction):
		return fmt.Errorf("absence reduction is %v and irregular absence reduction is %v; expected 0 to 1", o.AbsenceReduction, o.IrregularAbsenceReduction)
	case o.LifetimeShape != 0 && !(o.LifetimeShape >= minLifetimeShape && o.LifetimeShape <= maxLifetimeShape):
		return fmt.Errorf("lifetime shape is %v; expected %v to %v", o.LifetimeShape, minLifetimeShape, maxLifetimeShape)
	case !isFraction(o.CappedShare) || !isFraction(o.QuietHoursShare):
		return fmt.Errorf("capped share is %v and quiet hours share is %v; expected 0 to 1", o.CappedShare, o.QuietHoursShare)
	}
	return nil
}

func isFraction(value float64) bool { return value >= 0 && value <= 1 }

// Generate returns a synthetic trace of the archive's churn that starts on a Monday at 00:00 UTC.
// Equal options give equal traces. The trace has no peers if PeerCount or Days is below 1.
func Generate(options GenerateOptions) *Trace {
	result := &Trace{Duration: time.Duration(max(options.Days, 0)) * day}
	if options.Days < 1 {
		return result
	}
	g := &generator{random: rand.New(rand.NewPCG(options.Seed, 0x6765_6e65)), endHour: result.Duration.Hours()}
	g.options = options
	for range zoneMinutes {
		zone := zoneSchedule{holidays: g.drawIntervals(meanHoursBetweenPublicHolidays, 3*hoursPerDay, 0.3)}
		for network := range zone.outages {
			zone.outages[network] = g.drawIntervals(meanHoursBetweenOutage, medianOutageHours, 1)
		}
		g.zones = append(g.zones, zone)
	}
	// joinHours is a queue. Each member that leaves before the end appends its replacement.
	joinHours := slices.Repeat([]float64{0}, max(options.PeerCount, 0))
	for index := 0; index < len(joinHours); index++ {
		membership := interval{joinHours[index], joinHours[index] + g.drawMembershipHours(index < options.PeerCount)}
		if membership.end < g.endHour {
			joinHours = append(joinHours, membership.end)
		}
		result.Peers = append(result.Peers, g.generatePeer(strconv.Itoa(index), membership))
	}
	if options.Uplinks == UplinksSlow {
		result.AssignSlowUplinks(options.Seed)
	}
	return result
}

// interval is a period in hours from the trace's start.
type interval struct{ start, end float64 }

// zoneSchedule holds the events that a zone's peers share.
type zoneSchedule struct {
	holidays []interval
	outages  [networksPerZone][]interval
}

type generator struct {
	random  *rand.Rand
	endHour float64
	zones   []zoneSchedule
	options GenerateOptions
}

func (g *generator) generatePeer(id string, membership interval) Peer {
	zone, network := g.drawIndex(zoneWeights), g.drawIndex(networkShares[:])
	peer := Peer{
		ID:                   id,
		CapacityBytes:        drawCapacity(g.random),
		UplinkBytesPerSecond: uplinkMbits[g.drawIndex(uplinkWeights)] * bytesPerMegabit,
	}
	g.declareLabels(&peer, zone, network)
	if g.options.HasTrueLabels {
		peer.TimeZoneMinutes, peer.HasTimeZone, peer.ISP = zoneMinutes[zone], true, formatGeneratedISP(zone, network)
	}

	kind := peerKind(g.drawIndex(kindWeights))
	activity := g.drawActivity(kind, float64(zoneMinutes[zone])/60)
	if share := g.options.HabitChangeShare; share > 0 && g.random.Float64() < share {
		activity = g.replaceRoutine(activity, float64(zoneMinutes[zone])/60)
	}
	absences := append([]interval{{math.Inf(-1), membership.start}, {min(membership.end, g.endHour), math.Inf(1)}},
		g.zones[zone].outages[network]...)
	if kind != stablePeer {
		absences = append(absences, g.drawIntervals(meanHoursBetweenVacations, medianVacationHours, 0.7)...)
		for _, holiday := range g.zones[zone].holidays {
			if g.random.Float64() < publicHolidayAwayShare {
				absences = append(absences, interval{holiday.start + g.drawNormal(0, 4), holiday.end + g.drawNormal(0, 6)})
			}
		}
	}
	absences = append(absences, g.drawLimits(&peer, float64(zoneMinutes[zone])/60)...)
	peer.Sessions = subtractSessions(shortenAbsences(convertIntervals(activity), g.options.AbsenceReduction), convertIntervals(absences))
	g.markWipes(peer.Sessions)
	return peer
}

// drawMembershipHours returns the time until a member leaves. An initial member joined before the trace's start.
func (g *generator) drawMembershipHours(isInitial bool) float64 {
	shape := g.options.LifetimeShape
	if shape == 0 {
		return meanMembershipHours * g.random.ExpFloat64()
	}
	hours := 0.0
	if isInitial {
		hours = -membershipBurnInHours
	}
	for hours <= 0 {
		hours += meanMembershipHours / math.Gamma(1+1/shape) * math.Pow(g.random.ExpFloat64(), 1/shape)
	}
	return hours
}

// drawLimits sets the peer's traffic cap, and returns its quiet periods.
func (g *generator) drawLimits(peer *Peer, zoneHours float64) (quietPeriods []interval) {
	if g.options.CappedShare == 0 && g.options.QuietHoursShare == 0 {
		return nil
	}
	draw := g.random.Float64()
	if draw < g.options.CappedShare {
		peer.MonthlyTrafficBytes = (minMonthlyTrafficGB + g.random.Int64N(maxMonthlyTrafficGB-minMonthlyTrafficGB+1)) * bytesPerGB
	}
	for midnight := -hoursPerDay - zoneHours; draw < g.options.QuietHoursShare && midnight < g.endHour; midnight += hoursPerDay {
		quietPeriods = append(quietPeriods, interval{midnight + quietStartHour, midnight + quietEndHour})
	}
	return quietPeriods
}

// declareLabels sets the labels that the volunteer declares. Each may be missing or drawn independently of the truth.
func (g *generator) declareLabels(peer *Peer, zone, network int) {
	if draw := g.random.Float64(); draw >= MissingLabelShare {
		peer.TimeZoneMinutes, peer.HasTimeZone = zoneMinutes[zone], true
		if draw < MissingLabelShare+WrongLabelShare {
			peer.TimeZoneMinutes = zoneMinutes[(zone+1+g.random.IntN(len(zoneMinutes)-1))%len(zoneMinutes)]
		}
	}
	if draw := g.random.Float64(); draw >= MissingLabelShare {
		if draw < MissingLabelShare+WrongLabelShare {
			network = (network + 1 + g.random.IntN(networksPerZone-1)) % networksPerZone
		}
		peer.ISP = formatGeneratedISP(zone, network)
	}
}

func formatGeneratedISP(zone, network int) string { return fmt.Sprintf("isp-%c%d", 'a'+zone, network) }

// markWipes marks the first session after each event of a Poisson process.
func (g *generator) markWipes(sessions []Session) {
	for index := 1; index < len(sessions); index++ {
		hours := (sessions[index].Start - sessions[index-1].Start).Hours()
		sessions[index].Wiped = g.random.Float64() < hours/meanWipeHours
	}
}

// drawIntervals returns intervals with Poisson starts and log-normal lengths.
func (g *generator) drawIntervals(meanGapHours, medianHours, sigma float64) (intervals []interval) {
	for hour := -burnInHours + meanGapHours*g.random.ExpFloat64(); hour < g.endHour; hour += meanGapHours * g.random.ExpFloat64() {
		intervals = append(intervals, interval{hour, hour + g.drawLogNormal(medianHours, sigma)})
	}
	return intervals
}

func (g *generator) drawIndex(weights []float64) int {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	draw := total * g.random.Float64()
	for index, weight := range weights {
		if draw -= weight; draw < 0 {
			return index
		}
	}
	return len(weights) - 1
}

func (g *generator) drawNormal(mean, deviation float64) float64 {
	return mean + deviation*g.random.NormFloat64()
}

func (g *generator) drawLogNormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*g.random.NormFloat64())
}

// convertIntervals returns the union of intervals as sessions of whole seconds, clipped to the representable times.
func convertIntervals(intervals []interval) []Session {
	convertHour := func(hour float64) time.Duration {
		return time.Duration(math.Round(min(max(hour*3600, 0), maxSeconds))) * time.Second
	}
	sessions := make([]Session, 0, len(intervals))
	for _, current := range intervals {
		if start, end := convertHour(current.start), convertHour(current.end); start < end {
			sessions = append(sessions, Session{Start: start, End: end})
		}
	}
	return normalizeSessions(sessions)
}
