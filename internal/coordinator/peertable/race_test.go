//go:build race

package peertable

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
