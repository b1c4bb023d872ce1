package desktop

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

const testAddress, testToken = "127.0.0.1:5000", "SECRET"

func newTestProfile(t *testing.T) Profile {
	t.Setenv("XDG_CONFIG_HOME", "")
	return Profile{home: t.TempDir(), directory: t.TempDir()}
}

func TestOnlyThePageWithItsTokenOperatesThePeer(t *testing.T) {
	quitCount := 0
	handler := newHandler(newSupervisor(newTestProfile(t), nil, slog.New(slog.DiscardHandler)), testAddress, testToken, func() { quitCount++ })
	for _, test := range []struct {
		method, url, authorization, origin string
		expected                           int
	}{
		{"POST", testAddress + "/api/quit", "", "", http.StatusUnauthorized},
		{"POST", testAddress + "/api/view", "Bearer ", "", http.StatusUnauthorized},
		{"POST", testAddress + "/api/quit?token=" + testToken, "Bearer SECRE", "", http.StatusUnauthorized},
		{"GET", testAddress + "/api/quit", "Bearer " + testToken, "", http.StatusMethodNotAllowed},
		{"OPTIONS", testAddress + "/api/quit", "", "http://site.example", http.StatusMethodNotAllowed},
		{"POST", testAddress + "/api/quit", "Bearer " + testToken, "http://127.0.0.1:5001", http.StatusForbidden},
		{"POST", testAddress + "/api/quit", "Bearer " + testToken, "null", http.StatusForbidden},
		{"POST", "rebound.example:5000/api/quit", "Bearer " + testToken, "http://rebound.example:5000", http.StatusMisdirectedRequest},
		{"GET", "rebound.example:5000/", "", "", http.StatusMisdirectedRequest},
		{"GET", testAddress + "/..%2fhandler.go", "", "", http.StatusNotFound},
		{"GET", testAddress + "/", "", "", http.StatusOK},
		{"POST", testAddress + "/api/quit", "Bearer " + testToken, "http://" + testAddress, http.StatusOK},
	} {
		request, response := httptest.NewRequest(test.method, "http://"+test.url, strings.NewReader("{}")), httptest.NewRecorder()
		request.Header.Set("Authorization", test.authorization)
		request.Header.Set("Origin", test.origin)
		if handler.ServeHTTP(response, request); response.Code != test.expected || strings.Contains(response.Body.String(), testToken) {
			t.Errorf("%+v got status %d: %s", test, response.Code, response.Body)
		}
	}
	if quitCount != 1 {
		t.Errorf("%d requests quit the program; expected only the last", quitCount)
	}
}

func TestInvalidJoinNamesItsCauseAndWritesNothing(t *testing.T) {
	profile := newTestProfile(t)
	handler := newHandler(newSupervisor(profile, nil, slog.New(slog.DiscardHandler)), testAddress, testToken, nil)
	for body, expected := range map[string]string{
		`{"directory": "~/copies"}`:                                           "paste the invitation",
		`{"directory": "copies"}`:                                             "expected a full path",
		`{"directory": "~/copies", "invitation": "hello"}`:                    "malformed invitation",
		`{"directory": "~/copies", "name": "a\nb"}`:                           "the name is",
		`{"directory": "~/copies", "change": {"monthly_traffic_bytes": 5}}`:   "monthly traffic",
		`{"directory": "~/copies", "change": {"quiet_hours": "10:00-10:00"}}`: "two different times",
		`{"invitation": "` + strings.Repeat("a", maxRequestBytes) + `"}`:      "too large",
	} {
		request, response := httptest.NewRequest("POST", "http://"+testAddress+"/api/join", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		if handler.ServeHTTP(response, request); response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), expected) {
			t.Errorf("%.80s got status %d and %q; expected %q", body, response.Code, response.Body, expected)
		}
	}
	if entries, err := os.ReadDir(profile.home); err != nil || len(entries) > 0 {
		t.Errorf("the home directory has %v, %v", entries, err)
	}
}
