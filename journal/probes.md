# Probes: loops are known before anyone asks
