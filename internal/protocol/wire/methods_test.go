package wire

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// listMethodLiterals returns the link.Method literals in the source files under directory, except those of tests.
func listMethodLiterals(t *testing.T, fileSet *token.FileSet, directory string) (literals []*ast.CompositeLit) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if literal, ok := node.(*ast.CompositeLit); ok && strings.HasPrefix(types.ExprString(literal.Type), "link.Method[") {
				literals = append(literals, literal)
			}
		}
		return nil
	}))
	return literals
}

func parseMethodID(literal *ast.CompositeLit) (uint64, error) {
	var text string
	for _, element := range literal.Elts {
		if field, ok := element.(*ast.KeyValueExpr); ok && types.ExprString(field.Key) == "ID" {
			text = types.ExprString(field.Value)
		}
	}
	return strconv.ParseUint(text, 0, 64)
}

// Other packages declare methods too, such as those of Raft, and a server handles them all with one link.Mux.
func TestMethodIDsAreUnique(t *testing.T) {
	fileSet, positionsByID := token.NewFileSet(), map[uint64]token.Position{}
	for _, literal := range listMethodLiterals(t, fileSet, "../..") {
		position := fileSet.Position(literal.Pos())
		id, err := parseMethodID(literal)
		if err != nil {
			t.Errorf("the ID of the method at %v is not an integer literal: %v", position, err)
		} else if other, isUsed := positionsByID[id]; isUsed {
			t.Errorf("the methods at %v and %v both have ID %d", other, position, id)
		}
		positionsByID[id] = position
	}
	const raftDeliverID = 200
	for _, id := range []uint64{uint64(Enroll.ID), raftDeliverID} {
		if _, isFound := positionsByID[id]; !isFound {
			t.Errorf("the search did not find the method with ID %d", id)
		}
	}
}
