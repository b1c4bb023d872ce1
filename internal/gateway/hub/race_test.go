//go:build race

package hub

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
