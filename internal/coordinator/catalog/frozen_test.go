package catalog

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
)

// recordedStep is a command that the last release of catalog version 3 applied in its tests, which covered versions 1 to 3.
type recordedStep struct {
	// Name, Root and State, the encoded keys and values, begin a sequence.
	Name  string
	Root  bool
	State []byte
	// Digest is the start of the SHA-256 of the encoded state after Command.
	Command, Digest []byte
}

func encodeState(t fataler, reader pebble.Reader) (state []byte) {
	iterator, err := pebbleutil.NewIterator(reader, nil)
	requireSuccess(t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		state = protowire.AppendBytes(protowire.AppendBytes(state, iterator.Key()), iterator.Value())
	}
	requireSuccess(t, iterator.Close())
	return state
}

// The recording must never change: a replica that an earlier release stored has to reach the state of the replicas that
// applied its commands before the upgrade.
func TestCommandsOfEarlierVersionsReplayUnchanged(t *testing.T) {
	compressed, err := os.ReadFile("testdata/version3-commands.jsonl.gz")
	requireSuccess(t, err)
	recording, err := gzip.NewReader(bytes.NewReader(compressed))
	requireSuccess(t, err)
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	var machine consensus.StateMachine
	var name string
	batch, stepCount := db.NewIndexedBatch(), 0
	for decoder := json.NewDecoder(recording); decoder.More(); stepCount++ {
		var step recordedStep
		requireSuccess(t, decoder.Decode(&step))
		if step.Name != "" {
			if machine, name = NewShard(), step.Name; step.Root {
				machine = NewRoot()
			}
			batch.Reset()
			requireSuccess(t, consensus.DecodeRecords(step.State, func(key, value []byte) error { return batch.Set(key, value, nil) }))
			requireSuccess(t, machine.Load(batch))
		}
		_, err := machine.Apply(batch, step.Command)
		requireSuccess(t, err)
		machine.Publish()
		if digest := sha256.Sum256(encodeState(t, batch)); len(step.Digest) == 0 || !bytes.HasPrefix(digest[:], step.Digest) {
			t.Fatalf("command %x at step %d, of %s, leaves a state with digest %x; expected %x", step.Command, stepCount, name, digest, step.Digest)
		}
	}
	if stepCount == 0 {
		t.Fatal("the recording has no step")
	}
}
