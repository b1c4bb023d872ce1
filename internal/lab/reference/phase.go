package reference

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

const (
	readsPerMember, uploadsPerMember = 40_000.0 / 30_000, 10_000.0 / 60 / 30_000

	// Files are placed after a week of history. The generator's evening departures start at 22:00.
	day              = 24 * time.Hour
	placementDayTime = 7 * day
	noonTime         = placementDayTime + 12*time.Hour
	steadyTime       = placementDayTime + 23*time.Hour

	// kindPreload is no phase that a user can select.
	kindPreload                       = "preload"
	protocolHTTP2, protocolHTTP       = "h2", "http"
	kindEvening, kindSteady, kindScan = "evening", "steady", "scan"
	clientPlain, clientOwner          = "plain", "owner"
)

// Phase is one measurement on the preloaded system, which starts with new gateway processes and empty caches.
// AddFlags describes the fields.
type Phase struct {
	Name          string        `json:"name"`
	Kind          string        `json:"kind"`
	Warmup        time.Duration `json:"warmup_ns"`
	Duration      time.Duration `json:"duration_ns"`
	Drain         time.Duration `json:"drain_ns"`
	FirstHour     int           `json:"first_hour"`
	HasKills      bool          `json:"kills"`
	Protocol      string        `json:"protocol"`
	HasRedirects  bool          `json:"redirects"`
	HourCount     int           `json:"hours"`
	Client        string        `json:"client"`
	CacheShare    float64       `json:"cache"`
	ReadFactor    float64       `json:"reads"`
	UploadFactor  float64       `json:"uploads"`
	LinkShare     float64       `json:"links"`
	PlayerShare   float64       `json:"players"`
	SafariShare   float64       `json:"safari"`
	GalleryShare  float64       `json:"galleries"`
	OnlineShare   float64       `json:"online"`
	HasAmpleLinks bool          `json:"ample"`
	Surge         float64       `json:"surge"`
	Fault         string        `json:"fault,omitempty"`
	FaultShare    float64       `json:"fault_share"`

	GatewayExecutable  string   `json:"gateway_executable,omitempty"`
	GatewayFlags       []string `json:"gateway_flags,omitempty"`
	GatewayEnvironment []string `json:"gateway_environment,omitempty"`
}

// NewDefaultPhase returns the values that ParsePhase starts from.
func NewDefaultPhase() Phase {
	return Phase{
		Warmup: 20 * time.Second, Duration: 2 * time.Minute, Drain: 30 * time.Second, HourCount: 2, Client: clientPlain, CacheShare: 0.05,
		ReadFactor: 1, UploadFactor: 1, LinkShare: 1.0 / 3, PlayerShare: 0.5, OnlineShare: 0.4, Surge: 1, FaultShare: 0.1,
		FirstHour: 22, HasKills: true, Protocol: protocolHTTP2, SafariShare: 0.5, GalleryShare: 0.2,
	}
}

