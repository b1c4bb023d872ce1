package check

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const testFile FileKey = 7

// script builds a history of one file, with times in seconds. Peers p0 to p5 are in six groups, and p6 is in p0's.
type script struct {
	History
	// copies maps a peer to the period in which its disk has the file, and gaps to a part of it in which it does not.
	copies, gaps map[string][2]float64
	// unsampled maps a peer to a period in which it has no sample.
	unsampled map[string][2]float64
	// sampleOffsets maps a peer to the time of its first sample.
	sampleOffsets map[string]float64
}

func convertSeconds(seconds float64) Time { return Time(seconds * float64(time.Second)) }

func (s *script) addOperation(method Method, at float64, status int) *Operation {
	s.Operations = append(s.Operations, Operation{
		File: testFile, Method: method, Gateway: "g0", Status: status, Start: convertSeconds(at), End: convertSeconds(at + 0.1),
	})
	return &s.Operations[len(s.Operations)-1]
}

func (s *script) addFault(kind string, start, end float64, nodes ...string) {
	s.Faults = append(s.Faults, Fault{Kind: kind, Nodes: nodes, Start: convertSeconds(start), End: convertSeconds(end), Injected: convertSeconds(start + 0.1), Healing: convertSeconds(end - 0.1)})
}

// addRestore destroys the coordinators at 30 s, and restores them by 32 s.
func (s *script) addRestore() { s.addFault(faultRestore, 30, 32, "c0", "c1", "c2") }

func (s *script) setCopies(start, end float64, peers ...string) {
	for _, peer := range peers {
		s.copies[peer] = [2]float64{start, end}
	}
}

// newScript stores the file on p0, p1 and p2 at 10 s.
func newScript() *script {
	s := &script{copies: map[string][2]float64{}, gaps: map[string][2]float64{}, History: History{
		Settings: &Settings{Target: 3, Spare: 1, Floor: 3, DepartureTimeout: 20 * time.Second, Quorum: 2},
		Gateways: []string{"g0", "g1"}, Peers: map[string]Peer{},
	}}
	for index := range 7 {
		s.Peers[fmt.Sprint("p", index)] = Peer{TimeZone: fmt.Sprint(index % 3), Network: fmt.Sprint(index % 2)}
	}
	s.addOperation(MethodPut, 10, http.StatusCreated)
	s.setCopies(10, 999, "p0", "p1", "p2")
	return s
}

func (s *script) takeSamples() {
	for peer := range s.Peers {
		for at := s.sampleOffsets[peer]; at < 100; at += 0.25 {
			if period := s.unsampled[peer]; period[0] < at && at < period[1] {
				continue
			}
			sample := Sample{Peer: peer, Start: convertSeconds(at), End: convertSeconds(at + 0.01), IsFull: true}
			if period, gap := s.copies[peer], s.gaps[peer]; period[0] < at && at < period[1] && (at < gap[0] || gap[1] < at) {
				sample.Added = []FileKey{testFile}
			}
			s.Samples = append(s.Samples, sample)
		}
	}
}

