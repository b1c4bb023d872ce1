package redirect

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const publicURL, imageHeaders = "https://g1.example.org", "Sec-Fetch-Dest: image\nSec-Fetch-Mode: no-cors\n"

func newRequest(method, target, headers string) *http.Request {
	request := httptest.NewRequest(method, target, nil)
	for line := range strings.Lines(headers) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		request.Header.Set(name, value)
	}
	return request
}

// startRouter returns a router whose endpoint redirects each request that permits it, and answers the others with their token.
func startRouter(isHealthy func() bool) (*Router, func(*http.Request) *httptest.ResponseRecorder) {
	router := NewRouter(Config{Key: crypt.NewKey(), PublicURL: publicURL, IsHealthy: isHealthy, Logger: slog.New(slog.DiscardHandler)})
	handler := router.ServeTickets(router.AddEndpoint("api", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !TryWrite(request.Context(), writer, &Error{publicURL}) {
			_, _ = writer.Write([]byte(request.Method + " " + request.Host + request.URL.RequestURI() + " " + request.Header.Get("Authorization")))
		}
	}), func(*http.Request) bool { return true }))
	return router, func(request *http.Request) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		return recorder
	}
}

func isAlwaysHealthy() bool { return true }

func TestOnlyImagesAndScriptsAreRedirected(t *testing.T) {
	const script = "Sec-Fetch-Dest: empty\nSec-Fetch-Mode: cors\n"
	_, serve := startRouter(isAlwaysHealthy)
	for headers, expected := range map[string]bool{
		imageHeaders:                           true,
		script + "Sec-Fetch-Site: same-origin": true,
		script + "Authorization: Bearer token": true,

		"":                     false,
		"Sec-Fetch-Mode: cors": false, // Node.js
		imageHeaders + "Sec-Fetch-Site: same-origin":                       false,
		imageHeaders + "Range: bytes=0-1048575":                            false,
		script + "Authorization: AWS4-HMAC-SHA256 Credential=":             false,
		script + "Authorization: Bearer " + strings.Repeat("x", 2<<10):     false,
		script + "Holdfast-Path: /a":                                       false,
		"Sec-Fetch-Dest: empty\nSec-Fetch-Mode: same-origin":               false,
		"Sec-Fetch-Dest: empty\nSec-Fetch-Mode: navigate":                  false,
		"Sec-Fetch-Dest: document\nSec-Fetch-Mode: navigate":               false,
		"Sec-Fetch-Dest: video\nSec-Fetch-Mode: no-cors":                   false,
		"Sec-Fetch-Dest: video\nSec-Fetch-Mode: cors\nOrigin: https://a.b": false,
	} {
		if status := serve(newRequest(http.MethodGet, "/a", headers)).Code; (status == http.StatusTemporaryRedirect) != expected {
			t.Errorf("status is %d with the headers %.100q; expected a redirect: %v", status, headers, expected)
		}
	}
}

func TestTicketRepeatsOnlyItsOwnReadUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = "/a//b%2F%FF?x=1&x=%2f"
		_, serve := startRouter(isAlwaysHealthy)
		getLocation := func(headers string) string {
			return serve(newRequest(http.MethodGet, "https://archive.example.org"+target, imageHeaders+headers)).Header().Get("Location")
		}
		public, private := getLocation(""), getLocation("Authorization: Bearer token")
		if time.Sleep(ticketPeriod - time.Second); getLocation("Authorization: Bearer token") != private {
			t.Error("the location has changed within one period, so a browser's cache misses")
		}
		time.Sleep(ticketPeriod)
		response := serve(newRequest(http.MethodGet, private+"?version_id=1", imageHeaders+"Authorization: Bearer other"))
		if expected := "GET archive.example.org" + target + " Bearer token"; response.Body.String() != expected {
			t.Errorf("the redirected request is %q; expected %q", response.Body, expected)
		}
		if body := serve(newRequest(http.MethodDelete, private, "")).Body.String(); strings.Contains(body, "Bearer") {
			t.Errorf("a DELETE of the location became %q", body)
		}
		time.Sleep(time.Second)
		for location, expected := range map[string]int{private: http.StatusForbidden, public: http.StatusOK} {
			if status := serve(newRequest(http.MethodGet, location, "")).Code; status != expected {
				t.Errorf("status is %d after two periods; expected %d", status, expected)
			}
		}
	})
}

func TestOffersEndWhenNoBrowserArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, serve := startRouter(isAlwaysHealthy)
		countOffers := func(duration time.Duration) (count int) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				if router.Offer("api") != "" {
					count++
				}
			}
			return count
		}
		if count := countOffers(10 * time.Minute); count != 10 {
			t.Errorf("an unreachable gateway made %d offers in 10 minutes; expected 10", count)
		}
		serve(newRequest(http.MethodGet, serve(newRequest(http.MethodGet, "/a", imageHeaders)).Header().Get("Location"), ""))
		if count := countOffers(time.Second); count != maxUnfollowedCount {
			t.Errorf("%d offers followed an arrival; expected %d", count, maxUnfollowedCount)
		}
	})
}

func TestStoppingGatewayOffersNothingAndWaitsForEarlierOffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isHealthy, start := true, time.Now()
		router, _ := startRouter(func() bool { return isHealthy })
		if router.WaitForArrivals(t.Context()); router.Offer("s3") != "" || router.Offer("api") != publicURL {
			t.Error("expected an offer only for the gateway's own profile")
		}
		isHealthy = false
		if router.WaitForArrivals(t.Context()); time.Since(start) != arrivalTimeout || router.Offer("api") != "" {
			t.Errorf("the stop waited %v; expected %v, and then no offer", time.Since(start), arrivalTimeout)
		}
	})
}

func TestParsePublicURL(t *testing.T) {
	for text, expected := range map[string]string{
		publicURL + "/": publicURL, "https://[::1]:7400": "https://[::1]:7400", "http://g1": "", "g1.example.org": "", "https://": "",
		publicURL + "/v1": "", publicURL + "?": "", "https://user@g1": "",
	} {
		if actual, err := ParsePublicURL(text, true); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("ParsePublicURL(%q) is %q, %v; expected %q", text, actual, err, expected)
		}
	}
}

func FuzzOpenTicket(f *testing.F) {
	key, now := crypt.Key{1}, time.Now()
	genuine := newTicket(newRequest(http.MethodGet, "/a", ""), "api", now).seal(key)
	for _, text := range []string{"", "AAAAAAAAAAAAAAAA", genuine[1:], genuine + "A", genuine, newTicket(newRequest(http.MethodGet, "/b", ""), "api", now).seal(crypt.Key{2})} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if opened, err := openTicket(key, text, now); err == nil && opened.seal(key) != genuine || err != nil && !errors.Is(err, errInvalidTicket) {
			t.Errorf("openTicket(%q) is %v, %v; expected only the genuine ticket", text, opened, err)
		}
	})
}
