//go:build race

package operator

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