func TestRules(t *testing.T) {
	deleteFile := func(s *script, status int) {
		s.addOperation(MethodDelete, 20, status)
		s.setCopies(10, 21, "p0", "p1", "p2")
	}
	audit := func(s *script, status int, peers ...string) {
		s.addOperation(MethodGet, 90, status).IsAudit = true
		s.Listings = []Listing{{File: testFile, Start: convertSeconds(91), End: convertSeconds(92), Peers: peers}}
	}
	repeatUpload := func(s *script, status int) {
		s.addOperation(MethodPut, 80, status).IsAudit = true
		fresh := s.addOperation(MethodPut, 99.9, 201)
		fresh.File, fresh.IsAudit = testFile+1, true
		audit(s, 200, "p0", "p1")
	}
	// p2 loses its disk, and the peers that replace it are in p1's group.
	replaceThirdGroup := func(s *script, peers ...string) {
		s.addFault(faultEmptyDisk, 43, 44, "p2")
		s.setCopies(10, 43.5, "p2")
		s.setCopies(45, 999, peers...)
		for _, peer := range peers {
			s.Peers[peer] = s.Peers["p1"]
		}
	}
	replaceExpiredHolder := func(s *script, dropTime float64) {
		s.addFault(faultKill, 20, 60, "p0", "p1")
		s.setCopies(22, 999, "p3")
		s.setCopies(45, 999, "p4")
		s.setCopies(10, dropTime, "p0")
	}
	// p0 loses its copy long after its return, and p4 receives one between the samples at 89.75 and 90 s.
	copyNearDrop := func(s *script, dropTime float64) {
		s.Settings.Spare = 2
		s.addFault(faultKill, 20, 60, "p0")
		s.addFault(faultKill, 88, 95, "p3")
		s.setCopies(10, dropTime, "p0")
		s.setCopies(22, 999, "p3")
		s.setCopies(89.95, 999, "p4")
		s.sampleOffsets = map[string]float64{"p0": 0.1}
	}
	fillWithOneGroup := func(s *script, peers ...string) {
		replaceExpiredHolder(s, 999)
		for _, peer := range peers {
			s.Peers[peer] = s.Peers["p2"]
		}
		s.addFault(faultKill, 48, 52, "p2")
	}
	// p0 is back from 60 s, but may be rejoining until 85 s. The file has a fifth copy for a while.
	copyAfterReturn := func(s *script, at float64) {
		s.addFault(faultKill, 20, 60, "p0")
		s.addFault(faultKill, 64, 70, "p4")
		s.addFault(faultKill, 63, 66, "p1", "p2")
		s.addFault(faultKill, 73, 80, "p1", "p2")
		s.setCopies(22, 999, "p3")
		s.setCopies(at, 999, "p5")
		s.setCopies(10, at+3, "p0")
	}
	// p6 receives a copy while p0 to p2 are on the other side of a partition.
	copyDuringPartition := func(s *script, servers ...string) {
		s.addFault(faultPartition, 25, 35, append(servers, "p5", "p6")...)
		s.setCopies(30, 999, "p6")
	}
	// The other side of that partition has peerCount peers.
	copyDuringLargePartition := func(s *script, peerCount int) {
		copyDuringPartition(s, "g0", "c0", "c1")
		for len(s.Peers) < peerCount+2 {
			s.Peers[fmt.Sprint("p", len(s.Peers))] = s.Peers["p0"]
		}
	}
	copyAfterSlowUpload := func(s *script, at float64) {
		s.Operations[0].Start -= time.Second
		s.setCopies(at, 999, "p3")
	}
	// A fourth copy exists from a departure on. Then p3 loses it to bit rot, and has it again from 60 s.
	regainRottenCopy := func(s *script) {
		s.addFault(faultKill, 20, 25, "p0")
		s.setCopies(22, 999, "p3")
		s.addFault(faultBitRot, 39, 41, "p3")
		s.gaps["p3"] = [2]float64{40, 60}
	}
	// The catalog fails just after the upload. p3 loses the fourth initial copy with its disk, and gets it again.
	replaceWipedCopy := func(s *script) {
		s.Settings.Target = 4
		s.addFault(faultKill, 10.135, 14, "c0", "c1", "c2")
		s.addFault(faultEmptyDisk, 13.5, 19.5, "p3")
		s.setCopies(10, 999, "p3")
		s.gaps["p3"] = [2]float64{13.6, 22.5}
	}
	restoreFifthCopy := func(s *script, removalTime float64) {
		s.addFault(faultKill, 20, 25, "p0")
		s.setCopies(22, 999, "p3")
		s.addFault(faultOldDisk, 39, 41, "p4")
		s.setCopies(40, removalTime, "p4")
	}
	failNameAudit := func(s *script, emptiedPeers ...string) {
		s.addFault(faultEmptyDisk, 30, 32, emptiedPeers...)
		s.NameOperations = []NameOperation{
			{Key: "key", Method: MethodPut, Value: "value", File: testFile, Start: convertSeconds(20), End: convertSeconds(21), Status: 200},
			{Key: "key", Method: MethodGet, IsAudit: true, Start: convertSeconds(90), End: convertSeconds(91), Status: 503},
		}
	}
	listKey := func(s *script, value string) {
		s.NameOperations = []NameOperation{
			{Key: "key", Method: MethodPut, IsMultipart: true, Value: "value", Start: convertSeconds(20), End: convertSeconds(21), Status: 200},
			{Key: "key", Method: MethodList, Value: value, Start: convertSeconds(22), End: convertSeconds(23), Status: 200},
		}
	}
	readAfterDelete := func(s *script, status int, cutOffGateway string) {
		deleteFile(s, status)
		s.addOperation(MethodGet, 20.2, 200)
		s.addFault(faultPartition, 15, 25, cutOffGateway)
	}
	readAfterRestart := func(s *script, status int, stoppedServers ...string) {
		s.addFault(faultKill, 20, 22, "g0")
		s.addFault(faultKill, 19, 50, stoppedServers...)
		s.addOperation(MethodGet, 35, status)
	}
	denyAfterLaterUpload := func(s *script, deleteStatus int) {
		s.addOperation(MethodDelete, 20, deleteStatus)
		s.addOperation(MethodPut, 30, 200)
		s.addOperation(MethodGet, 40, 404)
	}
	readNameAfterFailedPut := func(s *script, status int, value string) {
		s.NameOperations = []NameOperation{
			{Key: "key", Method: MethodPut, Value: "failed", Start: convertSeconds(20), End: convertSeconds(21), Status: status},
			{Key: "key", Method: MethodPut, Value: "later", Start: convertSeconds(22), End: convertSeconds(23), Status: 200},
			{Key: "key", Method: MethodGet, Value: value, Start: convertSeconds(24), End: convertSeconds(25), Status: 200},
		}
	}
	// p0 returns with a fifth copy at 60 s, and loses it once the stopped peers are back.
	returnDuringOutage := func(s *script, stoppedPeers ...string) {
		s.addFault(faultKill, 20, 60, "p0")
		s.addFault(faultKill, 43, 46, "p1")
		s.addFault(faultKill, 59, 72, stoppedPeers...)
		s.setCopies(22, 999, "p3")
		s.setCopies(45, 999, "p4")
		s.setCopies(10, 73, "p0")
	}
	// p0 is expired when its power returns without the copy, and p3 has replaced it.
	losePowerUntilReplaced := func(s *script, isSampled bool, removalTime float64) {
		s.addFault(faultPowerLoss, 20, 60.2, "p0")
		s.Faults[0].IsSampled, s.unsampled = isSampled, map[string][2]float64{"p0": {20.1, 60.1}}
		s.Faults[0].End += time.Second
		s.setCopies(10, removalTime, "p0")
		s.setCopies(22, 999, "p3")
	}
	copyAfterSecondUpload := func(s *script, at float64) {
		s.addOperation(MethodPut, 40, 200)
		s.setCopies(at, 999, "p3")
	}
	loseListedCopy := func(s *script, at float64) {
		s.addFault(faultBitRot, 30, 32, "p2")
		s.addFault(faultEmptyDisk, 50, 52, "p2")
		s.setCopies(10, at, "p2")
		audit(s, 200, "p0", "p1", "p2")
	}
	// An attempt of the acknowledged delete ends after a later upload, and the file is then denied.
	denyAfterLateAttempt := func(s *script) {
		s.addOperation(MethodDelete, 20, 204)
		late := s.addOperation(MethodDelete, 20, statusNoAnswer)
		late.SettledAt, late.End = late.End, convertSeconds(60)
		s.addOperation(MethodPut, 55, 201)
		s.addOperation(MethodGet, 70, 404)
	}
	loseUnreadableCopy := func(s *script) {
		s.addFault(faultReadErrors, 30, 35, "p2")
		s.setCopies(10, 33, "p2")
	}
	replaceUnreadableCopy := func(s *script, spare int) {
		s.Settings.Spare = spare
		loseUnreadableCopy(s)
		s.setCopies(31, 999, "p3")
	}
	stopForLong := func(s *script, spare int, peers ...string) {
		s.Settings.Spare, s.Settings.DepartureTimeout = spare, time.Hour
		s.addFault(faultKill, 20, 60, peers...)
	}
	refuseSignature := func(s *script, skewedGateway string) {
		s.Gateways = []string{"gateway-0", "gateway-1"}
		s.addFault(faultClockSkew, 15, 25, skewedGateway)
		put := s.addOperation(MethodPut, 20, 403)
		put.Gateway, put.Message = s3EndpointPrefix+"0", "RequestTimeTooSkewed"
	}
	refuseProbe := func(s *script, forbiddingGateway string) {
		s.addFault(faultClockSkew, 15, 25, "gateway-0")
		s.Probes = []Probe{{Rule: RuleVersions, Start: convertSeconds(20), End: convertSeconds(21), Mismatch: "403", ForbiddingGateway: forbiddingGateway}}
	}
	readFromSlowUplink := func(s *script, seconds float64) {
		read := s.addOperation(MethodGet, 20, 200)
		read.TransferTime, read.End = 15*time.Second, convertSeconds(20+seconds)
	}
	// The file has a fourth copy from its upload on, and a peer has a fault at that time.
	copyDuringFault := func(s *script, kind string, start, at float64, peer string) {
		s.addFault(kind, start, at-1, peer)
		s.setCopies(at, 999, "p3")
	}
	readNameAfterRestore := func(s *script, value string) {
		s.addRestore()
		s.NameOperations = []NameOperation{
			{Key: "key", Method: MethodPut, Value: "first", Start: convertSeconds(27), End: convertSeconds(28), Status: 200},
			{Key: "key", Method: MethodPut, Value: "second", Start: convertSeconds(29), End: convertSeconds(30), Status: 200},
			{Key: "key", Method: MethodGet, Value: value, Start: convertSeconds(33), End: convertSeconds(34), Status: 200},
		}
	}
	// g0 refuses a read of metadata while the stopped servers are down, from 19 to 60 s.
	refuseMetadata := func(s *script, at float64, stoppedServers ...string) {
		s.addFault(faultKill, 19, 60, stoppedServers...)
		s.NameOperations = []NameOperation{{Key: "key", Gateway: "g0", Method: MethodHead, Start: convertSeconds(at), End: convertSeconds(at + 0.5), Status: 503}}
	}
	refuseInSites := func(s *script, stoppedServers ...string) {
		s.Gateways = []string{"g0", "g1", "g2"}
		s.Settings.Sites = map[string]string{"c0": "a", "c1": "a", "g1": "a", "g2": "a", "c2": "b"}
		refuseMetadata(s, 40, stoppedServers...)
	}
	refuseAfterPowerCut := func(s *script, at float64, stoppedServers ...string) {
		s.Gateways = []string{"g0", "g1", "g2"}
		s.addFault(faultPowerLoss, 19, 22, "g0", "g1", "c0", "c1")
		refuseMetadata(s, at, stoppedServers...)
	}
	auditAfterPurge := func(s *script, status int, removalTime float64) {
		s.addOperation(MethodDelete, 20, statusNoAnswer).IsPurged = true
		s.setCopies(10, removalTime, "p0", "p1", "p2")
		audit(s, status)
	}
	// The file has three reachable copies, and the floor is 4.
	stopBelowHighFloor := func(s *script, target int) {
		s.Settings.Target, s.Settings.Floor = target, 4
		s.setCopies(10, 999, "p3")
		stopForLong(s, 2, "p3")
	}
	for name, test := range map[string]struct {
		rule string
		edit func(*script)
	}{
		"NoFault":                          {"", func(s *script) { audit(s, 200, "p0", "p1", "p2") }},
		"TwoGroups":                        {RuleAcknowledgement, func(s *script) { s.setCopies(0, 0, "p2"); s.setCopies(10, 999, "p6") }},
		"ThirdCopyIsLate":                  {RuleAcknowledgement, func(s *script) { s.setCopies(11, 999, "p2") }},
		"ThirdCopyIsUnsynced":              {RuleAcknowledgement, func(s *script) { s.setCopies(10, 13, "p2"); s.addFault(faultPowerLoss, 12, 14, "p2") }},
		"ThirdCopyIsWiped":                 {"", func(s *script) { s.setCopies(10, 13, "p2"); s.addFault(faultEmptyDisk, 12, 14, "p2") }},
		"WrongBytes":                       {RuleExactRead, func(s *script) { s.addOperation(MethodGet, 20, 200).Mismatch = "differs" }},
		"InternalError":                    {RuleExactRead + "," + RuleReadability, func(s *script) { s.addOperation(MethodHead, 20, 500) }},
		"NotFoundAfterPut":                 {RuleNotFound + "," + RuleReadability, func(s *script) { s.addOperation(MethodHead, 20, 404) }},
		"NotFoundDuringPut":                {"", func(s *script) { s.addOperation(MethodGet, 10.05, 404) }},
		"UnknownDeleteApplied":             {"", func(s *script) { deleteFile(s, 503); s.addOperation(MethodGet, 50, 404) }},
		"UnknownDeleteIgnored":             {"", func(s *script) { deleteFile(s, 503); s.addOperation(MethodGet, 50, 200) }},
		"UnsentDelete":                     {RuleNotFound + "," + RuleReadability, func(s *script) { s.addOperation(MethodDelete, 20, statusNotSent); s.addOperation(MethodHead, 50, 404) }},
		"ReadAfterDelete":                  {RuleDeleteVisible, func(s *script) { deleteFile(s, 204); s.addOperation(MethodGet, 20.2, 200) }},
		"ReadBeforeUpload":                 {RuleDeleteVisible, func(s *script) { s.addOperation(MethodGet, 5, 200) }},
		"CutOffGatewayReadsAfter204":       {RuleDeleteVisible, func(s *script) { readAfterDelete(s, 204, "g0") }},
		"CutOffGatewayReadsAfter202":       {"", func(s *script) { readAfterDelete(s, 202, "g0") }},
		"OtherGatewayReadsAfter202":        {RuleDeleteVisible, func(s *script) { readAfterDelete(s, 202, "g1") }},
		"DeleteIsUnconfirmedWithoutFault":  {RuleDeleteVisible, func(s *script) { deleteFile(s, 202) }},
		"DeleteDeniesStoredFile":           {RuleNotFound, func(s *script) { s.addOperation(MethodDelete, 20, 404) }},
		"GatewayRestartsAlone":             {"", func(s *script) { readAfterRestart(s, 503, "g1", "c0", "c1", "c2") }},
		"GatewayRestartsAloneAndHangs":     {RuleExactRead + "," + RuleReadability, func(s *script) { readAfterRestart(s, statusNoAnswer, "g1", "c0", "c1", "c2") }},
		"GatewayRestartsBesideGateway":     {RuleReadability, func(s *script) { readAfterRestart(s, 503, "c0", "c1", "c2") }},
		"GatewayRestartsWithMinority":      {"", func(s *script) { readAfterRestart(s, 503, "c0", "c1"); s.addFault(faultKill, 20, 22, "g1", "c2") }},
		"GatewayRestartsBesideCoordinator": {"", func(s *script) { readAfterRestart(s, 503, "g1", "c0", "c1") }},
		"GatewayRestartsBesideQuorum":      {RuleReadability, func(s *script) { readAfterRestart(s, 503, "g1", "c0") }},
		"GatewayRestartsWithQuorum":        {RuleReadability, func(s *script) { readAfterRestart(s, 503, "c0"); s.addFault(faultKill, 20, 22, "g1", "c1", "c2") }},
		"ConfirmedGatewayLosesCatalog": {RuleReadability, func(s *script) {
			readAfterRestart(s, 503, "g1")
			s.addFault(faultKill, 30, 50, "c0", "c1", "c2")
		}},
		"RestoreRefusesFile": {RuleReadability, func(s *script) { s.addRestore(); s.addOperation(MethodGet, 31, 503) }},
		"RestoreDeniesFile":  {RuleNotFound + "," + RuleReadability, func(s *script) { s.addRestore(); s.addOperation(MethodGet, 33, 404) }},
		"RestoreDeniesFileOfAbsentPeers": {RuleNotFound, func(s *script) {
			s.addRestore()
			s.addFault(faultKill, 25, 60, "p0", "p1", "p2")
			s.addOperation(MethodGet, 51, 404)
		}},
		"RestoreRemovesFile": {RuleNoDeletion, func(s *script) { s.addRestore(); s.setCopies(10, 33, "p0", "p1", "p2") }},
		"RestoreUndoesDelete": {RuleDeleteVisible, func(s *script) {
			s.addRestore()
			s.addOperation(MethodDelete, 29, 204)
			s.addOperation(MethodGet, 33, 200)
		}},
		"RestoreExceedsLimit": {RuleCopyLimit, func(s *script) {
			s.addRestore()
			s.addOperation(MethodPut, 33, 201)
			s.setCopies(33, 36, "p3", "p4", "p5")
		}},
		"RestoreKeepsName":           {"", func(s *script) { readNameAfterRestore(s, "second") }},
		"RestoreRevertsName":         {RuleNameOrder, func(s *script) { readNameAfterRestore(s, "first") }},
		"RestoreLosesName":           {RuleNameOrder, func(s *script) { readNameAfterRestore(s, "") }},
		"RestoreLosesIdempotencyKey": {RuleNotFound + "," + RuleReadability, func(s *script) { s.addRestore(); denyAfterLateAttempt(s) }},
		"RestoreClosesBucket": {RulePublicRead, func(s *script) {
			s.addRestore()
			s.Probes = []Probe{{Rule: RulePublicRead, Start: convertSeconds(29), End: convertSeconds(33), Mismatch: "mismatch"}}
		}},
		"CatalogElectsLeader":                {"", func(s *script) { refuseMetadata(s, 23, "c0") }},
		"CatalogWaitsForMinority":            {RuleAvailability, func(s *script) { refuseMetadata(s, 25, "c0", "g1") }},
		"CatalogWaitsForOneSite":             {RuleAvailability, func(s *script) { refuseInSites(s, "c0", "c1", "g1", "g2") }},
		"CatalogWaitsForTwoSites":            {"", func(s *script) { refuseInSites(s, "c0", "c2") }},
		"CatalogWaitsForQuorum":              {"", func(s *script) { refuseMetadata(s, 40, "c0", "c1") }},
		"CatalogWaitsForWriteQuorum":         {"", func(s *script) { s.Gateways = append(s.Gateways, "g2"); refuseMetadata(s, 40, "g1", "g2") }},
		"ColdStartIsInProgress":              {"", func(s *script) { refuseAfterPowerCut(s, 31, "c2", "g2") }},
		"ColdStartWaitsForMinority":          {RuleAvailability, func(s *script) { refuseAfterPowerCut(s, 33, "c2", "g2") }},
		"ColdStartWaitsBesideEmptyDisk":      {"", func(s *script) { refuseAfterPowerCut(s, 40, "c2"); s.addFault(faultEmptyDisk, 19, 22, "c0") }},
		"ColdStartWaitsForSecondOfTwoStores": {"", func(s *script) { refuseMetadata(s, 40, "g1"); s.addFault(faultKill, 20, 22, "c0", "c1") }},
		"PurgedFileEnds":                     {"", func(s *script) { auditAfterPurge(s, 404, 50) }},
		"PurgedFileIsServed":                 {RuleConvergence, func(s *script) { auditAfterPurge(s, 200, 50) }},
		"PurgedCopyStays":                    {RuleConvergence, func(s *script) { auditAfterPurge(s, 404, 999) }},
		"RepairWaitsForHolderOfTarget":       {"", func(s *script) { stopBelowHighFloor(s, 4) }},
		"RepairWaitsBelowTarget":             {RuleRepairProgress, func(s *script) { stopBelowHighFloor(s, 5) }},
		"RefusedDeleteUndoesLaterUpload":     {RuleNotFound, func(s *script) { denyAfterLaterUpload(s, 503) }},
		"UnansweredDeleteFollowsUpload":      {"", func(s *script) { denyAfterLaterUpload(s, statusNoAnswer) }},
		"RefusedPutUndoesLaterPut":           {RuleNameOrder, func(s *script) { readNameAfterFailedPut(s, 503, "failed") }},
		"RefusedPutPrecedesLaterPut":         {"", func(s *script) { readNameAfterFailedPut(s, 503, "later") }},
		"RefusedPutIsReadDuringLaterPut": {"", func(s *script) {
			readNameAfterFailedPut(s, 503, "failed")
			s.NameOperations[2].Start = convertSeconds(22.5)
		}},
		"UnansweredPutFollowsLaterPut":     {"", func(s *script) { readNameAfterFailedPut(s, statusNoAnswer, "failed") }},
		"SoleReachableCopyStays":           {"", func(s *script) { returnDuringOutage(s, "p1", "p2", "p3", "p4") }},
		"SecondReachableCopyStays":         {RuleRejoinLimit, func(s *script) { returnDuringOutage(s, "p2", "p3", "p4") }},
		"SoleReachableCopyIsDropped":       {RuleNoDeletion, func(s *script) { returnDuringOutage(s, "p1", "p2", "p3", "p4"); s.setCopies(10, 70, "p0") }},
		"OtherHolderIsDroppedForReturn":    {"", func(s *script) { replaceExpiredHolder(s, 999); s.setCopies(10, 62, "p2") }},
		"OtherHolderIsDroppedBeforeReturn": {RuleNoDeletion, func(s *script) { replaceExpiredHolder(s, 999); s.setCopies(10, 50, "p2") }},
		"UploadReplacesCopy": {"", func(s *script) {
			replaceThirdGroup(s, "p3", "p4")
			s.setCopies(45, 80.05, "p4")
			s.setCopies(80.05, 999, "p5")
			repeatUpload(s, 200)
		}},
		"KnownContentWithStoppedHolder": {RuleAcknowledgement, func(s *script) {
			s.addOperation(MethodPut, 15, 503)
			s.addFault(faultKill, 20, 30, "p0")
			s.addOperation(MethodPut, 25, 200)
		}},
		"OneHolderIsUp": {RuleReadability, func(s *script) {
			s.addOperation(MethodGet, 20, 503)
			s.addFault(faultKill, 15, 25, "p0", "p1", "g1", "c0")
		}},
		"NoHolderIsUp": {"", func(s *script) { s.addOperation(MethodGet, 20, 503); s.addFault(faultKill, 15, 18, "p0", "p1", "p2") }},
		"ReadWaitsForStalledLink": {RuleReadability, func(s *script) {
			s.addOperation(MethodGet, 20, 200).End = convertSeconds(35)
			s.Faults = append(s.Faults, Fault{Kind: faultLinkStall, Nodes: []string{"g0"}, Others: []string{"p0", "p1", "p2"}, Start: convertSeconds(19), End: convertSeconds(35)})
		}},
		"CopyBesideRejoiningHolder":           {RuleWriteLimit, func(s *script) { copyAfterReturn(s, 75) }},
		"CopyDecidedBeforeReturn":             {"", func(s *script) { copyAfterReturn(s, 65) }},
		"CopyBeforeSecondUpload":              {RuleFloor, func(s *script) { s.setCopies(30, 999, "p3"); s.addOperation(MethodPut, 40, 200) }},
		"CopyOfSecondUpload":                  {"", func(s *script) { s.setCopies(40, 999, "p3"); s.addOperation(MethodPut, 40, 200) }},
		"RepeatedUploadIsRefused":             {RuleConvergence, func(s *script) { repeatUpload(s, 503) }},
		"RepeatedUploadIsRefusedBelowLimit":   {RuleConvergence, func(s *script) { replaceThirdGroup(s, "p3"); repeatUpload(s, 503) }},
		"RepeatedUploadIsRefusedAtLimit":      {RuleConvergence, func(s *script) { replaceThirdGroup(s, "p3", "p4"); repeatUpload(s, 503) }},
		"RepeatedUploadIsUnansweredAtLimit":   {RuleConvergence, func(s *script) { replaceThirdGroup(s, "p3", "p4"); repeatUpload(s, statusNoAnswer) }},
		"TwoGroupsExceedLimitWithoutReturn":   {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) { replaceThirdGroup(s, "p3", "p4", "p5") }},
		"TwoGroupsExceedLimitAfterReturn":     {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) { replaceThirdGroup(s, "p3", "p4", "p5"); s.addFault(faultKill, 20, 60, "p0") }},
		"HoldersAreNotListed":                 {RuleConvergence, func(s *script) { audit(s, 200); s.Listings = nil }},
		"RestoredCopyIsRemoved":               {"", func(s *script) { restoreFifthCopy(s, 43) }},
		"RestoredCopyStays":                   {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) { restoreFifthCopy(s, 999) }},
		"NameOfDestroyedFileIsUnreadable":     {"", func(s *script) { failNameAudit(s, "p0", "p1", "p2"); s.setCopies(10, 31, "p0", "p1", "p2") }},
		"NameIsUnreadableAfterOtherDisksFail": {RuleConvergence, func(s *script) { failNameAudit(s, "p3", "p4", "p5") }},
		"ThirdGroupStaysOverLimit": {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) {
			replaceExpiredHolder(s, 999)
			s.Peers["p3"], s.Peers["p4"] = s.Peers["p1"], s.Peers["p2"]
		}},
		"TwoReturningGroupsStayOverLimit": {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) { fillWithOneGroup(s, "p3", "p4") }},
		"LongPowerLossRemovesEveryCopy": {RuleAcknowledgement, func(s *script) {
			s.setCopies(10, 39, "p0", "p1", "p2")
			s.addFault(faultPowerLoss, 12, 40, "p0", "p1", "p2")
		}},
		"DropBeforeDeleteDuringPowerLoss": {"", func(s *script) {
			s.addFault(faultPowerLoss, 20, 60, "p0")
			s.setCopies(10, 59, "p0")
			s.addFault(faultPowerLoss, 80, 85, "p1", "p2", "p3")
			s.addOperation(MethodDelete, 81, http.StatusNoContent)
			s.setCopies(10, 84.9, "p1", "p2")
			s.setCopies(22, 84.9, "p3")
		}},
		"FailedDeleteExcusesNoPowerLoss": {RuleAcknowledgement, func(s *script) {
			s.addFault(faultPowerLoss, 20, 60, "p0")
			s.setCopies(10, 59, "p0")
			s.addFault(faultPowerLoss, 80, 85, "p1", "p2", "p3")
			s.setCopies(10, 80.1, "p1", "p2")
			s.setCopies(22, 80.1, "p3")
			s.addOperation(MethodDelete, 65, http.StatusServiceUnavailable)
			s.addOperation(MethodGet, 75, http.StatusOK)
		}},
		"ReplacedCopyIsUnsynced":             {RuleAcknowledgement, func(s *script) { losePowerUntilReplaced(s, true, 30) }},
		"ReplacedCopyIsDroppedAtStart":       {"", func(s *script) { losePowerUntilReplaced(s, true, 60.4) }},
		"ReplacedCopyIsUnsampled":            {"", func(s *script) { losePowerUntilReplaced(s, false, 30) }},
		"CopySoonAfterSecondUpload":          {"", func(s *script) { copyAfterSecondUpload(s, 43) }},
		"CopyLongAfterSecondUpload":          {RuleFloor, func(s *script) { copyAfterSecondUpload(s, 60) }},
		"ListedCopyRotted":                   {"", func(s *script) { loseListedCopy(s, 31) }},
		"ListedCopyWasWipedAfterRot":         {RulePhantomCopy + "," + RuleRepairProgress, func(s *script) { loseListedCopy(s, 51) }},
		"LateAttemptUndoesLaterUpload":       {RuleNotFound + "," + RuleReadability, denyAfterLateAttempt},
		"DepartureIsNotRepaired":             {RuleRepairProgress, func(s *script) { stopForLong(s, 2, "p0") }},
		"DepartureIsRepaired":                {"", func(s *script) { stopForLong(s, 2, "p0"); s.setCopies(30, 999, "p3") }},
		"LastSlotIsReserved":                 {"", func(s *script) { stopForLong(s, 1, "p0") }},
		"LastSlotIsNotUsedForLastCopy":       {RuleRepairProgress, func(s *script) { stopForLong(s, 1, "p0", "p1") }},
		"ExpiredSlotIsNotUsed":               {RuleRepairProgress, func(s *script) { stopForLong(s, 0, "p0"); s.Settings.DepartureTimeout = 5 * time.Second }},
		"RepairHasNoSource":                  {"", func(s *script) { stopForLong(s, 2, "p0", "p1", "p2") }},
		"RepairHasNoDestination":             {"", func(s *script) { stopForLong(s, 2, "p0"); s.addFault(faultFullPeer, 15, 60, "p3", "p4", "p5", "p6") }},
		"RepairHasNoLeader":                  {"", func(s *script) { stopForLong(s, 2, "p0"); s.addFault(faultKill, 25, 50, "c0", "c1") }},
		"WipedCopyIsNotReplaced":             {RuleRepairProgress, func(s *script) { replaceThirdGroup(s); audit(s, 200, "p0", "p1") }},
		"UnreadableCopyIsEvicted":            {"", func(s *script) { replaceUnreadableCopy(s, 1) }},
		"UnreadableCopyOfThirdGroupIsErased": {RuleNoDeletion, loseUnreadableCopy},
		"CopyDuringRecognizedPartition":      {RuleRepairStorm, func(s *script) { copyDuringLargePartition(s, 8) }},
		"CopyDuringSmallPartition":           {"", func(s *script) { copyDuringLargePartition(s, 7) }},
		"SkewedGatewayRefusesSignature":      {"", func(s *script) { refuseSignature(s, "gateway-0") }},
		"OtherGatewayRefusesSignature":       {RuleExactRead, func(s *script) { refuseSignature(s, "gateway-1") }},
		"SkewedGatewayRefusesProbe":          {"", func(s *script) { refuseProbe(s, "gateway-0") }},
		"OtherGatewayRefusesProbe":           {RuleVersions, func(s *script) { refuseProbe(s, "gateway-1") }},
		"SkewExplainsNoOtherMismatch":        {RuleVersions, func(s *script) { refuseProbe(s, "") }},
		"ReadTakesTimeOfSlowUplink":          {"", func(s *script) { readFromSlowUplink(s, 29) }},
		"ReadIsSlowerThanSlowUplink":         {RuleReadability, func(s *script) { readFromSlowUplink(s, 31) }},
		"CopyAfterFaultOfItsPeer":            {"", func(s *script) { copyDuringFault(s, faultPause, 9, 12, "p3") }},
		"CopyAfterFaultOfOtherPeer":          {RuleFloor, func(s *script) { copyDuringFault(s, faultPause, 9, 17, "p5") }},
		"CopyOwedToFullPeer":                 {"", func(s *script) { copyDuringFault(s, faultFullPeer, 9, 40, "p3") }},
		"CopyToPeerThatFilledLater": {RuleFloor, func(s *script) {
			s.addFault(faultPause, 9, 11, "g1")
			copyDuringFault(s, faultFullPeer, 14, 40, "p3")
		}},
		"UnreadableCopyIsErasedBelowTarget": {RuleNoDeletion, func(s *script) {
			s.Settings.Target, s.Settings.Spare = 5, 2
			s.setCopies(10, 999, "p3")
			loseUnreadableCopy(s)
		}},
		"UnreadableCopyIsErasedBesideFreeSlots": {RuleNoDeletion, func(s *script) { replaceUnreadableCopy(s, 3) }},
		"UnreadableCopyIsEvictedBesideReserve":  {"", func(s *script) { replaceUnreadableCopy(s, 2) }},
		"UnreadableCopyIsEvictedBesideEmptySlot": {"", func(s *script) {
			replaceUnreadableCopy(s, 3)
			s.addFault(faultReadErrors, 30, 35, "p4")
		}},
		"UnreadableCopyIsErasedAtFloor": {RuleNoDeletion, func(s *script) {
			s.Settings.Target, s.Settings.Spare = 4, 0
			s.setCopies(10, 999, "p3")
			loseUnreadableCopy(s)
		}},
		"HolderWithWriteErrorsServesNothing": {RuleReadability, func(s *script) {
			s.addFault(faultWriteErrors, 15, 25, "p0", "p1", "p2")
			s.addOperation(MethodGet, 20, 503)
		}},
		"GatewayWithFullDiskServesNothing": {RuleReadability, func(s *script) {
			s.addFault(faultFullDisk, 15, 25, "g0")
			s.addOperation(MethodGet, 20, 503)
		}},
		"CutOffGatewayDoesNotAnswer": {RuleExactRead, func(s *script) {
			s.addFault(faultPartition, 15, 25, "g0")
			s.addOperation(MethodGet, 20, statusNoAnswer)
		}},
		"KilledGatewayDoesNotAnswer": {"", func(s *script) {
			s.addFault(faultKill, 15, 25, "g0")
			s.addOperation(MethodGet, 20, statusNoAnswer)
		}},
		"NameHasInternalError": {RuleExactRead, func(s *script) { listKey(s, ""); s.NameOperations[1].Status = 500 }},
		"NameOfOtherFileIsUnreadable": {RuleConvergence, func(s *script) {
			failNameAudit(s, "p0", "p1", "p2")
			s.setCopies(10, 31, "p0", "p1", "p2")
			s.NameOperations[0].File++
		}},
		"CopyDisappearsLongAfterDelete": {RuleNoDeletion, func(s *script) {
			s.Settings.Target = 4
			s.addOperation(MethodDelete, 1, 404)
			s.setCopies(10, 50, "p3")
		}},
		"CopyJustAfterDrop":    {"", func(s *script) { copyNearDrop(s, 89.9) }},
		"CopyJustBeforeDrop":   {RuleFloor, func(s *script) { copyNearDrop(s, 90.4) }},
		"CopyDisappears":       {RuleNoDeletion, func(s *script) { s.setCopies(10, 30, "p0") }},
		"ExpiredCopyIsDropped": {"", func(s *script) { replaceExpiredHolder(s, 62) }},
		"ExpiredCopyStays":     {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) { replaceExpiredHolder(s, 999) }},
		"DropBreaksSpread":     {RuleNoDeletion, func(s *script) { s.addFault(faultKill, 20, 60, "p0"); s.setCopies(10, 62, "p0") }},
		"DepartedCopiesCount":  {RuleCopyLimit + "," + RuleRejoinLimit, func(s *script) { s.addFault(faultKill, 20, 30, "p0", "p1"); s.setCopies(22, 999, "p3", "p4") }},
		"CopyAtFloor":          {RuleFloor, func(s *script) { s.setCopies(30, 999, "p3") }},
		"CopyAfterOutage":      {RuleRepairStorm, func(s *script) { s.setCopies(30, 999, "p3"); s.addFault(faultKill, 25, 29, "g0", "g1") }},
		"CopyBesideQuorum":     {"", func(s *script) { copyDuringPartition(s, "g0", "c0", "c1") }},
		"CopyBesideMinority":   {RuleRepairStorm, func(s *script) { copyDuringPartition(s, "g0", "c0") }},
		"CopyWithoutGateway":   {RuleRepairStorm, func(s *script) { copyDuringPartition(s, "c0", "c1") }},
		"CopyOfSlowUpload":     {"", func(s *script) { copyAfterSlowUpload(s, 12) }},
		"CopyAfterSlowUpload":  {RuleFloor, func(s *script) { copyAfterSlowUpload(s, 18) }},
		"RottenCopyReturns":    {"", regainRottenCopy},
		"CopyToEmptiedDisk":    {RuleFloor, func(s *script) { regainRottenCopy(s); s.addFault(faultEmptyDisk, 45, 46, "p3") }},
		"WipedCopyIsReplaced":  {RuleRepairStorm, replaceWipedCopy},
		"KeyIsListed":          {"", func(s *script) { listKey(s, "value") }},
		"KeyIsNotListed":       {RuleNameOrder, func(s *script) { listKey(s, "") }},
		"ChangeIsNotFound":     {RuleNameOrder, func(s *script) { listKey(s, "value"); s.NameOperations[0].Status = 404 }},
		"PhantomCopy":          {RulePhantomCopy, func(s *script) { audit(s, 200, "p0", "p5") }},
		"DeletedCopyStays":     {RuleConvergence, func(s *script) { s.addOperation(MethodDelete, 20, 204); audit(s, 404) }},
		"CatalogStaysDown":     {RuleConvergence, func(s *script) { deleteFile(s, 204); audit(s, 503) }},
		"Crash":                {RuleCrash, func(s *script) { s.addFault(faultCrash, 20, 21, "g0") }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			test.edit(s)
			s.takeSamples()
			report, err := Verify(&s.History, VerifyOptions{RecoveryTime: DefaultRecoveryTime})
			if err != nil {
				t.Fatal(err)
			}
			if rules := strings.Join(slices.Sorted(maps.Keys(report.Violations)), ","); rules != test.rule {
				t.Errorf("the violated rules are %q; expected %q: %+v", rules, test.rule, report.Examples)
			}
			if hasExcess := name == "SoleReachableCopyStays"; (len(report.Excesses) == 1) != hasExcess {
				t.Errorf("the reported excesses are %+v; expected one: %t", report.Excesses, hasExcess)
			}
		})
	}
}

