package operator

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// AbsentName is an object that the backup has, and the restored catalog lacks. It may have been deleted or moved since.
type AbsentName struct {
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
	// destination is the result of catalog.FindMoveDestination.
	destination *wire.VersionName
}

// objectSpool has the objects of some of a backup's shards in temporary files, because the backup mixes the shards' chunks.
type objectSpool struct {
	directory string
	paths     map[uint32]string
}

// spoolObjects reads the backup only if there are groupIDs, and then passes every chunk to visit. The caller must call Close.
func spoolObjects(backup *Backup, groupIDs []uint32, visit func(*wire.StateChunk) error) (*objectSpool, error) {
	directory, err := os.MkdirTemp("", "holdfast-restore-")
	if err != nil {
		return nil, err
	}
	spool := &objectSpool{directory, map[uint32]string{}}
	for _, groupID := range groupIDs {
		spool.paths[groupID] = filepath.Join(directory, strconv.Itoa(int(groupID)))
	}
	if len(groupIDs) > 0 {
		if err := backup.ReadChunks(func(chunk *wire.StateChunk) error { return errors.Join(spool.appendChunk(chunk), visit(chunk)) }); err != nil {
			return nil, errors.Join(err, spool.Close())
		}
	}
	return spool, nil
}

func (s *objectSpool) appendChunk(chunk *wire.StateChunk) error {
	path, objects := s.paths[chunk.GroupId], &wire.StateChunk{}
	if path == "" {
		return nil
	}
	err := consensus.DecodeRecords(chunk.Records, func(key, value []byte) error {
		if key[0] == byte(wire.NameTable_NAME_TABLE_OBJECTS) {
			objects.Records = protowire.AppendBytes(protowire.AppendBytes(objects.Records, key), value)
		}
		return nil
	})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = protodelim.MarshalTo(file, objects)
	return errors.Join(err, file.Close())
}

// findAbsentNames passes each of a group's spooled objects that state lacks to visit.
func (s *objectSpool) findAbsentNames(groupID uint32, state *pebble.DB, visit func(AbsentName)) error {
	if s.paths[groupID] == "" {
		return nil
	}
	file, err := os.Open(s.paths[groupID])
	if err != nil {
		return err
	}
	defer file.Close()
	checkObject := func(key, value []byte) error {
		_, closer, err := state.Get(key)
		if err == nil {
			return closer.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
		object := &wire.ObjectRecord{}
		if err := proto.Unmarshal(value, object); err != nil {
			return fmt.Errorf("decode the backup's record of %q: %w", describeName(key), err)
		}
		destination, err := catalog.FindMoveDestination(state, wire.ParseRecordKey(key))
		visit(AbsentName{describeName(key), hex.EncodeToString(object.Sha256), destination})
		return err
	}
	for reader := bufio.NewReader(file); ; {
		objects := &wire.StateChunk{}
		err := protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(reader, objects)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = consensus.DecodeRecords(objects.Records, checkObject)
		}
		if err != nil {
			return err
		}
	}
}

// Close removes the files.
func (s *objectSpool) Close() error { return os.RemoveAll(s.directory) }
