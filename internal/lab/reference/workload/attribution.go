package workload

import (
	"fmt"
	"slices"
	"time"
)

// The stages of a read: its connection is being opened, it waits for the response's header, or it receives the body.
const stageConnect, stageHeader, stageBody = "connect", "header", "body"

// transitionTime is how long after the start, and after the end, of an outage a miss is attributed to that event.
const transitionTime = 5 * time.Second

// Outage is an interval in which the faulty gateways have their fault. Its times are offsets like those of a Plan.
type Outage struct{ Start, End time.Duration }

// Route describes the last HTTP request of a read.
type Route struct {
	GatewayIndex int `json:"gateway"`
	// IsRetry is set if the read has moved to another gateway after a broken connection.
	IsRetry bool `json:"retried"`
	// IsRedirected is set if another gateway has redirected the read to this one.
	IsRedirected bool `json:"redirected"`
	// Stage is where the read was when it failed or passed its deadline.
	Stage string `json:"stage"`
	// Cache is the response's X-Cache header.
	Cache string `json:"cache,omitempty"`
}

// Miss describes a missed read.
type Miss struct {
	Seconds    float64    `json:"at_s"`
	Timing     string     `json:"timing"`
	Rank       int        `json:"rank"`
	Size       int64      `json:"size"`
	Kind       string     `json:"kind"`
	Addressing Addressing `json:"by"`
	Cause      string     `json:"cause"`
	Detail     string     `json:"detail,omitempty"`
	Route
	FirstByteSeconds float64 `json:"first_byte_s"`
	LatencySeconds   float64 `json:"latency_s"`
	DeadlineSeconds  float64 `json:"deadline_s"`
}

// formatClass returns the key under which Result.Attribution counts the miss.
func (m *Miss) formatClass() string {
	return fmt.Sprintf("%s %s %s %s %s", m.Timing, m.Kind, m.Addressing, m.Cause, m.Stage)
}

func (r *Request) getKind() string {
	switch {
	case r.IsSafari:
		return "safari"
	case r.IsPlayer:
		return "player"
	case r.File.IsVideo:
		return "video"
	case r.pageBytes > 0:
		return "gallery"
	}
	return "photo"
}

// describeTiming relates a read that ran from start to end to the outages.
func (p *Plan) describeTiming(start, end time.Duration) string {
	for _, outage := range p.Outages {
		switch {
		case end >= outage.Start && start < outage.Start+transitionTime:
			return "at_fault"
		case end >= outage.End && start < outage.End+transitionTime:
			return "at_return"
		case start >= outage.Start && start < outage.End:
			return "during_fault"
		}
	}
	return "no_fault"
}

// hadFault reports whether a gateway had a fault at any time from start to end. A busy host may inject it up to
// transitionTime late.
func (p *Plan) hadFault(gatewayIndex int, start, end time.Duration) bool {
	return p.FaultyGateways[gatewayIndex] && slices.ContainsFunc(p.Outages, func(o Outage) bool { return end >= o.Start && start < o.End+transitionTime })
}
