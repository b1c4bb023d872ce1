//go:build race

package admission

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
