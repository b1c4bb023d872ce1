package simulate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

// hostileDuration is the time after the uploads. It lets the first absences expire.
const hostileDuration = 4 * day

// hostileGenerator draws churn that the policy's forecasts do not expect.
type hostileGenerator struct {
	*rand.Rand
	trace      trace.Trace
	uploadTime time.Duration
	// routines has the routines of this trace, each as often as its weight.
	routines                []func(*trace.Peer, time.Duration)
	zoneCount, networkCount int
}

// generateHostileTrace returns a random mix of routines with some events, and the time of the uploads.
func generateHostileTrace(random *rand.Rand) (source *trace.Trace, uploadTime time.Duration) {
	g := &hostileGenerator{Rand: random, zoneCount: 1 + random.IntN(3), networkCount: 3 + random.IntN(30)}
	g.uploadTime = g.drawDuration(2*day, 45*day).Truncate(time.Hour)
	g.trace.Duration = g.uploadTime + hostileDuration + time.Hour
	for len(g.routines) == 0 {
		for _, routine := range []func(*trace.Peer, time.Duration){g.addSteadySessions, g.addDailySessions, g.addFlappingSessions, g.addWipedSessions} {
			for range []int{0, 0, 1, 8}[g.IntN(4)] {
				g.routines = append(g.routines, routine)
			}
		}
	}
	for range 16 + g.IntN(60) {
		g.addPeer(0)
	}
	for range g.IntN(3) * 60 { // These are one-time visitors.
		start := g.drawTime(0)
		g.addPeer(start).RemoveInterval(start+g.drawDuration(10*time.Minute, 2*day), g.trace.Duration)
	}
	events := []func(){g.addGrowth, g.addExodus, g.addExodus, g.addHoliday, g.addMassWipe}
	for range 1 + g.IntN(4) {
		events[g.IntN(len(events))]()
	}
	return &g.trace, g.uploadTime
}

// drawDuration is log-uniform.
func (g *hostileGenerator) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), g.Float64()))
}

func (g *hostileGenerator) drawTime(earliest time.Duration) time.Duration {
	return earliest + time.Duration(g.Int64N(int64(g.trace.Duration-day-earliest)))
}

// drawPeers returns from 20 to 90% of the peers, in random order.
func (g *hostileGenerator) drawPeers() (peers []*trace.Peer) {
	share := 0.2 + 0.7*g.Float64()
	for _, index := range g.Perm(len(g.trace.Peers))[:int(share*float64(len(g.trace.Peers)))] {
		peers = append(peers, &g.trace.Peers[index])
	}
	return peers
}

// addPeer adds a peer that joins at start, with an uplink of 1 to 200 Mbit/s.
func (g *hostileGenerator) addPeer(start time.Duration) *trace.Peer {
	g.trace.Peers = append(g.trace.Peers, trace.Peer{
		ID: fmt.Sprint(len(g.trace.Peers)), TimeZoneMinutes: 480 * g.IntN(g.zoneCount), HasTimeZone: true, ISP: fmt.Sprint("isp-", g.IntN(g.networkCount)),
		CapacityBytes: 1e12, UplinkBytesPerSecond: int64(125e3 * math.Pow(200, g.Float64())),
	})
	p := &g.trace.Peers[len(g.trace.Peers)-1]
	g.routines[g.IntN(len(g.routines))](p, start)
	return p
}

// addSessions alternates sessions and absences from start to the trace's end.
func (g *hostileGenerator) addSessions(p *trace.Peer, start time.Duration, isWiped bool, drawLengths func() (session, absence time.Duration)) {
	for start < g.trace.Duration {
		session, absence := drawLengths()
		p.Sessions = append(p.Sessions, trace.Session{Start: start, End: min(start+session, g.trace.Duration), Wiped: isWiped})
		start += session + absence
	}
}

func (g *hostileGenerator) addSteadySessions(p *trace.Peer, start time.Duration) {
	g.addSessions(p, start, false, func() (session, absence time.Duration) {
		return g.drawDuration(3*day, 11*day), g.drawDuration(5*time.Minute, 20*time.Minute)
	})
}

func (g *hostileGenerator) addFlappingSessions(p *trace.Peer, start time.Duration) {
	meanSession, meanAbsence := g.drawDuration(10*time.Minute, 3*time.Hour), g.drawDuration(20*time.Second, time.Hour)
	g.addSessions(p, start, false, func() (session, absence time.Duration) {
		return g.drawDuration(meanSession/3, 2*meanSession), g.drawDuration(meanAbsence/3, 2*meanAbsence)
	})
}

func (g *hostileGenerator) addWipedSessions(p *trace.Peer, start time.Duration) {
	g.addSessions(p, start, true, func() (session, absence time.Duration) { return g.drawDuration(12*time.Hour, 4*day), 10 * time.Minute })
}

// addDailySessions is the routine of a peer that sleeps in its zone's night.
func (g *hostileGenerator) addDailySessions(p *trace.Peer, start time.Duration) {
	p.Sessions = []trace.Session{{Start: start, End: g.trace.Duration}}
	length := g.drawDuration(6*time.Hour, 16*time.Hour)
	for evening := time.Duration(p.TimeZoneMinutes)*time.Minute - 3*time.Hour; evening < g.trace.Duration; evening += day {
		departure := evening + g.drawDuration(10*time.Minute, 2*time.Hour)
		p.RemoveInterval(departure, departure+length)
	}
}

// addGrowth has up to 150 newcomers join within an hour, from a day before the uploads.
func (g *hostileGenerator) addGrowth() {
	start := g.drawTime(g.uploadTime - day)
	for range 10 + g.IntN(140) {
		g.addPeer(start + g.drawDuration(time.Second, time.Hour))
	}
}

// addExodus has peers leave for good, one after another: from a sudden loss to a slow shrinkage.
func (g *hostileGenerator) addExodus() {
	start, interval := g.drawTime(g.uploadTime), g.drawDuration(5*time.Second, 2*time.Hour)
	for position, p := range g.drawPeers() {
		p.RemoveInterval(start+time.Duration(position)*interval, g.trace.Duration)
	}
}

// addHoliday may lie in the history, where it teaches the policy that long absences end.
func (g *hostileGenerator) addHoliday() {
	start, spread, length := g.drawTime(time.Duration(g.IntN(2))*g.uploadTime), g.drawDuration(time.Minute, day), g.drawDuration(2*time.Hour, 7*day)
	for _, p := range g.drawPeers() {
		departure := start + time.Duration(g.Int64N(int64(spread)))
		p.RemoveInterval(departure, departure+length)
	}
}

// addMassWipe has peers return with empty disks within a short time, which makes a backlog of repairs.
func (g *hostileGenerator) addMassWipe() {
	start, spread := g.drawTime(g.uploadTime), g.drawDuration(time.Minute, 6*time.Hour)
	for _, p := range g.drawPeers() {
		departure := start + time.Duration(g.Int64N(int64(spread)))
		p.RemoveInterval(departure, departure+time.Minute)
		for index := range p.Sessions {
			if p.Sessions[index].Start > departure {
				p.Sessions[index].Wiped = true
				break
			}
		}
	}
}
