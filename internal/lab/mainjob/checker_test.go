package mainjob

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// newTestChecker has a copy limit of 3, four counted peers, and one expired peer.
func newTestChecker(t *testing.T, status int, body string) *checker {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}))
	t.Cleanup(server.Close)
	options := load.NewDefaultOptions()
	options.Gateways = []string{server.URL}
	generator, err := load.NewGenerator(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(generator.CloseIdleConnections)
	var peers []replay.PeerStatus
	for _, name := range []string{"a", "b", "c", "d", "expired"} {
		peers = append(peers, replay.PeerStatus{Name: name, DataDirectory: name, HasStarted: true, IsCounted: name != "expired"})
	}
	c := newChecker(func() []replay.PeerStatus { return peers }, 3)
	c.generator = generator
	return c
}

func TestCheckAcknowledgement(t *testing.T) {
	const copies = `{"copies":[{"peer":"a","churn_group":"x"},{"peer":"b","churn_group":"y"},{"peer":%q,"churn_group":%q}]}`
	tests := []struct {
		name               string
		status             int
		body               string
		expectedViolations int64
	}{
		{"three groups", http.StatusOK, fmt.Sprintf(copies, "c", "z"), 0},
		{"two groups", http.StatusOK, fmt.Sprintf(copies, "c", "x"), 1},
		{"two peers", http.StatusOK, fmt.Sprintf(copies, "a", "z"), 1},
		{"not found", http.StatusNotFound, "", 1},
		{"unavailable", http.StatusServiceUnavailable, "", 0},
	}
	for _, test := range tests {
		c := newTestChecker(t, test.status, test.body)
		c.checkAcknowledgement([32]byte{})
		if violations := c.generator.GetViolations(); violations.ViolationCount != test.expectedViolations {
			t.Errorf("%s: violations are %+v; expected %d", test.name, violations, test.expectedViolations)
		}
	}
}

func TestCheckCopyLimit(t *testing.T) {
	tests := []struct {
		name           string
		hasCopy        func(peerName string, scanIndex int) bool
		expectedCopies int
	}{
		{"over the limit", func(string, int) bool { return true }, 4},
		{"expired copy does not count", func(name string, _ int) bool { return name != "d" }, 3},
		{"copy dropped during the scan", func(name string, scanIndex int) bool { return name != "a" || scanIndex == 0 }, 3},
	}
	for _, test := range tests {
		c, scanCounts := newTestChecker(t, http.StatusOK, ""), map[string]int{}
		c.listFileIDs = func(name string) ([]crypt.FileID, error) {
			scanCounts[name]++
			if test.hasCopy(name, scanCounts[name]-1) {
				return []crypt.FileID{{1}}, nil
			}
			return nil, nil
		}
		c.checkCopyLimit()
		hasViolation := c.generator.GetViolations().ViolationCount > 0
		if c.report.MaxCopiesOnDisk != test.expectedCopies || hasViolation != (test.expectedCopies > c.copyLimit) {
			t.Errorf("%s: %d copies and violation %v; expected %d copies", test.name, c.report.MaxCopiesOnDisk, hasViolation, test.expectedCopies)
		}
	}
}
