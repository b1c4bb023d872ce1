package transfer

import (
	"cmp"
	"encoding/json"
	"errors"
	"iter"
	"slices"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/scratch"
)

// Plan is a sequence of tasks whose totals are known.
type Plan struct {
	tasks      iter.Seq[Task]
	taskCount  int
	totalBytes int64
}

// NewPlan returns the plan of tasks that are in memory.
func NewPlan(tasks ...Task) Plan {
	plan := Plan{tasks: slices.Values(tasks)}
	for _, task := range tasks {
		plan.countTask(task.Size)
	}
	return plan
}

func (p *Plan) countTask(size int64) {
	p.taskCount++
	p.totalBytes += size
}

// newTable returns a table that lasts until Close. Only the goroutine that plans and lists the tasks uses it.
func (b *Batch) newTable() *scratch.Table {
	b.tables = append(b.tables, &scratch.Table{})
	return b.tables[len(b.tables)-1]
}

// checkTables returns an error if an answer of a table may have been incomplete.
func (b *Batch) checkTables() error {
	err := b.encodingErr
	for _, table := range b.tables {
		err = cmp.Or(err, table.GetError())
	}
	return err
}

// Close removes the batch's temporary files.
func (b *Batch) Close() (err error) {
	for _, table := range b.tables {
		err = errors.Join(err, table.Close())
	}
	return err
}

func (b *Batch) encodeObject(object client.Object) []byte {
	value, err := json.Marshal(object)
	b.encodingErr = cmp.Or(b.encodingErr, err)
	return value
}

// decodeObject returns the zero object for an empty value.
func (b *Batch) decodeObject(value []byte) (object client.Object) {
	if len(value) > 0 {
		b.encodingErr = cmp.Or(b.encodingErr, json.Unmarshal(value, &object))
	}
	return object
}
