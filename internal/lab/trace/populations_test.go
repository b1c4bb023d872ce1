package trace

import (
	"math"
	"testing"
	"time"
)

func TestAbsenceReductionRaisesTheOnlineShare(t *testing.T) {
	const peerCount = 1000
	for expected, options := range map[float64]GenerateOptions{0.56: {}, 0.70: {AbsenceReduction: 0.35}, 0.68: {IrregularAbsenceReduction: 0.8}} {
		options.PeerCount, options.Days = peerCount, 28
		generated, actual := Generate(options), 0.0
		for _, peer := range generated.Peers {
			for _, session := range peer.Sessions {
				actual += float64(session.End-session.Start) / float64(generated.Duration) / peerCount
			}
		}
		if math.Abs(actual-expected) > 0.03 {
			t.Errorf("%+v: the online share is %.3f; expected %v", options, actual, expected)
		}
	}
}

func TestHeavyTailedLifetimesMakeNewcomersLeaveSooner(t *testing.T) {
	for shape, expected := range map[float64]float64{0: 0.095, 0.5: 0.36} {
		var newcomerCount, leftCount float64
		for _, peer := range Generate(GenerateOptions{PeerCount: 2000, Days: 120, LifetimeShape: shape}).Peers[2000:] {
			if len(peer.Sessions) > 0 && peer.Sessions[0].Start < 80*day {
				if newcomerCount++; peer.Sessions[len(peer.Sessions)-1].End < peer.Sessions[0].Start+30*day {
					leftCount++
				}
			}
		}
		if actual := leftCount / newcomerCount; !(math.Abs(actual-expected) < 0.07) {
			t.Errorf("shape %v: %.3f of the newcomers left within 30 days; expected %v", shape, actual, expected)
		}
	}
}

func TestCapsAndQuietHoursSurviveSaving(t *testing.T) {
	directory := t.TempDir()
	if err := Generate(GenerateOptions{PeerCount: 300, Days: 7, HasTrueLabels: true, CappedShare: 0.3, QuietHoursShare: 0.3}).Save(directory); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(directory, 1)
	if err != nil {
		t.Fatal(err)
	}
	cappedCount := 0
	for _, peer := range loaded.Peers {
		if peer.MonthlyTrafficBytes == 0 {
			continue
		}
		cappedCount++
		for _, session := range peer.Sessions {
			// Times are counted from 23:00 local time, when the quiet hours end.
			start := (session.Start + time.Duration(peer.TimeZoneMinutes)*time.Minute + day + time.Hour) % day
			if start+session.End-session.Start > 19*time.Hour {
				t.Fatalf("peer %s is online in its quiet hours: %+v", peer.ID, session)
			}
		}
	}
	if cappedCount < 70 || cappedCount > 115 {
		t.Errorf("%d of about 300 peers have a cap; expected 30%%", cappedCount)
	}
}