// AddFlags defines a flag for each setting, with the present value as its default.
func (p *Phase) AddFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&p.Warmup, "warmup", p.Warmup, "load before the measurement")
	flags.DurationVar(&p.Duration, "duration", p.Duration, "length of the measurement")
	flags.DurationVar(&p.Drain, "drain", p.Drain, "longest wait, under load, for measured requests to end")
	flags.IntVar(&p.HourCount, "hours", p.HourCount, "trace hours that an evening replays in its duration")
	flags.IntVar(&p.FirstHour, "first-hour", p.FirstHour, "hour of the day, 22 or 23, at which an evening's measurement starts")
	flags.BoolVar(&p.HasKills, "kills", p.HasKills, "kill a gateway, and the coordinator that leads the most shards, for the middle third of each hour of an evening")
	flags.StringVar(&p.Protocol, "protocol", p.Protocol, "protocol of the clients: h2 (HTTPS with HTTP/2) or http (plain HTTP/1.1)")
	flags.BoolVar(&p.HasRedirects, "redirects", p.HasRedirects, "give each gateway its --public-url, so that browsers are redirected to the owners")
	flags.StringVar(&p.Client, "client", p.Client, "client of downloads by hash and name: plain (a browser at any gateway) or owner (the Go client)")
	flags.Float64Var(&p.CacheShare, "cache", p.CacheShare, "share of the stored bytes that all gateways together may cache")
	flags.Float64Var(&p.ReadFactor, "reads", p.ReadFactor, "multiple of the reference read rate")
	flags.Float64Var(&p.UploadFactor, "uploads", p.UploadFactor, "multiple of the reference upload rate")
	flags.Float64Var(&p.LinkShare, "links", p.LinkShare, "share of reads by link")
	flags.Float64Var(&p.PlayerShare, "players", p.PlayerShare, "share of video reads that are players")
	flags.Float64Var(&p.SafariShare, "safari", p.SafariShare, "share of players that request the whole remainder as a closed range")
	flags.Float64Var(&p.GalleryShare, "galleries", p.GalleryShare, "share of photo reads that come as pages of 20 to 100")
	flags.Float64Var(&p.OnlineShare, "online", p.OnlineShare, "share of members that is online in a scan")
	flags.BoolVar(&p.HasAmpleLinks, "ample", p.HasAmpleLinks, "remove the links' rate limits and loss, as a control")
	flags.Float64Var(&p.Surge, "surge", p.Surge, "multiple of the load in the middle third")
	flags.StringVar(&p.Fault, "fault", p.Fault, "gateway fault in the middle third: "+strings.Join(faultNames, ", "))
	flags.Float64Var(&p.FaultShare, "fault-share", p.FaultShare, "share of gateways that get the fault; at least one does")
	flags.StringVar(&p.GatewayExecutable, "gateway-executable", p.GatewayExecutable, "program of the gateways (default: --executable)")
	flags.StringArrayVar(&p.GatewayFlags, "gateway-flag", p.GatewayFlags, "extra argument of every gateway; may be repeated")
	flags.StringArrayVar(&p.GatewayEnvironment, "gateway-env", p.GatewayEnvironment, "NAME=VALUE for every gateway's environment; may be repeated")
}

// ParsePhase parses KIND[,FLAG=VALUE]..., with the flags of AddFlags.
func ParsePhase(text string, defaults Phase) (Phase, error) {
	p, fields := defaults, strings.Split(text, ",")
	if p.Name, p.Kind = text, fields[0]; p.Kind == kindScan {
		// The roofline describes whole downloads from peers.
		p.CacheShare, p.PlayerShare, p.GalleryShare = 0, 0, 0
	}
	p.GatewayFlags, p.GatewayEnvironment = nil, nil
	flags := pflag.NewFlagSet("phase", pflag.ContinueOnError)
	p.AddFlags(flags)
	var err error
	for _, field := range fields[1:] {
		name, value, _ := strings.Cut(field, "=")
		err = cmp.Or(err, flags.Set(name, value))
	}
	p.GatewayFlags, p.GatewayEnvironment = slices.Concat(defaults.GatewayFlags, p.GatewayFlags), slices.Concat(defaults.GatewayEnvironment, p.GatewayEnvironment)
	if err = cmp.Or(err, p.validate()); err != nil {
		return Phase{}, fmt.Errorf("phase %q: %w", text, err)
	}
	return p, nil
}

func (p *Phase) validate() error {
	for _, limit := range []struct {
		name             string
		value, low, high float64
	}{
		{"cache", p.CacheShare, 0, 10}, {"reads", p.ReadFactor, 0, 1000}, {"uploads", p.UploadFactor, 0, 10_000}, {"links", p.LinkShare, 0, 1},
		{"players", p.PlayerShare, 0, 1}, {"online", p.OnlineShare, 0, 1}, {"surge", p.Surge, 1, 100}, {"fault-share", p.FaultShare, 0, 1},
		{"hours", float64(p.HourCount), 1, 24}, {"warmup in seconds", p.Warmup.Seconds(), 0, 3600}, {"drain in seconds", p.Drain.Seconds(), 0, 3600},
		{"safari", p.SafariShare, 0, 1}, {"galleries", p.GalleryShare, 0, 1}, {"first-hour", float64(p.FirstHour), 22, 23},
		{"duration in seconds", p.Duration.Seconds(), 1, day.Seconds()},
	} {
		if !(limit.value >= limit.low && limit.value <= limit.high) {
			return fmt.Errorf("%s is %v; expected %v to %v", limit.name, limit.value, limit.low, limit.high)
		}
	}
	switch {
	case p.Kind != kindEvening && p.Kind != kindSteady && p.Kind != kindScan:
		return fmt.Errorf("kind is %q; expected %s, %s or %s", p.Kind, kindEvening, kindSteady, kindScan)
	case p.Client != clientPlain && p.Client != clientOwner:
		return fmt.Errorf("client is %q; expected %s or %s", p.Client, clientPlain, clientOwner)
	case p.Protocol != protocolHTTP2 && p.Protocol != protocolHTTP:
		return fmt.Errorf("protocol is %q; expected %s or %s", p.Protocol, protocolHTTP2, protocolHTTP)
	case p.Fault != "" && !slices.Contains(faultNames, p.Fault):
		return fmt.Errorf("fault is %q; expected one of %v", p.Fault, faultNames)
	case p.Duration%(time.Duration(p.countPeriods())*time.Second) != 0:
		return fmt.Errorf("duration is %v; expected whole seconds for each of its %d periods", p.Duration, p.countPeriods())
	case p.getTraceStart() < noonTime:
		return fmt.Errorf("warmup is %v; expected at most %v of trace time", p.Warmup, p.getEveningStart()-noonTime)
	}
	return nil
}

