package presence

// CountLostGateways returns the number of gateways whose watch has failed.
func (v *View) CountLostGateways() (count uint32) {
	for _, g := range *v.gateways.Load() {
		if g.getObservation() == observationLost {
			count++
		}
	}
	return count
}

// CountUnreachedGateways returns the number of gateways whose watch has failed, or has had no response yet.
func (v *View) CountUnreachedGateways() (count uint32) {
	for _, g := range *v.gateways.Load() {
		if state := g.getObservation(); state == observationLost || state == observationPending {
			count++
		}
	}
	return count
}