func TestLoadHistoryMergesRecords(t *testing.T) {
	directory, s := t.TempDir(), newScript()
	s.takeSamples()
	for machine, part := range []History{{Operations: s.Operations, Gateways: s.Gateways}, {Samples: s.Samples, Peers: s.Peers}} {
		recorder, err := NewRecorder(filepath.Join(directory, fmt.Sprint("machine-", machine)))
		if err != nil {
			t.Fatal(err)
		}
		recorder.record(func(h *History) { *h = part })
		if err := recorder.Close(); err != nil {
			t.Fatal(err)
		}
		// A killed recorder leaves a partial last part.
		recorded, err := os.ReadFile(recorder.file.Name())
		if err != nil || os.WriteFile(recorder.file.Name(), append(recorded, 100, 1), 0o600) != nil {
			t.Fatal("cannot append to the history file:", err)
		}
	}
	writeFaults := func(text string) {
		if err := os.WriteFile(filepath.Join(directory, faultsFileName), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeFaults(`{"kind": "kill", "nodes": ["p0"], "start": 20, "end": 21.5}` + "\r\n")
	history, err := LoadHistory(directory)
	if err != nil {
		t.Fatal(err)
	}
	report, err := Verify(history, VerifyOptions{Settings: *s.Settings, ClockError: 10 * time.Millisecond})
	if err != nil || report.Checks[RuleAcknowledgement] != 1 || report.Faults["kill peer"] != 1 || report.Err() != nil {
		t.Errorf("Verify returned %+v and %v; expected one acknowledgement, one fault and no violation", report, err)
	}
	for _, text := range []string{`{"kind": "flood", "start": 1, "end": 2}`, `{"kind": "kill", "start": 2}`, `{"node": "p0"}`, `}`} {
		writeFaults(text)
		if _, err := LoadHistory(directory); err == nil {
			t.Errorf("LoadHistory accepted the fault %s", text)
		}
	}
	if _, err := Verify(&History{Settings: s.Settings}, VerifyOptions{}); err == nil {
		t.Error("Verify accepted an empty history")
	}
}
