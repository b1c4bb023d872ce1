package check

import "testing"

// The verdicts of a model on an answer.
const (
	verdictCorrect   = "correct"
	verdictUndecided = "undecided"
	verdictWrong     = "wrong"
)

func getVerdict(probe Probe, isDecided bool) string {
	switch {
	case probe.Mismatch != "":
		return verdictWrong
	case isDecided:
		return verdictCorrect
	}
	return verdictUndecided
}

func TestConditionalModel(t *testing.T) {
	type step = []conditionalRequest
	for name, test := range map[string]struct {
		current                        string
		requests                       step
		expectedVerdict, expectedValue string
	}{
		"SecondPutWins":               {"v2", step{{MethodPut, "v2", false, "a", 412}, {MethodPut, "v2", false, "b", 200}}, verdictCorrect, "b"},
		"BothPutsSucceed":             {"v2", step{{MethodPut, "v2", false, "a", 200}, {MethodPut, "v2", false, "b", 200}}, verdictWrong, ""},
		"BothPutsFail":                {"v2", step{{MethodPut, "v2", false, "a", 412}, {MethodPut, "v2", false, "b", 412}}, verdictWrong, ""},
		"FailedPutMayHaveWon":         {"v2", step{{MethodPut, "v2", false, "a", 503}, {MethodPut, "v2", false, "b", 412}}, verdictUndecided, ""},
		"UnansweredDeleteMayHaveWon":  {"v2", step{{MethodDelete, "v2", false, "", 0}, {MethodGet, "v2", false, "", 404}}, verdictUndecided, ""},
		"FailedReadIsIgnored":         {"v2", step{{MethodGet, "v2", false, "", 503}, {MethodPut, "v2", false, "a", 200}}, verdictCorrect, "a"},
		"CreateFollowsDelete":         {"v2", step{{MethodPut, "*", true, "a", 200}, {MethodGet, "v1", true, "", 404}, {MethodDelete, "v2", false, "", 200}}, verdictCorrect, "a"},
		"CreateReplacesObject":        {"v2", step{{MethodPut, "*", true, "a", 200}}, verdictWrong, ""},
		"DeleteOfEarlierVersion":      {"v2", step{{MethodDelete, "v1", false, "", 200}}, verdictWrong, ""},
		"UnwrittenValueMatches":       {"v2", step{{MethodPut, "unwritten", false, "a", 200}}, verdictWrong, ""},
		"AbsentKeyMatchesNothing":     {"", step{{MethodPut, "v2", false, "a", 404}, {MethodDelete, "v2", false, "", 404}}, verdictCorrect, ""},
		"ReadsSurroundPut":            {"v2", step{{MethodGet, "v2", true, "a", 200}, {MethodPut, "v2", false, "a", 200}, {MethodGet, "v2", true, "", 304}}, verdictCorrect, "a"},
		"EarlierVersionIsNotModified": {"v2", step{{MethodGet, "v1", true, "", 304}}, verdictWrong, ""},
		"ReadIgnoresIfNoneMatch":      {"v2", step{{MethodGet, "v2", true, "v2", 200}}, verdictWrong, ""},
		"ReadReturnsUnmatchedVersion": {"v2", step{{MethodGet, "v2", false, "a", 200}, {MethodPut, "v2", false, "a", 200}}, verdictWrong, ""},
	} {
		model := conditionalModel{current: test.current, writtenValues: []string{"v1", "v2"}}
		isKnown := model.checkStep(test.requests)
		if verdict := getVerdict(model.probe, isKnown); verdict != test.expectedVerdict || isKnown && model.current != test.expectedValue {
			t.Errorf("%s: the verdict is %q with the value %q; expected %q with %q", name, verdict, model.current, test.expectedVerdict, test.expectedValue)
		}
	}
}

