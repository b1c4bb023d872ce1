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
