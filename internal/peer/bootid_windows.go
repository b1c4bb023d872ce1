package peer

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// timeOfDayInformation is SYSTEM_TIMEOFDAY_INFORMATION. Setting the clock adds the same difference to bootTime and bootTimeBias.
type timeOfDayInformation struct {
	bootTime     int64
	_            [24]byte
	bootTimeBias int64
	_            [8]byte
}

// readKernelBootID returns the kernel's start time, because Windows draws no random ID, with MachineGuid, which another volunteer cannot guess.
func readKernelBootID() string {
	var times timeOfDayInformation
	if windows.NtQuerySystemInformation(windows.SystemTimeOfDayInformation, unsafe.Pointer(&times), uint32(unsafe.Sizeof(times)), nil) != nil {
		return ""
	}
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, `SOFTWARE\Microsoft\Cryptography`, registry.QUERY_VALUE|registry.WOW64_64KEY)
	if err != nil {
		return ""
	}
	defer key.Close()
	machineGUID, _, err := key.GetStringValue("MachineGuid")
	if err != nil {
		return ""
	}
	return fmt.Sprint(machineGUID, " ", times.bootTime-times.bootTimeBias)
}