func (p *Phase) hasEvent() bool { return p.Surge > 1 || p.Fault != "" }

// countPeriods returns the number of parts that are reported: hours, or before, during and after the event.
func (p *Phase) countPeriods() int {
	if p.Kind == kindEvening {
		return p.HourCount
	} else if p.hasEvent() {
		return 3
	}
	return 1
}

func (p *Phase) getTimeScale() float64 {
	if p.Kind == kindEvening {
		return float64(p.HourCount) / p.Duration.Hours()
	}
	return 1
}

func (p *Phase) getEveningStart() time.Duration {
	return placementDayTime + time.Duration(p.FirstHour)*time.Hour
}

// getTraceStart returns the trace time at the start of the warm-up.
func (p *Phase) getTraceStart() time.Duration {
	if p.Kind == kindEvening {
		return p.getEveningStart() - time.Duration(float64(p.Warmup)*p.getTimeScale())
	}
	return steadyTime
}

// killsServers reports whether the phase has the reference workload's failures. A gateway fault replaces them.
func (p *Phase) killsServers() bool { return p.HasKills && p.Kind == kindEvening && p.Fault == "" }

// listOutages returns the middle third of each hour in which servers are killed, or that of a phase with a fault.
func (p *Phase) listOutages() (outages []workload.Outage) {
	count := p.HourCount
	if p.Fault != "" {
		count = 1
	} else if !p.killsServers() {
		return nil
	}
	third := p.Duration / time.Duration(3*count)
	for start := third; len(outages) < count; start += 3 * third {
		outages = append(outages, workload.Outage{Start: start, End: start + third})
	}
	return outages
}

// isFaulty selects the last gateways, because the first one answers the lab's own queries.
func (p *Phase) isFaulty(gatewayIndex, gatewayCount int) bool {
	if p.killsServers() {
		return gatewayIndex > 0 && gatewayIndex == gatewayCount-1
	}
	return p.Fault != "" && gatewayIndex >= gatewayCount-max(1, int(math.Round(p.FaultShare*float64(gatewayCount))))
}

// buildPlan returns the same reads for all phases that have the same rates and shares.
func (o *Options) buildPlan(phaseIndex int) *workload.Plan {
	const maxUploadCount = 1 << 24
	p, members := &o.Phases[phaseIndex], float64(o.MemberCount)
	plan := &workload.Plan{
		Seed: o.Seed, ReadRate: p.ReadFactor * readsPerMember * members, UploadRate: p.UploadFactor * uploadsPerMember * members,
		LinkShare: p.LinkShare, PlayerShare: p.PlayerShare, UsesLibrary: p.Client == clientOwner, ResumesBodies: o.isRival(),
		GalleryShare: p.GalleryShare, SafariShare: p.SafariShare, UsesHTTP2: p.Protocol == protocolHTTP2,
		Warmup: p.Warmup, Duration: p.Duration, Drain: p.Drain, PeriodCount: p.countPeriods(),
		Surge: p.Surge, EventStart: p.Duration / 3, EventEnd: p.Duration * 2 / 3,
		FaultyGateways: map[int]bool{}, Outages: p.listOutages(), FirstUploadIndex: o.FileCount + phaseIndex*maxUploadCount,
	}
	if p.Kind != kindScan {
		plan.ZipfExponent = workload.ZipfExponent
	}
	for index := range o.GatewayCount {
		plan.FaultyGateways[index] = p.isFaulty(index, o.GatewayCount)
	}
	return plan
}
