package policy

// SetRedundancy replaces three of the settings. No forecast depends on them. The result must pass Settings.Validate.
func (p *Population) SetRedundancy(target, spare, floor int) {
	p.settings.Target, p.settings.Spare, p.settings.Floor = target, spare, floor
}
