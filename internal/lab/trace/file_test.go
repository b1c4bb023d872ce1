package trace

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const (
	samplePeers    = "peer_id,time_zone,isp,capacity_gb,uplink_mbit_s\na,5.5,Example,100,8\nb,,,0.5,\n"
	sampleSessions = "peer_id,start_s,end_s,disk\na,0,10.5,\na,20,30,wiped\nb,5,40,\n"
)

func parseText(peers, sessions string) (*Trace, error) {
	return parseTrace("", strings.NewReader(peers), strings.NewReader(sessions), 1)
}

func newSession(startSeconds, endSeconds float64) Session {
	return Session{Start: time.Duration(startSeconds * 1e9), End: time.Duration(endSeconds * 1e9)}
}

func newWipedSession(startSeconds, endSeconds float64) Session {
	session := newSession(startSeconds, endSeconds)
	session.Wiped = true
	return session
}

func checkInvariants(t testing.TB, trace *Trace) {
	t.Helper()
	usedIDs := map[string]bool{}
	for _, peer := range trace.Peers {
		if usedIDs[peer.ID] || peer.CapacityBytes <= 0 || peer.UplinkBytesPerSecond <= 0 {
			t.Fatalf("peer %q has a duplicate ID, capacity %d or uplink %d", peer.ID, peer.CapacityBytes, peer.UplinkBytesPerSecond)
		}
		usedIDs[peer.ID] = true
		previousEnd := time.Duration(-1)
		for _, session := range peer.Sessions {
			isSeparate := session.Start > previousEnd || session.Start == previousEnd && session.Wiped
			if !isSeparate || session.End <= session.Start || session.End > trace.Duration {
				t.Fatalf("peer %q: session %+v is invalid after a session that ends at %v", peer.ID, session, previousEnd)
			}
			previousEnd = session.End
		}
	}
	isOnline, previousTime := make([]bool, len(trace.Peers)), time.Duration(0)
	for _, event := range trace.ListEvents() {
		if event.Time < previousTime || event.Online == isOnline[event.Peer] {
			t.Fatalf("event %+v is out of order or repeats the peer's state", event)
		}
		isOnline[event.Peer], previousTime = event.Online, event.Time
	}
}

func TestLoadAcceptsEquivalentSpellings(t *testing.T) {
	expected := &Trace{Duration: 40 * time.Second, Peers: []Peer{
		{
			ID: "a", TimeZoneMinutes: 330, HasTimeZone: true, ISP: "Example", CapacityBytes: 100e9, UplinkBytesPerSecond: 1e6,
			Sessions: []Session{newSession(0, 10.5), newWipedSession(20, 30)},
		},
		{ID: "b", CapacityBytes: 0.5e9, UplinkBytesPerSecond: 2.5e6, Sessions: []Session{newSession(5, 40)}},
	}}
	replaceInBoth := func(old, replacement string) [2]string {
		return [2]string{strings.ReplaceAll(samplePeers, old, replacement), strings.ReplaceAll(sampleSessions, old, replacement)}
	}
	for name, files := range map[string][2]string{
		"plain":             {samplePeers, sampleSessions},
		"CRLF":              replaceInBoth("\n", "\r\n"),
		"blank rows":        replaceInBoth("\n", "\n\n  \n,,,\n"),
		"semicolons":        replaceInBoth(",", ";"),
		"tabs":              replaceInBoth(",", "\t"),
		"header words":      replaceInBoth("_", " "),
		"spaces":            replaceInBoth(",", " , "),
		"trailing comma":    replaceInBoth("\n", ",\n"),
		"quoted after BOM":  replaceInBoth("peer_id", byteOrderMark+`"PEER_ID"`),
		"reordered columns": {samplePeers, "Disk,note,End_S,start_s,peer_id\n,x,40,5,b\nWIPED,,3e1,20,a\n,,10.5,0,a"},
		"short rows":        {samplePeers, "peer_id,start_s,end_s,disk\na,0,10.5\na,20,30,wiped\nb,5,40\n"},
	} {
		actual, err := parseText(files[0], files[1])
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: got %+v, %v; expected %+v", name, actual, err, expected)
		}
	}
}

