package org.peerlog.simulation.workload;

import java.util.List;
import org.peerlog.datalog.value.Type;

/**
 * A relation's column types, and its stratum, which is the same at every peer.
 *
 * @param stratum 0 for a relation that has only stored facts
 */
record Signature(String name, List<Type> types, int stratum) {}
