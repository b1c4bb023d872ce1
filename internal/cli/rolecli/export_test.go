package rolecli

var ApplyConfig, ApplyConfigFile = applyConfig, applyConfigFile