func TestListingModel(t *testing.T) {
	type entries = []listEntry
	bySlash := listQuery{delimiter: "/"}
	for name, test := range map[string]struct {
		query             listQuery
		objects, prefixes entries
		expected          string
	}{
		"Complete":             {bySlash, entries{{"a", "2"}, {"c--d", "6"}}, entries{{"a/", ""}}, verdictCorrect},
		"UnderPrefix":          {listQuery{prefix: "a/", delimiter: "/"}, entries{{"a/", "3"}}, entries{{"a/b/", ""}}, verdictCorrect},
		"LongDelimiter":        {listQuery{prefix: "c", delimiter: "--"}, nil, entries{{"c--", ""}}, verdictCorrect},
		"AfterKeyUnderPrefix":  {listQuery{delimiter: "/", after: "a/a"}, entries{{"c--d", "6"}}, nil, verdictCorrect},
		"MissingPrefix":        {bySlash, entries{{"a", "2"}, {"c--d", "6"}}, nil, verdictWrong},
		"PrefixOfDeletedKey":   {bySlash, entries{{"a", "2"}, {"c--d", "6"}}, entries{{"a/", ""}, {"b/", ""}}, verdictWrong},
		"ReplacedVersion":      {bySlash, entries{{"a", "1"}, {"c--d", "6"}}, entries{{"a/", ""}}, verdictWrong},
		"RepeatedPrefix":       {bySlash, entries{{"a", "2"}, {"c--d", "6"}}, entries{{"a/", ""}, {"a/", ""}}, verdictWrong},
		"DescendingKeys":       {bySlash, entries{{"c--d", "6"}, {"a", "2"}}, entries{{"a/", ""}}, verdictWrong},
		"KeyUnderCommonPrefix": {bySlash, entries{{"a", "2"}, {"a/b/c", "4"}, {"c--d", "6"}}, entries{{"a/", ""}}, verdictWrong},
	} {
		var model listingModel
		for _, change := range (entries{{"c--d", "6"}, {"a", "1"}, {"a", "2"}, {"a/", "3"}, {"a/b/c", "4"}, {"b/a", "5"}, {"b/a", ""}}) {
			model.applyChange(change.key, change.entityTag)
		}
		model.checkEntries(test.query, listPage{objects: test.objects, prefixes: test.prefixes}.mergeEntries())
		if verdict := getVerdict(model.probe, true); verdict != test.expected {
			t.Errorf("%s: the verdict is %q; expected %q: %s", name, verdict, test.expected, model.probe.Mismatch)
		}
	}
}

func TestPublicModel(t *testing.T) {
	private := publicModel{value: "v2"}
	public, empty := publicModel{value: "v2", isPublic: true}, publicModel{isPublic: true}
	for name, test := range map[string]struct {
		model          publicModel
		isObjectRead   bool
		status         int
		body, expected string
	}{
		"PrivateBucketRefuses":        {private, true, 401, "", verdictCorrect},
		"PrivateBucketServes":         {private, true, 200, "v2", verdictWrong},
		"PrivateBucketRevealsAbsence": {private, true, 404, "", verdictWrong},
		"PublicBucketServes":          {public, true, 200, "v2", verdictCorrect},
		"PublicBucketRefuses":         {public, true, 401, "", verdictWrong},
		"ReplacedValue":               {public, true, 200, "v1", verdictWrong},
		"UnwrittenValue":              {public, true, 200, "v3", verdictWrong},
		"DeletedKeyIsAbsent":          {empty, true, 404, "", verdictCorrect},
		"DeletedKeyIsServed":          {empty, true, 200, "v2", verdictWrong},
		"ListingIsRefused":            {public, false, 401, "", verdictCorrect},
		"ListingIsAdmitted":           {public, false, 200, "v2", verdictWrong},
		"InternalError":               {public, true, 500, "", verdictWrong},
		"Unavailable":                 {private, true, 503, "", verdictUndecided},
		"NoAnswer":                    {public, true, statusNoAnswer, "", verdictUndecided},
	} {
		answered := anonymousRequest{isObjectRead: test.isObjectRead, refusalStatus: 401, status: test.status, body: test.body}
		if verdict := getVerdict(test.model.checkAnswer(answered)); verdict != test.expected {
			t.Errorf("%s: the verdict is %q; expected %q", name, verdict, test.expected)
		}
	}
}
