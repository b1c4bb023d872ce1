package cliutil

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestJSONListPrintsEachPageAtOnce(t *testing.T) {
	for _, test := range []struct {
		pages       [][]int
		otherFields map[string]any
		expected    string
	}{
		{nil, map[string]any{}, `{"items":[]}` + "\n"},
		{[][]int{{1, 2}, {}, {3}}, map[string]any{"next": "<"}, `{"items":[1,2,3],"next":"<"}` + "\n"},
		{[][]int{{1}}, nil, `{"items":[1` + "\n"},
		{nil, nil, ""},
	} {
		command, output := &cobra.Command{}, &strings.Builder{}
		command.SetOut(output)
		command.Flags().Bool(jsonFlag, true, "")
		list := NewJSONList[int](command, "items")
		for _, page := range test.pages {
			testutil.RequireNoError(t, list.PrintItems(page))
		}
		if test.otherFields != nil {
			testutil.RequireNoError(t, list.Finish(test.otherFields))
		}
		if list.Close(); output.String() != test.expected {
			t.Errorf("the output for %v is %q; expected %q", test.pages, output, test.expected)
		}
	}
}

func TestJSONListEndsWithASecondArray(t *testing.T) {
	command, output := &cobra.Command{}, &strings.Builder{}
	command.SetOut(output)
	command.Flags().Bool(jsonFlag, true, "")
	list := NewJSONList[int](command, "items")
	testutil.RequireNoError(t, errors.Join(list.PrintItem(1, "text"), list.PrintLastArray("prefixes", slices.Values([]string{"a/", `b"/`})), list.Finish(struct{}{})))
	if expected := `{"items":[1],"prefixes":["a/","b\"/"]}` + "\n"; output.String() != expected {
		t.Errorf("the output is %q; expected %q", output, expected)
	}
}
