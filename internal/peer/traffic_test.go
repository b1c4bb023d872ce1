package peer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testDailyBytes = minMonthlyTrafficBytes / budgetDays

func TestSaturatedPeerUsesItsCapInEveryMonthAndStaysOnline(t *testing.T) {
	const stepSeconds = 120
	const monthSteps = 31 * secondsPerDay / stepSeconds
	rapid.Check(t, func(t *rapid.T) {
		budget := trafficBudget{MonthlyBytes: rapid.Int64Range(minMonthlyTrafficBytes, 5e12).Draw(t, "cap")}
		sustainedRate := computeSustainedRate(budget.MonthlyBytes)
		sendRate := sustainedRate * rapid.Int64Range(2, 20).Draw(t, "send factor")
		receiveRate := sustainedRate * rapid.Int64Range(0, 20).Draw(t, "receive factor")
		now, totals := time.Unix(1e9, 0), []int64{0}
		for step := range 2 * monthSteps {
			pacedRate := computePacedRate(budget.MonthlyBytes)
			byteCount := stepSeconds * []int64{sendRate + receiveRate, pacedRate + receiveRate, pacedRate}[budget.restriction]
			now, totals = now.Add(stepSeconds*time.Second), append(totals, totals[step]+byteCount)
			if budget.chargeBytes(byteCount, now); budget.restriction == restrictionOffline {
				t.Fatalf("the peer is offline at step %d", step)
			}
		}
		for start, endTotal := range totals[monthSteps:] {
			if used := endTotal - totals[start]; used > budget.MonthlyBytes || used < budget.MonthlyBytes/100*95 {
				t.Fatalf("31 days from step %d have %d bytes; expected 95 to 100%% of the cap", start, used)
			}
		}
	})
}

func TestClockJumpsAndLowerCapMoveBudgetByAtMostOneDay(t *testing.T) {
	now, budget := time.Unix(1e9, 0), trafficBudget{MonthlyBytes: 100 * minMonthlyTrafficBytes}
	budget.chargeBytes(50*testDailyBytes, now)
	budget.setCap(minMonthlyTrafficBytes)
	for _, step := range []struct {
		elapsed        time.Duration
		remainingBytes float64
		restriction    restriction
	}{
		{-72 * time.Hour, 0, restrictionOffline},
		{3 * time.Hour, testDailyBytes / 8, restrictionReadOnly},
		{3 * time.Hour, testDailyBytes / 4, restrictionPaced},
		{72 * time.Hour, testDailyBytes, restrictionNone},
	} {
		now = now.Add(step.elapsed)
		if budget.chargeBytes(0, now); budget.getRemainingBytes() != step.remainingBytes || budget.restriction != step.restriction {
			t.Fatalf("budget is %+v; expected %+v", budget, step)
		}
	}
}

func TestUnusableBudgetFileCountsAsSpent(t *testing.T) {
	directory := t.TempDir()
	for _, text := range []string{"", "{", `{"version":2}`, `{"version":1,"spent_bytes":-1}`, `{"version":1,"spent_bytes":1e30}`} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, budgetFileName), []byte(text), 0o600))
		budget, err := loadBudget(directory, minMonthlyTrafficBytes, time.Now())
		if err == nil || budget.getRemainingBytes() > testDailyBytes/8 {
			t.Errorf("%q was loaded as %+v, %v; expected an error and a spent budget", text, budget, err)
		}
	}
}

func TestStoredBudgetRestrictsPeerUntilCapIsRemoved(t *testing.T) {
	directory, c, ctx := t.TempDir(), newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	stored := trafficBudget{MonthlyBytes: minMonthlyTrafficBytes, SpentBytes: 0.9 * testDailyBytes, UpdatedAt: time.Now()}
	testutil.RequireNoError(t, stored.save(directory))
	testutil.RequireNoError(t, (&Settings{MonthlyTrafficBytes: minMonthlyTrafficBytes}).save(directory))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, uplinkFileName), []byte(`{"bytes_per_second": 3000000}`), 0o600))
	invitation, _ := c.invite()
	stop := startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	if hello := g.hello.Load(); hello.Health.Accepting || hello.Spec.UplinkBytesPerSecond != 18084 || hello.Health.MeasuredUplinkBytesPerSecond != 13563 {
		t.Fatalf("Hello is %v; expected the sustained and the paced rate, and no accepting", hello)
	}
	if _, _, err := wire.Append.CallWithPayload(ctx, g, &wire.AppendRequest{}, make([]byte, 1e6)); link.GetCode(err) != link.CodeFull {
		t.Fatalf("Append returned %v; expected CodeFull", err)
	}
	if status, err := Control(ctx, directory, Change{}); status.ReceivedBytes < 1.07e6 || status.SentBytes == 0 {
		t.Fatalf("status has %d bytes received and %d sent, %v; expected the append and its packet headers", status.ReceivedBytes, status.SentBytes, err)
	}
	isPrepaid := func() bool {
		saved, _ := loadBudget(directory, minMonthlyTrafficBytes, time.Now())
		return saved.SpentBytes > 0.91*testDailyBytes
	}
	testutil.WaitUntil(t, "the budget file has the advance charge", isPrepaid)
	if stop(); isPrepaid() {
		t.Fatal("the budget file has the advance charge after a stop")
	}

	c.waitForLinks()
	startPeer(t, directory, "")
	c.waitForLinks(c.addresses...)
	_, err := Control(ctx, directory, Change{MonthlyTrafficBytes: new(int64(0))})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the peer declares no limit", func() bool {
		hello := g.hello.Load()
		return hello.Spec.UplinkBytesPerSecond == 0 && hello.Health.MeasuredUplinkBytesPerSecond == 3e6
	})
}

