package reference

import (
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

const (
	minRoundTrip, maxRoundTrip = 20 * time.Millisecond, 120 * time.Millisecond
	// One in lossyLinkInterval links has the high loss rate.
	lowLossRate, highLossRate, lossyLinkInterval = 0.0001, 0.005, 10
)

// population is the members of all hosts. It depends only on the options.
type population struct {
	schedule *replay.Schedule
	// members is in random order.
	members []member
}

type member struct {
	replay.Member
	link homelink.Link
	// monthlyTrafficBytes is 0 without a cap.
	monthlyTrafficBytes int64
}

func generatePopulation(options *Options) (*population, error) {
	replayOptions := replay.NewDefaultOptions()
	replayOptions.PeerCount, replayOptions.WarmupDays = options.MemberCount, float64(options.listUploadTimes()[0])/float64(day)
	replayOptions.Settings, replayOptions.Seed, replayOptions.Logger = options.Settings, options.Seed, options.Logger
	source, err := replay.GenerateTrace(&replayOptions)
	if err != nil {
		return nil, err
	}
	if options.Uplinks == trace.UplinksSlow {
		source.AssignSlowUplinks(options.Seed)
	}
	schedule, err := replay.NewSchedule(source, replayOptions)
	if err != nil {
		return nil, err
	}
	p, random := &population{schedule: schedule}, rand.New(rand.NewPCG(options.Seed, 0x6c69_6e6b))
	for index, m := range schedule.ListMembers() {
		link := homelink.NewLink(m.Spec.UplinkBytesPerSecond, minRoundTrip+time.Duration(random.Int64N(int64(maxRoundTrip-minRoundTrip))), lowLossRate)
		if index%lossyLinkInterval == 0 {
			link.LossRate = highLossRate
		}
		link.HasLargeMTU = options.HasLargePackets
		// The link enforces the rate, and the volunteer sets no limit.
		m.Spec.UplinkBytesPerSecond = 0
		p.members = append(p.members, member{Member: m, link: link})
	}
	p.assignCaps(options.CappedShare, options.Seed)
	return p, nil
}

// findOnline returns the set of the members that are online at traceTime.
func (p *population) findOnline(traceTime time.Duration) map[int]bool {
	online := map[int]bool{}
	for index, m := range p.members {
		if m.IsOnline(traceTime) {
			online[index] = true
		}
	}
	return online
}

// findOnlineAtStart is findOnline for the start of a phase. A scan removes or adds random members to reach its share.
func (p *population) findOnlineAtStart(phase *Phase) map[int]bool {
	online, scanCount := p.findOnline(phase.getTraceStart()), int(phase.OnlineShare*float64(len(p.members)))
	for index := 0; phase.Kind == kindScan && len(online) != scanCount; index++ {
		if len(online) > scanCount {
			delete(online, index)
		} else {
			online[index] = true
		}
	}
	return online
}