func TestLoadReportsPositionAndValue(t *testing.T) {
	for _, test := range []struct{ peers, sessions, expected string }{
		{"", sampleSessions, "peers.csv: the file is empty"},
		{"peer_id\n", sampleSessions, "no peers"},
		{"id,isp\na,b\n", sampleSessions, `peers.csv:1: header "id,isp" has no column peer_id`},
		{"peer_id,isp\ra,b\r", sampleSessions, "peers.csv:1: a line ends with CR alone"},
		{"peer_id;time_zone\na;5,5\n", sampleSessions, `peers.csv:2: column time_zone: value "5,5"`},
		{"peer_id,isp,ISP\n", sampleSessions, "column isp twice"},
		{samplePeers + "\na\n", sampleSessions, `peers.csv:5: column peer_id: value "a"`},
		{samplePeers + "c,CET\n", sampleSessions, `peers.csv:4: column time_zone: value "CET"`},
		{samplePeers + "c,,,0\n", sampleSessions, `peers.csv:4: column capacity_gb: value "0"`},
		{samplePeers + "c,5,5,x,1,2\n", sampleSessions, `peers.csv:4: column 6: value "2"`},
		{samplePeers, "peer_id,start_s,end_s\n", "no session"},
		{samplePeers, sampleSessions + "c,1,2\n", `sessions.csv:5: column peer_id: value "c"`},
		{samplePeers, sampleSessions + "a,NaN,2\n", `sessions.csv:5: column start_s: value "NaN"`},
		{samplePeers, sampleSessions + "a,-1,2\n", `column start_s: value "-1"`},
		{samplePeers, sampleSessions + "a,1700000000,1700000001\n", `column start_s: value "1700000000"`},
		{samplePeers, sampleSessions + "a,3,2\n", `column end_s: value "2"`},
		{samplePeers, sampleSessions + "a,1,2,wipe\n", `column disk: value "wipe"`},
		{samplePeers, sampleSessions + "a,\"1,2\n", "sessions.csv: parse error on line 5"},
	} {
		if _, err := parseText(test.peers, test.sessions); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got error %v; expected one that contains %q", err, test.expected)
		}
	}
	if _, err := Load(t.TempDir(), 1); err == nil || !strings.Contains(err.Error(), peersFileName) {
		t.Errorf("empty directory: got error %v; expected one that names %s", err, peersFileName)
	}
}

func TestLoadDrawsMissingCapacityFromSeed(t *testing.T) {
	first, err := parseText("peer_id\na\nb\n", sampleSessions)
	if err != nil {
		t.Fatal(err)
	}
	if second, _ := parseText("peer_id\na\nb\n", sampleSessions); !reflect.DeepEqual(first, second) {
		t.Error("equal seeds gave different traces")
	}
	for _, peer := range first.Peers {
		if peer.CapacityBytes < 50e9 || peer.CapacityBytes > 500e9 {
			t.Errorf("capacity is %d; expected 50 to 500 GB", peer.CapacityBytes)
		}
	}
}

func TestSaveRoundTrips(t *testing.T) {
	expected, directory := Generate(GenerateOptions{PeerCount: 100, Days: 30, Seed: 1}), t.TempDir()+"/new"
	if err := expected.Save(directory); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(directory, 2); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the loaded trace differs from the saved one; error: %v", err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(samplePeers, sampleSessions)
	f.Add("peer_id\na", "peer_id,start_s,end_s,disk\na,0,200000\na,5,5,wiped\na,5,9\n")
	f.Fuzz(func(t *testing.T, peers, sessions string) {
		if trace, err := parseText(peers, sessions); err == nil {
			checkInvariants(t, trace)
			checkInvariants(t, trace.Resample(2*len(trace.Peers)+1, 1))
		}
	})
}