func TestExhaustedBudgetKeepsPeerOffline(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	stored := trafficBudget{MonthlyBytes: 100 * minMonthlyTrafficBytes, SpentBytes: 10 * testDailyBytes, UpdatedAt: time.Now()}
	testutil.RequireNoError(t, stored.save(directory))
	testutil.RequireNoError(t, (&Settings{MonthlyTrafficBytes: stored.MonthlyBytes}).save(directory))
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	status, err := Control(t.Context(), directory, Change{MonthlyTrafficBytes: new(int64(minMonthlyTrafficBytes))})
	if status.Restriction != RestrictionOffline {
		t.Fatalf("restriction is %q, %v; expected %q", status.Restriction, err, RestrictionOffline)
	}
	c.waitForLinks()
	_, err = Control(t.Context(), directory, Change{MonthlyTrafficBytes: &stored.MonthlyBytes})
	testutil.RequireNoError(t, err)
	c.waitForLinks(c.addresses...)
}

func TestQuietHoursAreParsed(t *testing.T) {
	var hours QuietHours
	testutil.RequireNoError(t, hours.Set("22:30-01:00, 8:00-09:00,23:00-24:00"))
	for text, expected := range map[string]bool{"22:29": false, "22:30": true, "00:59": true, "01:00": false, "08:00": true, "09:00": false} {
		now, err := time.ParseInLocation("15:04", text, time.FixedZone("", 19800))
		if err != nil || hours.contains(now) != expected {
			t.Errorf("%s is quiet: %v, %v; expected %v", text, hours.contains(now), err, expected)
		}
	}
	for _, text := range []string{"18-23", "18:00", "18:00-18:00", "00:00-24:00", "01:00-25:00", "00:00-12:00,12:00-23:30", "01:00-02:00,"} {
		if hours.Set(text) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzQuietHours(f *testing.F) {
	f.Add("22:30-01:00,8:00-24:00")
	f.Add("18:00-23:00")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second QuietHours
		if first.Set(text) == nil && (second.Set(first.String()) != nil || first != second) {
			t.Fatalf("%q changes when it is stored and loaded", text)
		}
	})
}

func TestFallbackGatewayReconnectsPeerThatKnowsNoLiveGateway(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 2)
	invitation, _ := c.invite()
	testutil.RequireNoError(t, Run(t.Context(), Config{DataDirectory: directory, Invitation: invitation, EnrollOnly: true, SharedProcess: true}))
	c.gateways[c.addresses[0]].isRefusing.Store(true)
	startPeer(t, directory, "")
	testutil.WaitUntil(t, "the peer runs", func() bool {
		_, err := callControl(t.Context(), directory, Change{})
		return err == nil
	})
	_, err := Control(t.Context(), directory, Change{FallbackGateway: &c.addresses[1]})
	testutil.RequireNoError(t, err)
	c.waitForLinks(c.addresses[1])
}

func TestCorrectionOfClockThatWasBehindRefillsNothing(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		start, budget := time.Now(), trafficBudget{MonthlyBytes: minMonthlyTrafficBytes}
		budget.chargeBytes(testDailyBytes, start)
		if isRestarted {
			budget.lastChargeTime = time.Time{}
		}
		budget.chargeBytes(0, testutil.ShiftWallClock(t, start, -24*time.Hour))
		for _, step := range []struct{ elapsed, offset time.Duration }{{3 * time.Hour, -24 * time.Hour}, {6 * time.Hour, 0}} {
			budget.chargeBytes(0, testutil.ShiftWallClock(t, start.Add(step.elapsed), step.offset))
			if expected := testDailyBytes * step.elapsed.Hours() / 24; budget.getRemainingBytes() != expected {
				t.Fatalf("%g bytes remain after %v; expected %g", budget.getRemainingBytes(), step.elapsed, expected)
			}
		}
	}
}
