package consensus

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

func TestMembershipStepsConverge(t *testing.T) {
	addresses := strings.Split("abcdefg", "")
	drawMembership := func(t *rapid.T) *logstorepb.Configuration {
		order, voterCount := rapid.Permutation(addresses).Draw(t, "order"), rapid.IntRange(1, 5).Draw(t, "voterCount")
		return &logstorepb.Configuration{Voters: order[:voterCount], Learners: order[voterCount:][:rapid.IntRange(0, 2).Draw(t, "learnerCount")]}
	}
	rapid.Check(t, func(t *rapid.T) {
		current, intended := drawMembership(t), drawMembership(t)
		leader, isHealthy := current.Voters[0], map[string]bool{}
		minVoterCount := min(len(current.Voters), len(intended.Voters))
		for _, address := range addresses {
			isInQuorum := slices.Contains(current.Voters[:len(current.Voters)/2+1], address)
			isHealthy[address] = isInQuorum || isVoter(intended, address) || rapid.Bool().Draw(t, "isHealthy")
		}
		for range 4 * len(addresses) {
			if step := planMembershipStep(current, intended, leader, isHealthy); step.kind == stepTransferLeadership {
				leader = step.address
			} else if step.kind != stepNone {
				current = step.applyTo(current)
			}
			healthyVoters := slices.DeleteFunc(slices.Clone(current.Voters), func(address string) bool { return !isHealthy[address] })
			if !isVoter(current, leader) || len(current.Voters) < minVoterCount || len(healthyVoters) <= len(current.Voters)/2 {
				t.Fatalf("unsafe membership %v with leader %s", current, leader)
			}
		}
		if leader != intended.Voters[0] || !isSameSet(current.Voters, intended.Voters) || !isSameSet(current.Learners, intended.Learners) {
			t.Fatalf("membership is %v with leader %s; expected %v", current, leader, intended)
		}
	})
}

func FuzzDecodeSnapshotPayload(f *testing.F) {
	f.Add(protowire.AppendBytes(protowire.AppendBytes(nil, []byte{firstStatePrefix}), []byte("value")))
	f.Add(protowire.AppendBytes(protowire.AppendBytes(nil, []byte{hardStatePrefix}), nil))
	f.Add(bytes.Repeat([]byte{0xff}, 12))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = DecodeRecords(payload, func(key, _ []byte) error {
			if key[0] < firstStatePrefix {
				t.Fatalf("reserved key %x was accepted", key)
			}
			return nil
		})
	})
}

func FuzzDecodeCommands(f *testing.F) {
	f.Add(protowire.AppendBytes(protowire.AppendBytes([]byte{formatVersion}, []byte("command")), nil))
	f.Add([]byte{formatVersion, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		encodedBytes := 1
		_ = DecodeCommands(&logstorepb.Entry{Data: data}, func(command []byte) error {
			if encodedBytes += protowire.SizeBytes(len(command)); encodedBytes > len(data) || data[0] != formatVersion {
				t.Fatalf("data %x yielded command %x", data, command)
			}
			return nil
		})
	})
}
