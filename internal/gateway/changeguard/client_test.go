package changeguard

import (
	"testing"
	"time"
)

func TestDisconnectDelayCoversRoundTripOfRecentRequest(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	for state, expected := range map[socketState]time.Duration{
		{}:                        0,
		{minRoundTrip: roundTrip}: 2 * roundTrip,
		{minRoundTrip: roundTrip, idleTime: maxAcknowledgementDelay}: 2 * roundTrip,
		{minRoundTrip: roundTrip, idleTime: time.Second}:             0,
		{minRoundTrip: time.Hour}:                                    maxDisconnectWait,
	} {
		if actual := state.computeDisconnectDelay(); actual != expected {
			t.Errorf("the delay for %+v is %v; expected %v", state, actual, expected)
		}
	}
}

func TestPassedProbeEndsSilence(t *testing.T) {
	state := socketState{idleTime: time.Minute}
	if duration, err := state.computeProbeDuration(time.Second); err != nil || duration != maxProbeTime {
		t.Errorf("a second after a probe, the next takes %v, with error %v; expected %v", duration, err, maxProbeTime)
	}
	if _, err := state.computeProbeDuration(maxProbeTime); err == nil {
		t.Errorf("%v after a probe, the client is probed; expected a refusal", maxProbeTime)
	}
}

// The kernel sends the first probe probeInterval after the latest data, and its answer needs the timer's delay and a round trip.
func TestProbeLeavesHalfASecondForItsAnswer(t *testing.T) {
	for _, idleTime := range []time.Duration{0, maxKernelTick, silenceMargin, probeInterval} {
		duration, err := (socketState{idleTime: idleTime}).computeProbeDuration(time.Hour)
		if answerTime := duration - (probeInterval - idleTime); err != nil || answerTime < 500*time.Millisecond {
			t.Errorf("after an idleTime of %v, the answer has %v, with error %v; expected at least 500ms", idleTime, answerTime, err)
		}
	}
}

// A shard refuses a silence that began before its records, so an unbounded one would fail every upload that takes hours.
func TestSilenceOfLongUploadIsUnderOneHour(t *testing.T) {
	if duration := (socketState{idleTime: 3 * time.Hour}).computeSilence(); duration <= unresponsiveTimeout || duration >= time.Hour {
		t.Errorf("the silence is %v; expected between %v and an hour", duration, unresponsiveTimeout)
	}
}
